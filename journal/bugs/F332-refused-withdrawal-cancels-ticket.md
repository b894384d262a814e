# F332: a refused `withdraw --leave-queue` cancelled the ticket

**Found by** an independent, model-run test of the clients (promises C12 and T1).

**How it showed.** A sponsored account lost its queue position for a withdrawal that could never succeed.

**Cause.** The ticket was cancelled before anything was checked.

**Fix.** The command first compares the amount with the confirmed balance.

**Cost.** One confirmed read.

**Test.** `test_only_a_possible_withdrawal_cancels_the_ticket` in `tests/contributor/test_repeated_commands.py`.

**An independent, model-run attempt to break the fix** found that a resumed withdrawal ignored the option. It no longer does.
