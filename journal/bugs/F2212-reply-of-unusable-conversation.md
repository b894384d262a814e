# F2212: the reply of an excluded conversation with tools was trained on in an export

**Found by** an independent, model-run test of the clients.

**Symptom.** A Markdown export of 17 exchanges quoted the whole reply, of about 300 letters, and was used.

**Cause.** Only a usable conversation stored its longest reply as a whole item.

**Fix.** An unusable record does too, in any schema.

**Cost.** None.

**Test.** `test_unusable_conversation_covers_a_quotation_of_its_reply` in `tests/contributor/test_exclusion_contents.py`.
