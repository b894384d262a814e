# F1721: `ledger verify` accepts a transfer that a replica forged under retired rules

**Found by** a reading of the known issues.

**Cause.** The rules of 0.2.0 and 0.3.0 were deleted, so their events were only applied. Since [F1902](F1902-export-forged-without-keys.md), a forgery needs a replica's key.

**Fix.** Those rules moved credits as the current ones do. `ledger/retired_transfers.py` derives an entry's transfers from its other events with the current functions, and compares them with the stored ones.
A funding, redemption, withdrawal, bond, audit, forfeit, dismissal or change of the parameters needs a request of the right signer that was not applied before.

**Result.** The tests of 0.3.0's ledger wrote 491 ledgers with 38,400 entries of rules 2 and 3, with every kind of settlement. The check refused three, which those tests had forged.

**What remains.** The size of a reward comes from the audit's event, and that of a fee from the turn's. A replica can thus still change a reward within `max_reward`, or charge an abandoned turn a fee within its deposit, which goes to the forfeited pool.
It can also forge the ticket for such a turn. Recomputing these needs the old pay scale, deadlines and refusal rates, with state that no longer exists. Freezing the old rules (1,289 lines without their state) was not built,
because the earlier release still verifies its own entries, and the command says so.

**Cost.** Each retired entry is applied twice during a verification. Replicas do not run the check.

**Tests.** `tests/releases/test_forged_entries.py`. Its last test is expected to fail.
