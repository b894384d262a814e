# F1903: one damaged S3 object blocked the repair of a lost store

**Found by** an independent, model-run test of clients and connectors.

**Symptom.** One store was replaced, and the other answered 503 for one object with a flipped bit. The run ended there, so 122 of 126 intact blobs
kept a single copy.

**Cause.** Any read error counted as an outage.

**Fix.** If the store still returns a new probe, the run repairs all other files, and then lists the unreadable ones with the advice to delete them.

**What failed.** Counting such a file as lost broke the rule that an outage is no loss, and its test.

**Cost.** One probe for each unreadable file.

**Test.** `test_unreadable_copy_does_not_block_the_repair_of_others` in `tests/end_to_end/test_archive_outages.py`.
