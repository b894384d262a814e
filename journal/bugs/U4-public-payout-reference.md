# U4: a payout reference was public for ever

**Problem.** A reference is usually a bank account or an email address. Every ledger export had it, beside the account's turns.

**Fix.** `withdraw` puts it into a libsodium sealed box for the operator's key, converted to X25519. The plaintext starts with the
account id, and is padded to a multiple of 128 bytes. The ledger's rules are unchanged: the result is an ordinary text.

| Rejected | Why |
|---|---|
| A hash, with the reference sent separately | Addresses can be guessed, and the operator needs a second channel. |
| A separate encryption key in the ledger | Existing networks would publish plaintext until the operator had added it, and again after a restore. |
| A deterministic ciphertext, for retries | It links withdrawals. The pending file keeps the sealed request instead. |
| No account id in the plaintext | Another account could copy the ciphertext, and learn the payee from its own payment's receipt. |
| Refusing a text that does not decrypt | One account could block every payout. It is exported unchanged, like an earlier plaintext. |

**Costs.** A reference has at most 600 bytes, so that its sealed form fits the field's 1,000 characters. Earlier references stay
public. Whoever obtains the operator's key can read all of them.

**Tests.** `tests/protocol/test_payout_references.py`, and `tests/end_to_end/test_payouts.py::test_only_the_operator_reads_a_payout_reference`.
