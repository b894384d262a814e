# F1745: `"weight": 0` was ignored beside `completion` or `output`

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom and cause.** Only a message's weight was read, so an exempt record was trained. The comparison with two spellings also missed `0.00`.

**Fix.** A record of any format whose weight is zero is skipped and listed.

**Cost.** None. **Test.** `tasks/test_record_weights.py`.
