# F342: `join` could not be repeated after the upgrade from 0.1.0

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Repeating `join` with the account's own voucher failed with `voucher_redeemed`.

**Cause.** The ledger recognizes a replay by the hash of its signer and payload, and the payload gained
`account_signature`.

**Fix.** If a voucher without a key is refused as redeemed, the client sends the payload of 0.1.0. That is a replay for
the account that redeemed it, and is refused for any other.

**Rejected.** Always omitting the field: redemptions by clients that sent it would stop being repeatable. Ignoring the
refusal: it would hide a stolen voucher.

**Cost.** One more request after that refusal.

**Test.** `tests/releases/test_repeated_join.py`.
