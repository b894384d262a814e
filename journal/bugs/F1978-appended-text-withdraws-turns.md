# F1978: appending to a text file withdrew `chat` turns

**Found by** an independent, model-run test of the fix of F1735, which had introduced it.

**How it showed.** A program appended a line each second to a transcript. Three of three turns were withdrawn with "You have excluded, changed or removed one of its examples".

**Cause.** A file's last, short example gets another id when the file grows, and the check before an upload required every id. A continued conversation had the same effect.

**Fix.** An example is also allowed if it begins an allowed one, with the same targets.

A result that was saved before a restart has only ids. If those of a `chat` turn fail the check, the turn trains again on the current selection, as it does after a new version.
Hashing every prefix of every example instead would delay the reaction to an exclusion.

**Cost.** One pass over the examples, only if an id is missing.

**Tests.** `test_upload_allows_only_appended_text` and `test_saved_result_of_a_growing_file_is_trained_again` in `tests/contributor/test_changing_text.py`.
