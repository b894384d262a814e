# F836: one flipped bit in the photo index crashed every start

**Found by** an independent, model-run test of the client fixes.

**How it showed.** With a damaged stamp in the `files` table, `check` and `contribute` ended with a traceback.

**Cause.** SQLite's `quick_check` does not validate values. Python's error for invalid UTF-8 lacks `sqlite_errorname`, which the handler read. A record without a hash raised `KeyError`.

**Fix.** Both count as corruption, so the index is rebuilt.

**Cost.** None.

**Test.** `test_index_with_a_damaged_record_is_rebuilt` in `tests/tasks/test_damaged_photo_index.py`.
