# F1564: an empty disk replays the whole chain (open)

**Found by** the [long chain](../long-chain.md): an emptied replica needed 53 s at version 1,215 and 190 s at 3,945.

**Cause.** A validator rebuilds a signature of every delta before its first audit, so that no old delta is paid again. At version 640, it read all 641 versions,
although it keeps the directions of only 512. A replica serves the whole ledger and every unarchived blob, so it must fetch them. It also applies each entry, because no replica sends its state snapshot.

**Tried.** No fix. Under rules 5, each audit stores a signature in the ledger, which already replaces a version that the archive does not supply ([F1709](F1709-unread-delta-stored-as-zero.md)).
A new validator could audit with those while it replays. Versions of rules 4 and of another secret dataset have no usable one, so that would trade a delay for paid copies.

**Test.** `tests/validator/test_costs.py` counts the versions read, and is expected to fail. The replica has none: its downloads must grow with the chain, so only a timing would show the avoidable part.
