# F1704: paid rows that the export did not see were paid again

**Found by** an independent, model-run test of backups.

**Symptom.** A spreadsheet saved one part of a batch as a single quoted column. The export read it as empty, and listed its rows again. A row that was
deleted by accident had the same effect.

**Cause.** A pattern found the delimiter inside the quoted header, no row then parsed as the header, and every line was skipped as a title. In format
2, an absent row meant an unpaid one.

**Fix.** The delimiter is the one with which a line parses as the header, and a file without one is refused. So is a skipped line that contains a
payment id. Format 3 numbers each row, as in `2 of 3`, under its checksum, and a batch that lacks a row is refused. An unpaid row gets the amount `unpaid`.
A row that was deleted by habit can be replaced by one with only its batch, its number and that word.

**What failed.** The first version used the amount 0, which also marks a returned payment, and so gives a new `payment_id`. A model-run reading showed that a payment
which had only timed out would then pass the idempotency check a second time.

**Cost.** A new format, and another step 3 in the manual: programs that delete unpaid rows must mark them instead. Forgetting the whole last batch is still caught only by the output file
and the idempotency key.

**Test.** `tests/operator/test_payout_files.py`.
