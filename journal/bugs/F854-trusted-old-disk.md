# F854: `--trust-disk` on an old disk loses committed entries (the option is removed)

**Found by** reasoning in the journal, and reproduced in the consensus simulator by a model-run audit of the suspected bugs. [F311](F311-trust-disk-skips-payout-hold.md) had such a start on real processes.

**Symptom.** Replicas 0 and 1 committed an entry. Replica 0 stopped, replica 1 started with an old disk and the option, and it formed a majority with replica 2, without that entry.

**Why no fix is possible.** After a reboot, those two have exactly the disks of a history without the entry. The option exists to continue in that history when replica 0 never returns.
It refuses a log that is known to be damaged ([F204](F204-second-trust-disk.md)), and its election holds payouts.

**Test.** `tests/consensus/test_trusted_old_disk.py` is expected to fail.

## Removal

The option, that test and `needs_rejoin` are deleted. One unused field stays in two replies, because fields are encoded by position.
An empty replica with the lost machine's keys replaces it. On three real processes, an entry that only the lost machine and one survivor had was kept.
Without those keys, `network reissue-keys` ([F853](F853-restore-loses-revocation.md)) supplies new ones.

**The guess that this procedure was already safe was wrong (F1030).** Two empty replicas and a lagging survivor elected a leader, and lost a committed entry, although no step had named a loss.
An empty log now counts as one that has lost entries, unless a voter's log was restored or its loss accepted. The marker of `backup restore` therefore stays until the replica has recovered.

**What failed.** At first only the candidate could declare the loss. A salvaged log then no longer won over an older restored backup beside an empty replica.

**Tests that had to change.** Four expected an undeclared empty majority to resume. They now declare the loss, and two of them first require the refusal. The new rule also hid the mutant
without nonce vectors, whose voters were empty. They now have old disks, and it fails again.

**What remains.** An empty replica beside a disk that secretly returned to a snapshot is a lost majority, with exactly the bytes of a lost minority. Its election is recorded as a cold start, like a restore.

**Tests.** `tests/end_to_end/test_lost_machines.py` and `tests/consensus/test_availability.py`.

**Removed tests.** Commit 6cbaf8de ("Remove --trust-disk, and refuse an undeclared empty majority") removed `test_trusted_old_disk.py`.
