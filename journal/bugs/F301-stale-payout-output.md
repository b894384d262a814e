# F301: `payouts` succeeded with the previous batch in its output

**Found by** an independent, model-run test of the operator's tools, as a lead. The test below reproduced it.

**How it showed.** With nothing due, `payouts 2 -o FILE` exited with 0, and a script would have paid batch 1 again.

**Cause.** An empty batch writes no file, and nothing checked for an existing one.

**Fix.** If nothing is due and the output is a file with content, the command exits with 1 and says so.

**Rejected.** Deleting or emptying the file: after a restore, it can be the only copy of a lost batch.

**Cost.** A script that reuses one path must remove the file after paying it.

**Test.** `tests/operator/test_output_paths.py::test_payouts_fail_if_nothing_is_due_and_the_output_holds_a_batch`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
