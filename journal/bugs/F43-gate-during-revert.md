# F43: a gate during a revert got honest retraining refused

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** A revert committed while a validator held a gate job. The undone turn's author trained again, and paid 10 for `copied_delta`.

**Cause.** The obsolete gate recorded its undone parent in the validator's only detector, after the follower had removed it.

**Fix.** That of [F65](F65-copy-after-a-start.md): each gate has a detector of its own, so nothing that it records reaches another job.
Dropping gates whose parent is behind the follower was rejected, since the revert can arrive after that check.

**Cost.** None beyond that of F65. The retrained turn is accepted, and [unpaid](F62-undone-deltas.md) if it repeats the undone delta.

**Test.** `tests/validator/test_copy_flows.py::test_gate_during_a_revert_does_not_refuse_the_retraining`, which fails without the fix.

**Removed tests.** Commit 49172f41 ("Show the position, the wait and the outlook for pay in status and check") removed
`test_gate_during_a_revert_does_not_refuse_the_retraining`. Validators now derive the sources of copies from the ledger.
`validator/test_undone_copies.py::test_deep_revert_keeps_undone_versions` lets the author train again.
