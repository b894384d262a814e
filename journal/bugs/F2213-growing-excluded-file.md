# F2213: an excluded chat log that grew made every turn expire (partly fixed)

**Found by** an independent, model-run test of the clients.

**Symptom.** The log had 8,000 conversations, and got another every 10 s. No turn of 20 s was submitted.

**Cause.** After each change, the whole file was filtered and tokenized again, at the turn's start and before its upload.

**Fix.** An exclusion stores a key for each record, and reads only records with new keys. A plain text of 64 kB or more stores only its windows, which needs no tokenizer. The same log then allowed an accepted turn.

**Cost.** 8 more bytes for each excluded record. The file is still parsed after each change.

**Still open.** Each new record makes the contributor load `DATA` again. With 6,000 usable conversations, that took about 20 s, and the only turn in 230 s was not submitted.
Deferring the new records to the next turn would avoid it, but would publish a text that the user copies into an excluded file during a turn. That is worse, so it was not tried.

**Test.** `test_growing_excluded_file_is_not_tokenized_again` in `tests/contributor/test_exclusion_contents.py`. `test_unrelated_excluded_record_causes_no_load_during_a_turn` is expected to fail.
