# F944: a slow archive without `Range` support could not supply a large file

**Found by** a developer, from a lead of an independent, model-run test of the fix of [F913](F913-outage-during-archive-move.md).

**How it showed.** In a test with one process, a server ignored `Range` and sent 5 MiB at 100 KB/s. The reader of `mirror archive` reported the intact file as unavailable.

**Cause.** Each 4 MiB had to arrive in 33 s. After that timeout, the server started again at offset 0.

**Fix.** That timeout of about 30 s now applies to each 64 KiB. The same download completes. It was not run with the whole command.

**Cost.** One write for each 64 KiB, in this fallback only.

**Test.** `tests/operator/test_archive_reader.py`.

**Superseded.** Since [F855](F855-archive-has-the-only-copy.md), the command copies from a second store. This code and its tests were removed.

**Removed tests.** Commit b200fee3 ("Archive to two independent stores") removed `test_archive_reader.py`.
