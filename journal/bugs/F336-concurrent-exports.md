# F336: one of two exports to one file failed

**Found by** an independent, model-run test of the clients (promise K27).

**How it showed.** It ended with "No such file".

**Cause.** Both used one download directory, which the first deleted.

**Fix.** An export holds a lock for that directory. The lock file is in the temporary directory, because one inside would be deleted under a waiting process.

**Cost.** The second export waits.

**Test.** `test_concurrent_exports_to_one_file_succeed` in `tests/contributor/test_export_outputs.py`.
