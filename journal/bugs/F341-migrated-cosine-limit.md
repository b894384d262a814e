# F341: the migrated limit for copies stopped an upgraded network

**Found by** following the changelog's upgrade steps on a live network of 0.1.0 with a custom regression task.

**Symptom.** At version 5, all six honest turns were refused as copies and paid a fee, with cosines of 0.92 to 0.93.
Both contributors stopped. `recalibrate` refused the task, so nothing could raise the limit.

**Cause.** Format 1 has no measured cosine, and the migration assumed 0.9. A calibration gives such a task 0.95.

**Fix.** The migration uses `MAX_COSINE_LIMIT`, the existing bound below an encoded replay. The limit that follows
recent turns still applies below it. The same steps from version 5 then reached version 109 without a refusal.

**Rejected.** A limit above that bound: it would admit replays. Honest turns above 0.95 are refused on any network.

**Cost.** Until a recalibration, the limit can be up to 0.05 higher.

**Test.** `tests/releases/test_upgraded_recipe.py`.
