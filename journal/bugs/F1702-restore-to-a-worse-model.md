# F1702: an undo discarded all later turns for a worse model

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** After `undo 2` of 24 versions, `undo 17 --partial` restored version 16, discarded 7 paid turns, and raised the loss from 1.81 to 2.23.
Two challenges of a contributor's own turns discarded 12 honest ones. So did 8 secret rows of 20,000 with a non-finite loss.

**Cause.** `create_inverse` compared the inverse only with the turn's parent. That parent still had the turn that was undone earlier, which the ledger
then subtracted from it, so the winner was a model that the head never became. The head was no candidate. Any non-finite loss of the inverse counted
as a failure.

**Fix.** The parent must be clearly better than both the inverse and the head. The ledger tells the validator whether a restore would end at that
parent (`UndoTerms.can_restore`): it would not while a whole undo of an older turn is pending or would be lost. Then the validator never restores. An
example without any finite loss is left out, and any other non-finite loss counts as twice the largest one, which the test of three standard errors
ignores unless there are many.

**Rejected.** Rebuilding the parent minus every lost inverse would allow a restore in more cases, but reads old and possibly archived versions while
submissions wait. The operator can still revert, and cannot take a restore back. Counting a non-finite loss as exactly the largest finite one let a
share without any finite loss tie with the only good share, and win.

**Cost.** One more evaluation of 512 examples for each undo. A whole inverse that is worse than the parent now stays if the head was better than that
parent, and later turns must repair it.

**Test.** `tests/validation/test_undo.py` and `test_restore_is_ruled_out_while_an_older_turn_would_change_it` in `tests/ledger/test_undo.py`. The
three reproductions now keep every turn, with losses of 1.80 and 0.81 for the first two.
