# F904: `payouts` overwrote a paid file that had fewer rows

**Found by** an independent, model-run attempt to break the fix of F900.

**Symptom.** After a repeated recovery, the new file passed as `--paid-file`, and only 107 of 157 credits were paid.

**Cause.** The check of the output ignored the rows that it lacked.

**Fix.** The command keeps an output file that lacks rows of the ledger's batch. No independent test has tried it.

**Cost.** None measured.

**Test.** `tests/operator/test_repeated_recovery.py`.
