# F1721: `ledger verify` accepts a transfer that a replica forged under retired rules

**Found by** a reading of the known issues.

**Cause.** The rules of 0.2.0 and 0.3.0 were deleted, so their events were only applied. Since [F1902](F1902-export-forged-without-keys.md), a forgery needs a replica's key.

**Fix.** Those rules moved credits as the current ones do. `ledger/retired_transfers.py` derives an entry's transfers from its other events with the current functions, and compares them with the stored ones.
A funding, redemption, withdrawal, bond, audit, forfeit, dismissal or change of the parameters needs a request of the right signer that was not applied before.

**Result.** The tests of 0.3.0's ledger wrote 491 ledgers with 38,400 entries of rules 2 and 3, with every kind of settlement. The check refused three, which those tests had forged.

**Rewards.** The first fix read each reward from its audit's event. `ledger/retired_pay.py` now has the two retired pay scales, and the one table that the current state lacks: the last 32 paid scores of each calibration.
The same check had accepted parameters and calibrations that differed from the operator's signed ones, which also changed rewards. A fee must be within the turn's `expiry_fee`.

In 18 random ledgers that 0.3.0 wrote, with both rules, all 12,308 rewards matched, and a small change of any of five constants was refused. The 7,252 histories of 0.3.0's ledger tests gave the same results as without these checks.

**What remains.** A replica can still change the fee of an abandoned turn within `expiry_fee`, which goes to the forfeited pool, and forge the ticket for such a turn. Recomputing it needs the old roles, deadlines and refusal rates, with state that no longer exists.
That was not built: under its own rules, a leader could charge a holder as much by dropping its submission until the deadline. The earlier release still verifies its own entries, and the command says so.

**Untried.** A port of 0.3.0's fees, deadlines and refusal rates, about 200 lines, would refuse such an entry. Reading the deadlines from the stored events would not, because the replica forges those too.
Neither protects the credits. With 0.3.0's ledger driver, two unsigned `ExpireTurn` commands and a later time charged a successor the whole `expiry_fee`, and 0.3.0 verified that ledger.

**Cost.** Each retired entry is applied twice during a verification. Replicas do not run the check.

**Tests.** `tests/releases/test_forged_entries.py`. Its last case is expected to fail. `create_scored_ledger.py` writes the random ledgers.
