# F1941: duplicate text is called used, and is not listed

**Found by** an independent, model-run test of the fix of [F1974](F1974-edited-copy-in-the-data.md).

**Symptom.** For 60 conversations that were logged after each of 3 replies, `review` showed 180 items, and a new account had 60 unused examples.

**Cause.** Duplicates are found with the used examples, after the reader has listed what it skips.

**Open.** The error now says that copies count as used. The page and the list are unchanged. Nothing is published that they do not show.

**Test.** An expected failure in `tests/contributor/test_edited_copies.py`.
