# F1807, in part: the sketches that set pay had no checksum

**Found by** reading, in an independent, model-run test of connectors.

**Cause.** SQLite checks only its structure. A damaged seed, signature or direction changed scores without any error.

**Fix.** Each row has a CRC of its content, its key, the seed and whether it is undone. An audit also checks that no row is missing. A mismatch fails the job, and the file is rebuilt from the ledger.

**Cost.** That rebuild replays every version. Rows that are imported from 0.4.0 are trusted, and only those with directions are recomputed.

**Test.** `test_damaged_row_sets_no_score_and_is_rebuilt` in `tests/validator/test_delta_recorder.py`.
