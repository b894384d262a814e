# F1779: without the archive, a new validator waited 35 s for each checkpoint

**Found by** an independent, model-run test of backups.

**Symptom.** It took no audit meanwhile, so the chain stopped at `max_audit_backlog`. 10,000 archived versions would have taken 45 minutes.

**Cause.** Each checkpoint's download was retried for 30 s before the validator asked whether any replica could serve it.

**Fix.** A replay that jobs wait for (`validator/replay.py`) asks the replicas first, which took 2 s. After two consecutive failures it skips the rest of the archive.
One failure does not suffice, because a single lost segment causes one. The skipped versions are [read later](F1709-unread-delta-stored-as-zero.md).
In the reproduction, the waits added up to 9 s, and the chain gained 44 versions within a minute, against 32 before.

**Cost.** One request for each archived checkpoint. A store that hangs instead of refusing still costs two timeouts.

**Test.** `test_outage_of_the_archive_costs_no_timeout_for_each_checkpoint` in `tests/validator/test_delta_recorder.py`.
