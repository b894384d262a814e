# F1564: an empty disk replays the whole chain

**Found by** the [long chain](../long-chain.md): an emptied replica needed 53 s at version 1,215 and 190 s at 3,945.

**Cause.** A validator rebuilds a signature of every delta before its first audit, so that no old delta is paid again. At version 640, it read all 641 versions,
although it keeps the directions of only 512. A replica serves the whole ledger and every unarchived blob, so it must fetch them. It also applies each entry, because no replica sends its state snapshot.

**Fix.** A validator [starts from the recent versions and the ledger's signatures](../validator-start.md). That was first rejected, because versions of rules 4 and of another secret dataset have no usable signature, so it trades a delay for paid copies.
A replica now installs a peer's state.

**Test.** `tests/validator/test_costs.py` counts the versions read, and `test_new_validator.py` has the rest.
