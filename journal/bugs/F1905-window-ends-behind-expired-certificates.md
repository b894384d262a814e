# F1905: windows ended while expired certificates kept challengers out

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two of three certificates expired, or the only one. Open connections survived, so the ledger committed and the author polled. `mirelay
challenge` failed within the window, and the turn was paid.

**Cause.** An expired replica only stopped leading. It still counted toward commits, and any poll on an old connection kept ledger time running.

**Fix.** Health reports say whether a certificate has expired. Ledger time stands still while that leaves no majority for a new client.

**Rejected.** Exiting at the expiry: `network status` could then no longer name the certificate as the cause.

**Cost.** One more field in the health report, which earlier releases ignore. No turn settles until the certificates are renewed.

**Test.** `test_windows_stand_still_while_most_certificates_are_expired` in `tests/replica/test_unfit_replicas.py`.
