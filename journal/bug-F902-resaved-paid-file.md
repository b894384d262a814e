# F902: ordinary re-saved forms of a paid file were refused

**Found by** a model-run test with re-saved payout files.

**Symptom.** Five forms of `--paid-file`, such as a header in another case, were refused.

**Cause.** The reader expected the exporter's own spelling.

**Fix.** It reads re-saved forms too. No independent test has tried it.

**Cost.** None measured.

**Test.** `tests/operator/test_resaved_payout_files.py`.
