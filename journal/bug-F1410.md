# F1410: a newcomer on a slow link downloaded snapshots for ever

**Cause.** The synchronizer searched only the newest 64 versions for weights that it held. After a snapshot download of more
than 64 intervals, the result was outside that range, so it started another snapshot.

**Fix.** The search doubles its length until it reaches the held or interrupted version, or until its segments exceed a snapshot.
A link that downloads a segment within an interval falls behind by less than one snapshot's bytes while it downloads one.
After a restart, a partial snapshot outside the newest 64 versions is still abandoned.

**Test.** `test_replay_length_is_limited_by_bytes` scales the range to 4 versions. Before the fix, it downloaded a second snapshot.

## Open at 900 versions an hour

This is arithmetic for snapshots of 100 MB and segments of 3 MB. Nothing below was measured.

| Item | Figure |
|---|---|
| A replica's disk | 65 GB of segments and 17 GB of checkpoints a day. 100 GB allow segments of 3.8 MB. |
| A contributor's download at depth 4 | 169 MB: a snapshot, 8 segments after it, 13 during the call and the turn, and a metric of 5.5 MB |
| The same at depth 16 | 277 MB |
| Snapshot rebuilds on each replica | One every 64 s |
| A follower's spill files | 100 MB for each version, or 25 MB/s |
| `COPY_VERSION_COUNT` = 33; `PAY_HISTORY_LENGTH` = 256 | 2.2 minutes; 17 minutes |
| `mirror archive --keep 10000` | 11 hours |
| A mirror deletes a snapshot after 32 versions | 64 to 128 s after a download starts, which needs up to 12.5 Mbit/s |
