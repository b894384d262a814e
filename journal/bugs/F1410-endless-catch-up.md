# F1410: a newcomer on a slow link downloaded snapshots for ever

**Cause.** The synchronizer searched only the newest 64 versions for weights that it held. After a snapshot download of more
than 64 intervals, the result was outside that range, so it started another snapshot.

**Fix.** The search doubles its length until it reaches the held or interrupted version, or until its segments exceed a snapshot.
A link that downloads a segment within an interval falls behind by less than one snapshot's bytes while it downloads one.
After a restart, a partial snapshot outside the newest 64 versions is still abandoned.

**Test.** `test_replay_length_is_limited_by_bytes` scales the range to 4 versions. Before the fix, it downloaded a second snapshot.
