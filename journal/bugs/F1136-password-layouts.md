# F1136: a labelled password was trained on in some layouts

**Found by** an independent, model-run test with resaved and retyped files.

**Symptom.** A password of letters was missed with CR line endings, in quotes, or after a space before the colon, as French requires.
So was a Markdown table with a short delimiter row, or with the passwords in its last column and no outer pipes.

**Cause.** The dataset converts line endings, but the scanner read the original ones. The pattern also knew only one spelling of each layout.

**Fix.** The scanner converts them too, and the pattern has those spellings. `benchmarks/secret_scanners.py` finds and skips as many as before.

**Still missed.** A passphrase with spaces, a label without `:` or `=`, a password of letters after `=` or before a period, and CSV in a text file.

**Test.** `tests/tasks/test_text_secrets.py::test_password_is_found_in_any_layout`. 13 of its 15 cases failed before.
