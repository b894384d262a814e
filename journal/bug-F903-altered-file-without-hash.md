# F903: an altered payout file without its hash was accepted

**Found by** a model-run test with re-saved payout files.

**Symptom.** A stored file without its `.blake3` was accepted with an altered `payout_reference`.

**Cause.** Only the hash covered that column.

**Fix.** A file without a hash is compared with the ledger. No independent test has tried it.

**Cost.** None measured.

**Test.** `tests/operator/test_resaved_payout_files.py`.
