# F276: a single replica without a snapshot missed its first election

**Found by** the deterministic simulator, after a change of the poll timing had changed its schedules.

**Symptom.** Seed 3 gave different ledgers with and without snapshots. Without one, the restarted replica committed 1.2 s later.

**Cause.** A single replica campaigns at its first tick, which preceded the replay of its log. Until that replay, deleted blobs count as missing, and the campaign is dropped.

**Fix.** A single replica that is not serving ticks after the replay. It costs nothing.

**Test.** `deterministic/test_simulator.py::test_snapshots_do_not_change_the_ledger` failed without the fix. That depends on its schedules.
