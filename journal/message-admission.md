# Admitting signed messages and internal callers

## Problem

An audit of the routes found three faults.

- `{"amount":1,"amount":900}` withdrew 900. A verifier whose parser keeps the first value computes other books.
- The Ed25519 identity point was accepted as an account. One fixed signature is valid for it on any text,
  so anyone could spend its credits.
- A validator could call `/internal/v1/uploads`. Each handler checked the role itself, and that one did not.

A released ledger may hold such requests and must still verify. The first two fixes are therefore
checks at admission, and not rules of the ledger.

## Options

Time for one poll of 543 bytes: the range of 5 alternating runs of 3,000 calls, on one AMD EPYC core.

| Step | µs |
|---|---|
| Before: decode, and verify with OpenSSL | 141 to 144 |
| A second parse of message and payload with `json`, for duplicate keys | 9 to 11 |
| libsodium's `crypto_core_ed25519_is_valid_point` | 60 to 64 |
| After: decode, parse again, and verify with libsodium | 98 to 104 |

**JSON.** Comparing the payload with its canonical encoding needs no second parser, but would refuse
clients with their own key order or whitespace. msgspec has no hook for duplicates. The standard library's
`object_pairs_hook` sees every key after unescaping, at any depth.

**Keys.** A list of the small-order encodings is cheap, but is cryptography maintained here. The point
check on every poll would add 43%. The expected trade-off did not exist: libsodium's verification itself
refuses small-order and non-canonical keys, and is faster than OpenSSL's. It accepts a key of mixed order,
which still needs its secret, so the full point check runs only where a key enters the ledger: a
redemption and a member's replacement. The keys of the genesis record are generated from seeds, and are
always valid. `ledger verify` stays on OpenSSL, which accepts the old entries.

An existing account with a small-order key can no longer sign, so its credits stay where they are.

**Roles.** One table maps each internal path to its roles, and a middleware refuses a path that is in
neither the table nor the public API.
