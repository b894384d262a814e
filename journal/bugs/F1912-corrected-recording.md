# F1912: an excluded recording was trained on after a move and a corrected transcript

**Found by** an independent, model-run test of the clients (promise K8).

**How it showed.** A user excluded 104 recordings, renamed their directory, and added a period to each transcript. An accepted turn trained on them.

**Cause.** An exclusion had only the path, and one hash of the tokens and samples together.

**Fix.** Since the fix of F1733, it also has a [hash of the samples alone](../data-selection.md). The case passed without a further change.

**Cost.** None.

**Test.** `test_excluded_recording_survives_a_move_and_a_correction` in `tests/contributor/test_edited_copies.py`.
