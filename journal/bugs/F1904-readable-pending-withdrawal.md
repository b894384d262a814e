# F1904: an interrupted `withdraw` left its reference readable by local users

**Found by** an independent, model-run test of clients and connectors.

**Symptom.** `withdrawal-*.json` had the plaintext payout reference, with mode 644.

**Cause.** State files had the default mode.

**Fix.** They have mode 600.

**Cost.** None.

**Test.** The last test of `tests/end_to_end/test_payouts.py`.
