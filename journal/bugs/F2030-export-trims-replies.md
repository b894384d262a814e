# F2030: an exported chat template removed the indentation of earlier replies

**Found by** an independent, model-run reading of the fix of [F1844](F1844-misread-data.md), which caused it.

**How it showed.** Training keeps a reply's first indentation, but the export's prompt for the next exchange did not, so its tokens differed from the trained ones.

**Cause.** The wrapper of the template trimmed every message.

**Fix.** It applies the reader's rule to replies. That has no cost.

**Test.** `test_exported_prompt_has_the_trained_indentation_of_earlier_replies` in `tests/tasks/test_export_agreement.py`.

**That fix kept too much.** A second independent, model-run test found that the template also kept an indentation of U+3000, which the reader removes. It now keeps only spaces and tabs, and the test has those cases.
