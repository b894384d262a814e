# F1720: payout references were readable by others

**Found by** independent, model-run tests of backups and of upgrades.

**Symptom.** `payouts-N.csv` had mode 644. A withdrawal that 0.3.0 had left pending went into the public ledger with its plaintext reference.

**Cause.** The file used the default mode of outputs. A pending request is sent again unchanged, so that it applies once.

**Fix.** The file has mode 600, also if it replaces one. The client first asks a majority whether the old request has an outcome, and otherwise
replaces it with a sealed one.

**Cost.** A request of the old process that is still uncommitted during that lookup would apply as well. It would have to stay so across the upgrade,
under a leader that commits.

**Test.** The last two tests of `tests/end_to_end/test_payouts.py`.
