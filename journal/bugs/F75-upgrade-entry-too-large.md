# F75: 8,000 owed standby fees ended every upgraded leader

**Found by** an independent, model-run test of upgrades and archives (the reproduction `upgrade_entry_too_large`).

**Symptom.** The replica exited at each start, because a payload had 1,088,223 bytes.

**Cause.** One entry paid all owed fees, at 136 bytes each.

**Fix.** While the upgrade entry would exceed 1 MiB, the leader first appends an entry that pays 4,096 fees and keeps
rules version 1. The frozen replay computes these too, so a new leader continues where the last one stopped, and `ledger
verify` checks their bytes. A `Rejoin` between them has format 1, so no voucher is suspended. An upgrade that fits keeps
its bytes.

**Rejected.** Refusing the upgrade: the operator cannot make standbys collect their fees. Paying after the activation:
rules 2 cannot replay such entries.

**Cost.** An earlier release cannot read a ledger with such entries. The pool may be funded for a few reserved rewards
that the last entry returns.

**Test.** `tests/releases/test_upgrade_fees.py`.
