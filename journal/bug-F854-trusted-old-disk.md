# F854: `--trust-disk` on an old disk loses committed entries (open, no fix is possible)

**Found by** reasoning in the journal, and reproduced in the consensus simulator by a model-run audit of the suspected bugs. [F311](bug-F311-trust-disk-skips-payout-hold.md) had such a start on real processes.

**Symptom.** Replicas 0 and 1 committed an entry. Replica 0 stopped, replica 1 started with an old disk and the option, and it formed a majority with replica 2, without that entry.

**Why no fix is possible.** After a reboot, those two have exactly the disks of a history without the entry. The option exists to continue in that history when replica 0 never returns.
It refuses a log that is known to be damaged ([F204](bug-F204-second-trust-disk.md)), and its election holds payouts.

**Test.** `tests/consensus/test_trusted_old_disk.py` is expected to fail.
