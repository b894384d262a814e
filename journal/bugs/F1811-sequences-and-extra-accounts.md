# F1811: four gains from several turns or accounts (open)

**Found by** a model-run reading of the known issues, which listed all four without a number or a test. Each now has an expected failure. **No fix was tried.**

| Cheat | Measured | Cause | Obstacle to a fix |
|---|---|---|---|
| Twelve turns in a row pass any delta within twice the [bound on harm](F1701-norm-widens-harm-limit.md) | A rollback of 0.3 of the last turn is refused 11 times, and then accepted | After 11 refusals on one version the gate tests only that bound, so that it cannot stop a chain | Counting only distinct accounts does not help, because accounts are free |
| Parts of a collection earn more than the whole | Four collections of 1,536 examples earned 70 credits in 4 turns, and 225 in 24. With AdamW, quarters of 3,072 earned 191 against 108. | A slope in standard errors grows at most with the square root of the examples, the scale aims at an equal mean for each turn, and the minimum is 5 credits | The number of examples is not verifiable. The parts also train with more versions, so some of the gain is earned. |
| An account that alternates accepted turns with stalls is never deferred | 16 stalls, no deferral | The count of failures ends at the last accepted turn | A new account has no failures either. A count that survives acceptance would defer honest members, of whom [up to a third](F1580-refusals-at-the-cap.md) are refused, and a staller can submit a refused delta instead. |
| A stranger can use up a link's sponsored deposits | Five idle keys exhaust a link of five, also after 30 days | The link limits only the count and the hourly rate, and an unused deposit never returns | An expiry would only make the stranger repeat it. The deposits cannot be withdrawn. |

**Tests.**

- `tests/validation/test_incentives.py`: `test_twelve_turns_in_a_row_pass_no_rollback` and `test_parts_of_a_collection_earn_no_more_than_the_whole`
- `tests/ledger/test_abandonment.py::test_account_that_stalls_every_second_turn_is_deferred`
- `tests/ledger/test_sponsorship.py::test_accounts_that_never_take_a_turn_do_not_use_up_the_link`
