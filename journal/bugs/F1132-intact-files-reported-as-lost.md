# F1132: a move of the archive reported intact files as lost

**Found by** an independent, model-run review of the tests that were deleted with [F914](F914-move-from-unresponsive-archive.md).

**Symptom.** The archive moved to two new stores. After one corrupt file, one status 503 or one response slower than the mirror timeout, every later file of the
old store was listed as lost. With `--accept-data-loss` the command then exited with 0, after which the manual allows deleting the old store.

**Cause.** The copier read earlier stores as a contributor reads mirrors: any failure excludes one for 5 minutes. That suits a reader who can
fall back to the replicas. It had undone the fix of F913.

**Fix.** `MirrorSet.fetch_last_copy` retries each file for 30 s, and a corrupt or absent one excludes nothing. After a failure, a request for an absent
key tells a server that is down from one unreadable file. Only the former is skipped, so a silent store costs 60 s in total. The result names every URL that failed.

| Rejected | Why |
|---|---|
| Refuse while an earlier store is unreachable | A store that is gone for ever would block the move. |
| Skip a store after one file has failed for 30 s | One bad sector would lose every later file. |

**Test.** `tests/end_to_end/test_archive_sources.py`. All 7 cases failed before.

**What held.** Three real replicas with 452 versions, MinIO and two directories served every sampled version after each of these: a killed
command, a corrupt copy, swapped URLs, a killed store, an empty disk with a revert into the archive, and three restores with reissued keys, each with one store erased.
