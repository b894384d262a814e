# F912: an accepted loss delayed every later `mirror archive`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With 50 lost segments, each run took 102 s.

**Cause.** `wait_for_file` waited 2 s for each file before the retry of [F702](F702-checkpoint-deleted-during-revert.md).

**Fix.** With an unchanged URL, that retry is immediate for segments. The command then waits 2 s once, and requests all lost files again.
The same case took 10 s on a loaded machine. I rejected concurrent probes, because a replica serializes them under one quota, so an intact file could time out.

**Cost.** Twice the requests for each lost file. Lost checkpoints keep the delay.
By reading, a paused replica costs a timeout for each probe, so now two for each lost file.

**Test.** `end_to_end/test_archive_outages.py::test_lost_segments_have_no_individual_retry_delay`.

An independent, model-run test measured 10 lost files: 3 s instead of 21 s, but 84 s instead of 42 s beside a paused replica.

**Superseded.** Since [F855](F855-archive-has-the-only-copy.md), the command copies from a second store. This code and its tests were removed.

**Removed tests.** Commit b200fee3 ("Archive to two independent stores") removed `test_lost_segments_have_no_individual_retry_delay`.
