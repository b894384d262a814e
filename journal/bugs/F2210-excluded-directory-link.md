# F2210: the exclusion of a link to a directory covered no copies (partly fixed)

**Found by** an independent, model-run test of the clients.

**Symptom.** `Private` was a link to another disk. After `--exclude Private`, a turn trained on a copy of its conversation.

**Cause.** The content of an exclusion came from the scan, which follows no link to a directory.

**Fix.** A link that a pattern matches itself is read, unless it leads to `DATA` or an ancestor, a library or a cache. The state directory stays unread.

**Cost.** One walk of the target before each turn. A file that arrives there during a turn counts from the next one. If the target is in `DATA`, its files are skipped too.

**Still open.** A link that is only inside an excluded directory is not followed, because it can lead to any tree, such as a dataset or the system's files. That was not tried.

**Test.** `test_excluded_link_to_a_directory_covers_its_copies` in `tests/contributor/test_exclusion_contents.py`. Its case `Private/disk` is expected to fail.
