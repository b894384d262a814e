# F900: a repeated recovery paid credits twice

**Found by** an independent, model-run test of the operator's tools, with the reproduction `second_recovery_repeats_payment`.

**How it showed.** Batch 1 was exported with 100 credits, and not paid. After a recovery from an older backup, another batch 1 with 300 credits
was paid. The recovery was then repeated from the newer backup, with its operator directory. `payouts 2 --confirm-unpaid` listed 200 of those
credits again, under a new `payment_id`. Every confirmation was true.

**Cause.** A confirmation stated only that batch N was unpaid. The exporter took the ledger's earlier batches for the paid ones. Nothing in
the restored ledger or directory shows the other history, so the evidence must come from the payment system.

**Fix.** Ending a hold also needs `--paid-file`, the file that was paid, and each account's total must equal that of the ledger's batch. An operator
exports a batch only after paying the previous one, so only the ledger's last new batch, and lost batches recorded after it, can be unpaid
variants. Those files are required, usually one. A file in `operator/payouts/` is refused, since a backup restores the unpaid variant there.

**What failed.** A model-run review found two gaps in the first fix.
- `payouts 1` overwrote the paid file with the unpaid variant, which has the same `payment_id`. The output check now compares amounts too.
- A lost batch was recorded from an unpaid stored file before the comparison with `--paid-file`. The comparison now comes first
  (see also [F909](F909-paid-file-required-too-late.md)).

**Rejected.**
- A total of all payments: two histories can pay the same sum to different accounts.
- Only the previous batch's file: a lost batch 2 for other accounts would hide a reused number 1.
- Continuing from the paid file after a mismatch: the ledger keeps the other hash, so a second machine would compute other totals.

**What remains.** Passing a file that was not paid is a false confirmation. A mismatch first needed a settlement by hand, which
[F905](F905-two-paid-batches-block-payouts.md) replaced.

**Cost.** A new option, which the first batch after a hold needs unless it is batch 1. The operator keeps paid files, or exports them again and compares
them with the payment system. A confirmed export sends one more request. No format changes.

**Test.** `tests/operator/test_repeated_recovery.py`. Seven existing tests that confirm a batch after the first, and the promise check, now pass
the paid files too. Their assertions are unchanged.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
