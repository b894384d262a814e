# F2213: an excluded chat log that grew made every turn expire

**Found by** an independent, model-run test of the clients.

**Symptom.** The log had 8,000 conversations, and got another every 10 s. No turn of 20 s was submitted.

**Cause.** After each change, the whole file was filtered and tokenized again, at the turn's start and before its upload.

**Fix.** An exclusion stores a key for each record, and reads only records with new keys. A plain text of 64 kB or more stores only its windows, which needs no tokenizer. The same log then allowed an accepted turn.

**Cost.** 8 more bytes for each excluded record. The file is still parsed, and `DATA` loaded again, after each change, as for a growing file that is not excluded.

**Test.** `test_growing_excluded_file_is_not_tokenized_again` in `tests/contributor/test_exclusion_contents.py`.
