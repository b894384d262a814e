# F311: `--trust-disk` skipped the payout hold

**Found by** an independent, model-run test of the core, with the reproduction `trust_disk_skips_payout_hold`.

**Symptom.** A backup was restored on two of three replicas, which started with `--trust-disk`. A second operator directory then
exported batch 1 again: 783 credits, of which 777 had been paid. The fix of F14 hid this from the reproduction, which runs
`accept-restore`. That directory had seen no lost entry, so it did not need the command. Without it, the bug still showed.

**Cause.** The hold follows from an election without an ACTIVE majority, and the flag makes a process ACTIVE.

**Fix.** A vote says whether its process still needs a `Rejoin`. Such a vote, like such a candidate's own, counts for the quorum, but
not for the majority that rules out a cold start. A marker from `backup restore` was rejected, because it misses a copied or
rolled-back disk. So was a hold at every use of the flag: a follower that joins a running leader replaces no entry.

**Cost.** `VoteReply` has a new optional field. The first batch after such an election needs `--confirm-unpaid`, and the other
consequences of a cold start apply (F21, F22). The flag is known only to its process: by reasoning, if each overridden process writes
to its log and then restarts without the flag before any entry commits, the hold can still be missed.

**Test.** `consensus/test_trust_override.py`, for an overridden candidate, voter, or both. All fail without the fix.

**Removed tests.** Commit 6cbaf8de ("Remove --trust-disk, and refuse an undeclared empty majority") removed `test_trust_override.py`.
