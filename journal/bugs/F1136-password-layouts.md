# F1136: a labelled password was trained on in some layouts

**Found by** an independent, model-run test with resaved and retyped files.

**Symptom.** A password of letters was missed with CR line endings, in quotes, or after a space before the colon, as French requires.
So was a Markdown table with a short delimiter row, or with the passwords in its last column and no outer pipes.

**Cause.** The dataset converts line endings, but the scanner read the original ones. The pattern also knew only one spelling of each layout.

**Fix.** The scanner converts them too, and the pattern has those spellings. `benchmarks/secret_scanners.py` finds and skips as many as before.

`TextFormat.PROSE` added the layouts that this missed: a passphrase with spaces, a label without `:` or `=`, letters after `=` or before a period, a table in CSV, netrc files and URLs in prose.
One word after "is" counts unless it looks like an adjective or a participle. [F1739](F1739-token-before-punctuation.md) has the cost.

**Still missed.** A password of letters without `:`, `=` or "is", and one that ends like an adjective and is followed by a period.

**Test.** `tests/tasks/test_text_secrets.py::test_password_is_found_in_any_layout`. 13 of its 15 cases failed before. `test_private_text_in_prose.py::test_labelled_password_is_found` has the later layouts.
