# F1931: an excluded exchange was trained on through the next record's `history`

**Found by** an independent, model-run test of the fix of [F1844](F1844-misread-data.md), which caused it. No release had it.

**Symptom.** A file had one record for each exchange, with the earlier ones as `history`. After the upgrade, an exchange that the user had excluded
with 0.4.0 was in an accepted version.

**Cause.** 0.4.0 ignored `history`, so its exclusion has the id of the exchange alone. The reader compared that only with prefixes and the record's
own exchange.

**Fix.** Each exchange of a record with a `history` is also encoded alone, with and without the system message, and compared.

**Cost.** Once anything is excluded, such a record is tokenized again for each exchange. That was not timed. The exclusion of a common exchange skips
every record that has it.

**Test.** `test_exchange_that_0_4_0_excluded_is_not_read_from_a_history` in `tests/tasks/test_record_fields.py`.
