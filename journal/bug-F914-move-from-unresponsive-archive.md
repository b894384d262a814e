# F914: a move from an unresponsive archive waits for every file (open)

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The old archive accepted connections and never answered. `mirror archive NEW --accept-data-loss` processed 6 of 127 files in 300 s.

**Cause.** The command asks the replicas for each file, and each replica waits for its own timeouts on the old archive.

**Why it is open.** Skipping the remaining files after some timeouts would omit those that only a replica has, and all of them after a short outage
([F913](bug-F913-outage-during-archive-move.md)). A replica serializes concurrent probes. A safe fix needs a request for only a replica's own copy, and a minimum outage duration.

**Workaround,** by reading. If the old URL refuses connections or answers 404, a file costs about 2 s.

**Test.** `end_to_end/test_archive_outages.py::test_unresponsive_archive_is_not_asked_for_every_file`, an expected failure.
