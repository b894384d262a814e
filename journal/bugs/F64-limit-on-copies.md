# F64: refusals raised the limit on copies (partly fixed)

**Found by** an independent, model-run test of the gate and pay, whose control failed too.

**How it showed.** That test had mixed two effects, and both are real.

1. Its plain reuse lies on both sides of the ordinary limit. Offline, with disjoint examples, honest cosines were 0.12 to 0.16, reuse had 0.28 to
   0.46, and the limit was about 0.40. Seven of 12 turns were paid.
2. On real processes of 6b06b76, three refused copies got all of 12 deltas with a cosine of 0.48 accepted. They earned 244.

**Cause.** The third refusal fills half of the history of cosines, and accepted reuse keeps it filled. An account with half of the submissions could also lower the limit.

**Fix.** The audit has a limit of its own, and scores 0 above it. That limit ignores bursts, and uses 32 submissions of the last 128 versions, with a quota per account.
No cosine counts as less than the lowest third of all submissions in that window: with the quota alone, 16 accounts with one turn each got honest turns unpaid.
Each is compared with at most 159 ancestors, which every validator has. The gate uses the higher of both limits, so no turn pays a fee that it did not pay before.
The 12 deltas earn 0, and without the three copies all are refused.

**Rejected by reasoning.** Removing the gate's relief: it cut honest refusals after poison from 84 of 2,000 to 21 of 2,276 ([reused-data.md](../reused-data.md)).
Requiring three accounts: a cheater has them, and a network with one contributor does not. Requiring earlier harm: a cheater can supply it.

**Cost.** During a burst, honest turns above the audit's limit are accepted without pay, until they are half of its sample. That loss was not measured.
Each audit repeats the test for copies, and a validator's first gate computes 160 cosines instead of 32.

**Second fix.** Honest turns partly revert their ancestors, and those negative cosines set the limit. On the tiny classifier their absolute median is 0.11, but the signed one 0.03, where reuse has 0.25 or more.
Under rules version 3, the gate has a second limit, on the signed cosine with deltas before the last four. Such a refusal is free, and a burst does not raise that limit. In a replay it refused 3 of about 1,800 honest turns.
[F405](F405-narrow-collection-taken-for-reuse.md) added its lower bound. In three runs each on real processes, `three_refusals_disable_copy_limit` then had 1, 0 and 0 of 12 reuses accepted, and its control none.

**Still open.** Where the model hardly memorizes, the cosines of reuse are those of honest turns. It earns 29 to 39 a turn on `many-classes`, `masked-photos` and `recurrent` (docs/strategies.md), where this fix changed 38, 29 and 44 to 39, 29 and 33.
`tests/validation/test_incentives.py::test_plain_reuse_of_examples_earns_nothing` is expected to fail. A factor of 1.7 instead of 2.5 found only 3 of its 12 reuses, and 23 honest turns instead of 3.
Partial correlations did not separate them either. Sixteen refusals still raise the gate's limit, though not the audit's.

**Tests.** In `tests/validator/test_following.py`, `test_refusals_of_one_account_do_not_get_reused_examples_paid`, `test_four_accounts_with_most_turns_do_not_get_reused_examples_paid` and
`test_account_with_most_turns_does_not_lower_the_limit` fail without the fix. `test_refusals_of_one_account_do_not_admit_reused_examples` and
`test_reuse_below_the_limit_on_absolute_cosines_is_refused_without_a_fee` fail without the second.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_following.py`, `test_refusals_of_one_account_do_not_get_reused_examples_paid`,
`test_four_accounts_with_most_turns_do_not_get_reused_examples_paid`, `test_account_with_most_turns_does_not_lower_the_limit`,
`test_refusals_of_one_account_do_not_admit_reused_examples`. Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_reuse_below_the_limit_on_absolute_cosines_is_refused_without_a_fee`.
