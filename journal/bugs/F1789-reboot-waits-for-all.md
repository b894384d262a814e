# F1789: after most machines reboot, the ledger waits for every replica (open, no safe fix)

**Found by** a model-run comparison of the promises with the brief.

**Symptom.** Two of three machines reboot, and one of them stays down. The running and connected majority has intact disks, and commits nothing until the third runs.

**Cause.** The write counter, which proves that a disk is current, is in memory and does not survive a reboot.

**Why no rule can fix it.** Take replicas A, B and C with equal logs. In the first history, A reboots and C stops. In the second, B is cut off briefly, A and C commit an entry, A returns from a snapshot of its disk from before that entry, and C stops.
A and B have the same disks and get the same messages in both, and the second is within the promises, since only one disk is old. Electing a leader in the first therefore loses the entry in the second.
A prototype that started with a majority was unsafe in 4,654 of 20,000 runs. Only a counter that survives a reboot but not a restore, as in a TPM, would tell them apart. That was not tried.

**Remedy.** [Start the missing replica empty](../../docs/recovery.md#a-machine-that-never-returns).

**Test.** `test_majority_with_intact_disks_commits_after_a_reboot` in `tests/consensus/test_missing_leader.py`, expected to fail with two reboots.
