# F914: a move from an unresponsive archive waited for every file

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The old archive accepted connections and never answered. `mirror archive NEW --accept-data-loss` processed 6 of 127 files in 300 s.

**Cause.** The command and then the replicas request each file, and each waits for its own timeouts. Since [F913](F913-outage-during-archive-move.md), that is about 3 minutes for each file.

**Failed attempt.** The command probed the remaining files 64 at a time, and asked the replicas for only their own copies of the unanswered ones.
The move of 127 files took 283 s, but it omitted intact files ([F942](F942-concurrent-probes-omit-intact-files.md)), so it was undone.
Its test was also too weak: an independent, model-run test removed the skipping of unanswered files, and it still passed.

**Fix.** Since [F855](F855-archive-has-the-only-copy.md), a move copies from the remaining store. The old URLs are only mirrors then: one timeout excludes each for 5 minutes.
The replicas are not asked for an archived segment, or for a checkpoint that needs a lost one.

**Test.** `end_to_end/test_archive_outages.py::test_unresponsive_archive_is_not_asked_for_every_file`. Each silent URL gets one request.
