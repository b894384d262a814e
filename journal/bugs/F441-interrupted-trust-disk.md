# F441: an interrupted start with `--trust-disk` skipped the payout hold

**Found by** an independent, model-run test of the core, with the reproduction `trust_disk_restart_skips_payout_hold`.

**Symptom.** All machines returned to a snapshot. Two replicas started once with `--trust-disk`, stopped before an election, and started without it.
The ledger recorded no cold start, and a second operator directory exported a paid batch again.

**Cause.** The option makes a process ACTIVE, and an ACTIVE process recorded the write counter at its first step. The next start found a current disk.
This is the remainder of [F311](F311-trust-disk-skips-payout-hold.md), which assumed that a log write was needed.

**Fix.** A process that needs a `Rejoin` clears the counter, and records it only after that entry has committed. An earlier restart leaves the replica RECOVERING.

**Cost.** The replicas must keep running with the option until they have a leader, or need it again.

**Test.** `tests/end_to_end/test_interrupted_override.py`, which fails without the fix.

**Removed tests.** Commit 6cbaf8de ("Remove --trust-disk, and refuse an undeclared empty majority") removed `test_interrupted_override.py`.
