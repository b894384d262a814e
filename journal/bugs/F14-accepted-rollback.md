# F14: `accept-restore` did not hold payouts

**Found by** an independent, model-run test of restores, with the reproduction `accept_restore_does_not_hold_payouts`.

**How it showed.** The whole directory of a single replica was rolled back past batch 1. A second operator machine noticed
the loss, accepted it, and got a different batch 1 with the paid credits in it, without any confirmation.

**Cause.** Only a cold start held payouts. A rollback that includes the write counter is no cold start, and
`network accept-restore` changed only a local file.

**Fix.** The command commits the request `accept_restore` (rules version 3), which has the event of a cold start. It does so
before it moves its checkpoint, so an interruption cannot skip the hold. It also does so if its directory saw no lost entry,
because a second machine usually has not seen the batch that the first one exported. Rules version 2 has no such request.
There the file `payouts-held` holds payouts for that directory, and the command says to activate the rules and repeat it.

**Rejected.** A local file alone leaves a third machine unprotected. Holding only when the directory detects a loss misses
the machine that is most likely to reuse a number.

**What remains.** A rollback that nobody reports to the ledger is still undetected by the replica.

**Cost.** A new request type, and one entry for each run. The command needs a leader. A run without any restore costs one
needless `--confirm-unpaid`.

**Test.** `tests/end_to_end/test_lost_entries.py::test_accepted_rollback_holds_payouts`, under both rules versions.

**Removed tests.** Commit 8b71fc2a ("Pay withdrawals minus the payment system's paid rows (U1, U5, F480, F852)") removed
`test_accepted_rollback_holds_payouts`.
