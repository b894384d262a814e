# F882: a repeated `rotate-secret` kept a temporary file

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The command was killed while it copied a directory, and was repeated. It succeeded, but the validator's copy had
another hash, so the validator took no jobs.

**Cause.** `copy_private_data` only added files, and the task also read the temporary file of the interrupted copy.

**Fix.** It deletes regular files that have the temporary name of a file of the source. Any other entry that the source lacks,
including a symbolic link, is refused before the first write to that copy. On real processes, the validator now stays online.

**What failed.** A first fix deleted every entry that the source lacks, which included an operator's own files, also behind a link.

**Cost.** The operator must move such entries, even if the task ignores them.

**Test.** `tests/operator/test_directory_copies.py` fails without the fix.
