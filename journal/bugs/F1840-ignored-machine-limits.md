# F1840: `--max-disk`, the battery rule and `--hours` were not always obeyed

**Found by** independent, model-run tests of the connectors and of photo models.

| Symptom | Cause | Fix |
|---|---|---|
| The state directory had 31 MB under a limit of 10. | Another revision's cached file has the same size, and counted as present. | Only the pinned revision counts. |
| Turns started on a battery named `CMB0`. | psutil reads one supply, which it selects by name. | On Linux, all supplies count by their `type`, `scope`, `status` and `online`. |
| The service submitted at 12:43 with `--hours 03:43-05:43`. | The C library kept the zone of the start. | Each check reads the zone's file. `time.tzset` was tried, and reloads nothing while `TZ` is unchanged. |

**Cost.** A file that two revisions share counts towards the disk's minimum if only the other revision is cached. A damaged file of the pinned revision still counts as present.

**Test.** `contributor/test_machine_limits.py`.
