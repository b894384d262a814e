# F981: a growing log below a link in `DATA` prevented every turn (partly fixed)

**Found by** an independent, model-run test of the fix of [F960](bug-F960-removed-file-below-link.md), which caused it.

**How it showed.** `DATA` had a link to a directory that the custom task never read, with a growing log. A load took 6 s. The client took no turn in 100 s, and its warning named no file.

**Cause.** Each append looked like a removal, so the test of the deadline counted two reloads.

**Fix.** For a recently changed text file below such a link, the scan hashes the content. If the old content is a prefix of the new, the change counts like a new file, which a turn ignores.
After a reload with an equal fingerprint, appends cause no reload for 10 minutes. The client names the newest file when changes recur. The case is now accepted, and a removed file below a link is still not trained on.

**Rejected.** Stamps without size and time would miss a deleted row. Recording the files that a task opens would miss native code and subprocesses.

**Cost.** A scan reads up to 64 MiB. Appended examples can be loaded 10 minutes late. The first append to a file that was unchanged for 10 minutes before the client saw it counts as a change.

**Still open.** An unread file that is rewritten, binary or larger still prevents turns if two reloads do not fit, at no fee, as it does directly in `DATA`.

**Tests.** `tests/contributor/test_appended_files.py`. `test_rewritten_unread_file_does_not_delay_turns` is expected to fail.
