# F908: the upgrade from 0.1.0 voids an unsubmitted turn (by design)

**Found by** a model-run review of the manual, as [contradiction D10](../suspected-bugs.md).

**How it showed.** The manual said that an earlier network keeps its open turns. Turn 4 of the stored network is voided, with a full refund.

**Cause.** The upgrade keeps only turns that were submitted.

**Fix.** None was attempted. It would change the ledger events of an upgrade that networks may have recorded.

Since 0.4.0, every upgrade of [retired rules](../retired-rules.md) does the same, because the old client could not submit the turn. The manual says so.

**Test.** `tests/releases/test_open_turns.py` checks the refund and the ticket.
