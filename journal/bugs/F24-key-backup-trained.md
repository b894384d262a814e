# F24: `contribute` trained on the account's key backup

**Found by** an independent, model-run test of suspected security holes (promises S9 and B19).

**How it showed.** The manual's `key backup -o mirelay-key.txt`, run in the text directory, put all 26 sequences of the backup into version 1.

**Cause.** Every `.txt` file was training text. The DistilGPT-2 example had the same mistake, and also entered the trash.

**Fix.** `tasks/text/files.py` skips and lists a file that contains a key backup, a key file, a voucher or a private key in PEM. Like
`key restore`, it compares only letters and digits, so a backup in a quoted mail is recognized too. The example uses the same scan.
Another suffix for backups was rejected as the fix, because existing backups keep theirs.

**Cost.** Each text file is read twice. A file that only quotes such a marker is skipped too. An unreadable text file is listed
instead of being an error.

**Test.** `test_text_file_with_a_secret_is_not_trained_on` in `tests/tasks/test_private_files.py`.
