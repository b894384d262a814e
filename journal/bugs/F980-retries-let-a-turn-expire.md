# F980: a download into `DATA` made a turn expire

**Found by** an independent, model-run test of the fix of [F962](F962-partly-written-file.md), which caused it.

**How it showed.** A download overwrote a file of a custom task from just before the assignment. The turn expired after 10 s for a fee of 100, while another contributor waited.

**Cause.** The timeout of 5 s for a failed load in a turn restarted at every change.

**Fix.** In a turn, no wait ends later than 1 s after the start of the first load. A longer limit would cost more, because the fee grows with the holder's time. The case now withdraws after 0.6 s for 10.

**Cost.** A file that is incomplete at the assignment and needs a reload ends the run for that fee, as before F962.

**Test.** `test_changes_do_not_extend_the_retries_in_a_turn` in `tests/contributor/test_unfinished_files.py`.

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_changes_do_not_extend_the_retries_in_a_turn`.
