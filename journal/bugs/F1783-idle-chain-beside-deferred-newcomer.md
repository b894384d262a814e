# F1783: the chain idled while a deferred newcomer was ready

**Found by** an independent, model-run check of the clients' record.

**Symptom.** One sponsored account was deferred and had the head. Another was called, and still downloaded. Nobody got a turn in 45 s.

**Cause.** The draw fell back to the deferred accounts, and then removed the sponsored ones, because the sponsored queue was not empty. Its only
account was already called.

**Fix.** In that fallback, only an uncalled account of the sponsored queue displaces them.

**Cost.** None.

**Test.** `test_deferred_newcomer_is_called_while_another_still_downloads` in `tests/scheduling/test_sponsored_calls.py`.
