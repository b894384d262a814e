# F69: refusal without forfeit (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Refused poison and copies pay a fee of 10 instead of forfeiting the deposit.

**Cause.** Honest turns can fail the same tests.

**Test.** `tests/validation/test_incentives.py::test_copy_or_poison_forfeits_its_deposit` is expected to fail.
