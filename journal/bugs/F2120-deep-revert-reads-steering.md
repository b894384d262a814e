# F2120: a deep revert read every later steering record on the consensus loop

**Found by** an independent, model-run test of consensus, as a lead from reading. It was then measured on a stored state, and not on real processes.

**Symptom.** A revert of 100,000 versions spent 0.26 s of CPU in `restore_steering`, and one of 300,000 spent 0.74 s. The election timeout is 0.7 s, so the leader could be deposed as in [F1768](F1768-old-undo-deposes-leaders.md).

**Cause.** The fix of F1761 searches backwards for the newest record of the surviving lineage. There is one for every 8 versions.

**Fix.** The state keeps the lowest version that any record needs, for each block of 256 records, and the search skips the blocks above the restored version. Both reverts now take 0.03 s, with the same result.
Bisection was rejected, because restores and recipe changes append records out of order.

**Cost.** One table in the state snapshot, with an integer for every 2,048 versions.

**Test.** `tests/ledger/test_deep_revert.py`.
