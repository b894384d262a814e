# Requests from entries that a restore has lost

## Problem

The ledger is public, and refuses a repeated request only because it remembers the id. A restore from a
backup forgets the later ids, and issues their turn ids again. Anyone who had read the lost entries could
then send their requests to the public port. That paid another account's noise, forfeited a turn that
nobody had judged, and let a stranger redeem and withdraw a lost entry's voucher.

## Verdicts

The options were compared by reasoning.

| Option | Fault |
|---|---|
| Accept verdicts only on the internal port | An export would still not show what was judged, and a validator's own retry could cross a restore. |
| An epoch that each restore increments | Two restores of one backup get the same epoch. So does a disk that was rolled back by other means. |
| Name only `weights_hash` | The submitter declares that hash, and can declare a lost turn's for other segments. |
| **Name a hash of author, parent, segments and weights, and for a challenge also its author and evidence** | Chosen. A replay that matches is a true verdict. |

## Vouchers

A redemption published the whole bearer token.

| Option | Fault |
|---|---|
| The operator names the account | She could no longer print vouchers before their owners have keys. |
| Publish only a hash of the voucher | `ledger verify` could not check that the operator authorized the credits. |
| **A key pair for each voucher, whose private key signs the account id** | Chosen. It costs one more signature check per registration. |

The key is derived from the operator's key and the serial, so seeded simulations stay deterministic.

A voucher of format 1 has no secret left once it is published, so no rule can tell its owner from a
stranger. Refusing all of them after a cold start was considered. A reboot of a majority is a cold start
too, and would then destroy vouchers that nobody had used. They remain valid, and the manual says so.
