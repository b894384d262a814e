# F2178: an exclusion omitted a conversation's unanswered last prompt

**Found by** an independent, model-run test of the fixes of exclusions, at 0d81e606.

**Symptom.** The last message of an excluded conversation was a pasted letter without a reply. A turn trained on that letter in another file.

**Cause.** The reader drops the messages after the last trained reply, and stored the windows only of the others.

**Fix.** Every other string of the record, except its system prompt, counts as an excluded item too.

**Cost.** An item that quotes a long field of the record's metadata is skipped.

**Test.** The case `last prompt` of `contributor/test_exclusion_rule.py::test_exclusion_of_an_unusable_item_covers_its_usable_copy`
