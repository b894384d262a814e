# F909: `--paid-file` was required too late

**Found by** an independent, model-run test of the fix of [F900](F900-repeated-recovery-payout.md), on real processes.

**How it showed.** Both cases need a repeated recovery.
- `refused_export_records_unpaid_batch`: a plain `payouts 2` was refused, but had already recorded the unpaid stored batch 1.
  Batch 2 then listed 207 credits, of which 7 were unpaid.
- `nothing_due_during_hold`: `payouts 2` said that nothing was due, with 50 credits of the ledger's batch 1 unpaid.

**Cause.** The exporter learned of a hold only when the ledger refused a new batch. By then it had recorded the lost batches, and an empty
batch sent no request.

**Fix.** The status has `are_payouts_held`, and the exporter makes every check before its first request. During a hold, an empty batch needs
the paid files too. If a replica of an earlier release omits the field, the exporter searches the ledger.
`payouts 1` still records a stored batch 1 without a paid file. If that version was unpaid, the next batch
[corrects it](F905-two-paid-batches-block-payouts.md).

**Cost.** One more read per export. From a restore or a majority's reboot until the next confirmed batch, `payouts N` without `--paid-file`
exits with 1 where it said that nothing was due, unless N is 1.

**Test.** `tests/operator/test_payout_corrections.py`. Four existing tests that expect an empty batch during a hold now pass the paid
file, with unchanged assertions. Both cases were repeated on three real replicas, and failed only without the fix.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
