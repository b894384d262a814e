# F1924: a row that one file called unpaid counted as paid

**Found by** reading, in two independent, model-run tests at 21e9e3c1. A unit test confirmed it.

**Symptom.** If the unedited export lay in `paid/` beside the corrected file, a row with `amount=unpaid` was silently taken as paid, and its payee
never got it.

**Cause.** Only rows with an amount were compared with each other.

**Fix.** A row that is listed both ways is refused, like one with two amounts.

**Cost.** None.

**Test.** Two cases of `operator/test_payout_files.py::test_ambiguous_or_altered_file_is_refused`.

**That fix was incomplete.** A second independent, model-run test found that it compared rows by their position, which the files of 0.4.0 and earlier lack. A backup from
`sed -i.bak` thus still withheld a payment. Rows are now also compared by batch and `payment_id`: `test_unpaid_row_of_an_earlier_format_contradicts_its_unedited_copy`.
