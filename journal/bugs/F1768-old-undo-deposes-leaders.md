# F1768: the undo of an old version deposed one leader after another

**Found by** an independent, model-run test of consensus and storage.

**Symptom.** On a chain of 32,000 versions, `undo 10` caused an election every 2 s for as long as it was pending. At 100,000 it never committed.

**Cause.** Each job poll asked whether the version was in the lineage, by walking from the head down to it.

**Fix.** A version is in the lineage unless it is a restore, or a later restore names an earlier version. That reads only the later reverts. The
dashboard's own index of the lineage became unnecessary, and is deleted.

**Cost.** None. The time still grows with the number of later reverts and inverses.

**Test.** `tests/ledger/test_bounded_reads.py`, which also compares the result with a full walk on random histories.
