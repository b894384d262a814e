# F1938: a saved prompt of two exchanges still made one exclusion exclude all

**Found by** an independent, model-run test of the fix of [F1979](F1979-saved-prompt-excludes-all.md).

**Symptom.** After one exclusion, 5 of 305 conversations were usable.

**Cause.** Continuations were counted at a fixed position, where all were still equal.

**Fix.** They are counted where a conversation leaves the excluded one. That needs only the stored prefixes, so the ids of openings are gone.

**Cost.** None.

**Test.** `test_exclusion_spares_other_uses_of_a_saved_prompt` in `tests/contributor/test_changing_text.py`.
