# F927: a refusal advised paying a batch that repeated a paid file

**Found by** an independent, model-run test of the fix of [F922](F922-settlement-advice-pays-twice.md), on real processes.

**How it showed.** The ledger had the unpaid batches 1 (100 credits) and 2 (50). Another history had paid 150 as batch 1.
`payouts 2 --paid-file 1.csv` said to export batch 3 "once batch 2 is paid". That paid 200 of 150, and batch 3 then refused the correction.

**Cause.** The advice assumed that every later batch followed from the paid file. The advice to settle by hand also covered only the differing batch.

**Fix.** The repetition reads the later batches. It refers to their payment only if the correction can still apply, and their ids continue the corrected totals
or a later batch covers it. Otherwise it says to pay none of them. A settlement by hand covers all batches from the differing one on.
A stored correction causes the same refusal for a batch that contradicts it.

A further independent, model-run test had a third paid batch that the ledger lacked. The advice omitted it, and following it paid 220 of 190. It now names every later paid batch.
Only that wording is tested, in `test_settlement_covers_paid_batches_that_the_ledger_lacks`.

**Limits.** Without `--paid-file` or a stored correction, a repetition does not know the paid file, and prints its usual "Pay it only if you have not yet".

**Cost.** One hash per row of each batch from the first correction on. The refusal can first ask for the file of a later batch.

**Test.** `tests/operator/test_payout_corrections.py::test_refusal_advises_no_payment_of_a_batch_that_ignores_the_paid_file`.
On three real replicas, following the advice paid 150 of 150, and the case of F922 still paid 480 of 480.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
