# F942: the fix of F914 made `mirror archive` omit intact files

**Found by** an independent, model-run test of that fix, before its release.

**How it showed.** The old archive was nginx with `limit_conn 8`. It had 118 of 128 files, and never answered for the others.
`mirror archive NEW --accept-data-loss` reported 90 files as lost, of which 80 were intact.

**Cause.** The command probed 64 files at a time. The unanswered requests filled the limit, the others got 503, and every pass skipped those files.
The replicas were told not to read the archive for them, which also omitted files if only the replicas could reach it.

**Fix.** The shortcut is undone, so [F914](F914-move-from-unresponsive-archive.md) is open again. Every file gets its own request, one at a time, from the command and then from the replicas.

A server can also keep the connections of abandoned requests, and refuse the next files in every pass.
So a file whose attempt has failed after more than 8 s is requested again only after 60 s, and after all other files.

On three replica processes, with nginx:

| Unanswered files | `limit_conn` | Intact files omitted | Duration |
|---|---|---|---|
| 10, the original case | 8 | 0 | 1,412 s |
| 3 | 2 | 0 | 371 s |
| 2, with `proxy_ignore_client_abort` | 4 | 0 | 216 s |

A later independent, model-run test lost a file to a second short outage during that single retry. Such a file now gets two retries, 60 s apart (`tests/operator/test_lost_file_retries.py`).

**Cost.** Each file that the archive never answers took about 2 minutes in the runs above. The second retry makes that about 3, which is computed, not measured.

**Limit,** by reading. A server that stays blocked for over 60 s after an abandoned request has an outage that [counts as a loss](F913-outage-during-archive-move.md).
So can a shorter blockage, if the server queues the next requests until their timeouts.

**Tests.** In `end_to_end/test_archive_outages.py`: `test_connection_limit_loses_no_available_file` (refused and queued), `test_abandoned_request_loses_no_available_file`
and `test_archive_that_only_replicas_reach_loses_no_available_file`.

**Superseded.** Since [F855](F855-archive-has-the-only-copy.md), the command copies from a second store. This code and its tests were removed.

**Removed tests.** Commit b200fee3 ("Archive to two independent stores") removed `test_lost_file_retries.py`,
`test_connection_limit_loses_no_available_file`, `test_abandoned_request_loses_no_available_file`,
`test_archive_that_only_replicas_reach_loses_no_available_file`.
