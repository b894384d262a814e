# F1804: after a higher deposit, the link stranded every newcomer

**Found by** three independent, model-run tests.

**Symptom.** After `set deposit=800`, each newcomer used up a sponsored deposit, got 400 credits, and could not queue.

**Cause.** The public voucher has the amount of the time of `network link`.

**Fix.** `set` signs a new one for the remaining count whenever the amount differs from the deposit, also if it changes nothing else, so that a
repetition completes an interrupted command. That works under rules 4 too.

**What remains.** Accounts that were sponsored before a raise, or in the moment between the two requests, need a voucher for the difference, like any
account with too few credits.

**Cost.** One more entry.

**Test.** `test_link_gives_one_deposit_after_it_is_changed` in `tests/end_to_end/test_join_link.py`.
