# F88: `--check-all` waited 600 s at the first damaged file

**Found by** an independent, model-run test of archives (the reproduction `check_all_hangs_on_damage`).

**How it showed.** With two corrupt files, the command ended after 601 s, and named only the first.

**Cause.** It downloaded a replacement from the replicas. They read the same archive, and refused with a retryable code
until the client's timeout. A move of the archive did the same.

**Fix.** For an archived file, the command tries the mirrors, and then asks each replica once. It waits only for a replica
that is busy or still rebuilding. It collects the failures, and exits with 1 and the list. A shorter timeout would still
be paid for each file, and would report a slow rebuild as a loss.

**Cost.** One request to each replica for each damaged file.

**Tests.** `end_to_end/test_archive_damage.py::test_full_check_lists_every_corrupt_file` and
`::test_move_is_recorded_only_with_every_file`.
