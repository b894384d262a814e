# F680: a payout file that a spreadsheet had saved was overwritten

**Found by** an independent, model-run attempt to break the fix of [F480](F480-output-of-lost-batch.md), as a lead. A run of real processes reproduced it.

**How it showed.** After a restore, the output path held the paid batch 1 without its byte order mark and with line feeds. `network payouts 1 --confirm-unpaid`
replaced it, and listed its 100 credits again. The file as exported was refused. In `operator/payouts/`, the saved file could not restore its batch either.

**Cause.** The reader required the exported bytes, and the guard took an unreadable output for none.

**Fix.** The guard searches the output's bytes for payment ids, so it needs no valid CSV. It refuses if one is neither in a batch of the ledger nor in a file
of `operator/payouts/`. The reader accepts other line endings, delimiters and quotes, empty rows, further columns and missing apostrophes. The hash
is computed from the payments, and still verifies them.

**Rejected.** A tolerant reader alone: a title row or a deleted first row would still disable the guard.

**Cost.** An output that holds another network's batch is refused too, where it was overwritten. If the output has ids, the command reads every stored file once more.

**Test.** `tests/operator/test_resaved_payout_files.py`.

**An independent, model-run attempt to break the fix** found that a payout reference in the form of a payment id was reported as a lost batch (the reproduction
`payout_reference_read_as_payment_id`). Only the first id of a row counts now. `test_reference_is_no_payment_id` shows it.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
