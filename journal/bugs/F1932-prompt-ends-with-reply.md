# F1932: a `prompt` whose last choice was the reply was dropped

**Found by** an independent, model-run test of the fix of [F1844](F1844-misread-data.md), which caused it. No release had it.

**Symptom.** 100 of 200 multiple-choice records lost their context and choices, without a message.

**Cause.** A `prompt` that ends with the reply counted as a formatted copy of the whole record.

**Fix.** It counts as one only if nothing but the other fields and a template's markers, such as `### Response:`, stands between the question and the
reply.

**Cost.** A copy in an unknown template stays the prompt, and so shows its reply, as in 0.4.0.

**Test.** `test_prompt_whose_last_choice_is_the_reply_is_kept` in `tests/tasks/test_record_fields.py`.
