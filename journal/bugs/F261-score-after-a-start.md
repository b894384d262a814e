# F261: scores were higher after a validator's start

**Found by** reading the audit for the cause of [F65](F65-copy-after-a-start.md).

**How it showed.** Offline, the same 53 honest turns had a mean score of 0.0032 against 16 ancestors, and 0.0019 against 48, on the tests' classifier.
On their autoencoder the means were 0.0054 and 0.0052.

**Cause.** An audit loaded 16 ancestors, and used up to 48 only if they were cached. After a start, a takeover or a rotation they were not.

**Fix.** A validator's audit always loads 48.

**Cost.** The first audit evaluates 49 versions instead of 17, so the backlog can stop assignment for as long as 44 audits take, instead of 12.
On the tiny model, the first turn after a start took 2.5 s including that audit. Later audits cost the same as before.

**Test.** `tests/validator/test_first_audit.py`, which fails without the fix.

**Removed tests.** Commit 2a76209b ("Score audits against the secret gradient, and bound the pay of noise in the ledger") removed
`test_first_audit.py`.
