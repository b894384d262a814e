# F2174: an excluded conversation was trained on through an export of several

**Found by** an independent, model-run test of the fix of F2150.

**Symptom.** A Markdown file had an excluded conversation of 650 letters among five others, and a turn trained on it. Without the labels of the roles,
the file was skipped.

**Cause.** A whole item is recognized by the distance between its first and its last window, which each label changes.

**Fix.** Its longest reply counts as a whole item too. Prompts do not, because many conversations share one.

**Limit.** A short conversation whose replies all have under 60 letters still escapes, as other short quotations do (F1937).

**Cost.** An exclusion also skips every item that has that very reply.

**Test.** `contributor/test_excluded_text_records.py::test_exclusion_covers_a_conversation_in_an_export_of_several`
