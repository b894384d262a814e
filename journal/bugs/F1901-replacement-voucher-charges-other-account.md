# F1901: the redeemer of a smaller replacement voucher was charged the larger original

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A leaked voucher of 5,000 was paid to its finder, and replaced by one of 1,000 with the same serial. After a restore, the honest redeemer
of the replacement was charged 5,000, and so lost 3,000 credits of its own.

**Cause.** The whole paid amount of a serial was charged to its redeemer in the current ledger.

**Fix.** A holder bears at most its share of the voucher, and the payee keeps the rest.

**Cost.** None.

**Test.** `test_redeemer_of_a_smaller_replacement_bears_only_its_amount` in `tests/operator/test_payouts.py`.
