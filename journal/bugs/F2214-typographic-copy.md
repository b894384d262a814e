# F2214: a copy of excluded text with no-break spaces was usable

**Found by** generated variants of an excluded file, in direct calls.

**Symptom.** The copy was not recognized once its spaces were U+00A0.

**Cause.** Only ASCII punctuation and spaces were ignored, so each typographic space, quote or dash changed the windows around it.

**Fix.** The windows of exclusions omit those too. The hashes of used text, which releases have stored, are unchanged.

**Limit.** In an excluded file with a code page, these characters still count.

**Cost.** One more pass over each searched item.

**Test.** `test_typographic_character_does_not_count` in `tests/contributor/test_exclusion_rule.py`.
