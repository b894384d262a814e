# F1941: duplicate text is called used, and is not listed

**Found by** an independent, model-run test of the fix of [F1974](F1974-edited-copy-in-the-data.md).

**Symptom.** For 60 conversations that were logged after each of 3 replies, `review` showed 180 items, and a new account had 60 unused examples.

**Cause.** Duplicates are found with the used examples, after the reader has listed what it skips.

**Fix.** The page and the list of `check` and `contribute` run the turn's search for duplicates, and leave out and list what it finds. `next-byte` lists each file with a repeated passage of 64 bytes.

**Cost.** One more search at each start, and at each reload of the page.

**Tests.** The last two of `tests/contributor/test_edited_copies.py`.
