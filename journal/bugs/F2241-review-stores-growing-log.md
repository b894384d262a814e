# F2241: a growing excluded log made turns expire while `review` ran

**Found by** an independent, model-run test of the fix of [F2197](F2197-excluded-file-with-other-suffix.md), which caused it. No release had it.

**Symptom.** With 2,500 conversations, and a line every 2 s in an excluded `server.log`, the turn ended with `lease_expired`.

**Cause.** Each reload of the review stored the log's new text, and so caused the next one. The contributor loaded `DATA` again after each such change.

**Fix.** The review's reloads are partial unless an exclusion has changed, as a turn's refreshes are.

**Cost.** An open review can list the copy of a file that arrives later in an excluded directory, if that file has another format. The next turn skips that copy.

**Limit.** The review still reloads if the log is one of the 16 files whose sizes identify `DATA`. That does not change the selection.

**Test.** `test_review_reload_does_not_store_a_growing_log` in `tests/contributor/test_exclusion_contents.py`.
