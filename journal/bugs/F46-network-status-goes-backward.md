# F46: `network status` showed versions that went backward

**Found by** an independent, model-run check of clients' recorded requests (promises B7 and O5).

**How it showed.** With one follower cut off, runs alternated between its version and the leader's, and named its outdated stall.

**Cause.** The ledger's status came from any replica, without a minimum index or the operator's checkpoint.

**Fix.** It is read at the highest applied index, and with the checkpoint, which it also advances. If no reachable replica has that entry, the
command shows only the replicas. After a restore, or if the checkpoint's file is unusable, it reads without it, because the status is needed most then.

**Cost.** Up to 5 s more on a minority. `network status` writes `operator/index.json`.

**Test.** `test_network_status_shows_nothing_older_than_before` in `tests/end_to_end/test_outdated_views.py`.
