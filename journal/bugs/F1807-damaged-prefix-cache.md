# F1807: a damaged block of the prefix cache corrupted the published loss

**Found by** an independent, model-run test of the connectors. A reading of the design found the second symptom.

**Symptom.** After 4 KiB of one entry were overwritten, the published loss was not finite, steering stopped, and restarts kept the file. Structural damage while a validator ran failed every job until a restart.

**Cause.** `PRAGMA quick_check` ran only at the start and checks no content. Reads suppressed only `OperationalError`.

**Fix.** Each entry has a checksum of its key, shape and content. A mismatch, or any SQLite error that a new file would end, deletes the file with a warning, and the rows are computed again.
That replaces the scan at the start, and also migrates a file without checksums.

**Cost.** One BLAKE3 pass for each entry that is read, and one refill after the upgrade. **Test.** `tasks/test_prefix_cache_faults.py`.

## The sketches that set pay had no checksum

**Found by** reading, in an independent, model-run test of connectors.

**Cause.** SQLite checks only its structure. A damaged seed, signature or direction changed scores without any error.

**Fix.** Each row has a CRC of its content, its key, the seed and whether it is undone. An audit also checks that no row is missing. A mismatch fails the job, and the file is rebuilt from the ledger.

**Cost.** That rebuild replays every version. Rows that are imported from 0.4.0 are trusted, and only those with directions are recomputed.

**Test.** `test_damaged_row_sets_no_score_and_is_rebuilt` in `tests/validator/test_delta_recorder.py`.
