# F909: `--paid-file` is required too late (open)

**Found by** an independent, model-run test of the fix of [F900](bug-F900-repeated-recovery-payout.md), on real processes.

**How it showed.** Both cases need a repeated recovery.
- `refused_export_records_unpaid_batch`: a plain `payouts 2` was refused, but had already recorded the unpaid stored batch 1.
  Batch 2 then listed 207 credits, of which 7 were unpaid.
- `nothing_due_during_hold`: `payouts 2` said that nothing was due, with 50 credits of the ledger's batch 1 unpaid.

**Cause.** Only the recording of a new batch requires `--paid-file`. A lost batch and an empty batch do not.

**Fix.** None was attempted, for lack of time.

**Test.** `tests/operator/test_open_payout_bugs.py`, two expected failures.
