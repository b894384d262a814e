# F1902: `ledger verify` accepted an export that anyone had rewritten

**Found by** an independent, model-run check of the clients' record.

**Symptom.** In the export of a network that began under 0.3.0, a stranger removed a withdrawal, recomputed the hashes, and signed the head with a new
key. `ledger verify` exited with 0, and printed the true network id.

**Cause.** The events of retired rules are applied without being decided again. One added event made the new key a replica's.

**Fix.** Under retired rules, a replaced member must match a request in the same entry that the operator signed. A head's signature then means what it
does in any other ledger.

**Cost.** None.

**Test.** `test_key_that_the_operator_did_not_request_fails` in `tests/releases/test_forged_entries.py`.
