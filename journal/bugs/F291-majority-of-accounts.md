# F291: most of the active accounts set the scale of pay (open)

**Found by** a model-run developer, while fixing F63 and F64.

**How it showed.** In tests only. An account with 256 consecutive versions earns 50 for a tenth of the honest score. With only one other
account, a cheater fills half of the audit's sample of cosines, and its reuse is then paid.
By the arithmetic of the quota, 8 accounts with most turns can move that limit in any network, and 13 can lower the scale of pay.

**Cause.** Both scales must follow honest turns as the model converges. A quota per account cannot decide between two accounts, and has no honest turn once all have left its window.

**Tried.** The quota, and a calibrated bound that stops only deltas below 1% of the calibrated curvature. A higher bound would cut the pay of slow devices.
A cap on each reward in proportion to that curvature was replayed on recorded chains of 8 tasks, with seeds 81 and 82. Curvature does not track effort. Relative to the calibrated one,
honest turns that earn 3 to 6 credits have a median of 0.9 to 30, so the cap would not bind a weak turn. Those that earn over 10 have minima of 0.01, 0.05 and 0.44 on three tasks, so it would cut honest pay.

**Why the ledger cannot fix it alone.** It sees only accounts and scores. When 32 contributors leave and one continues while the model converges, the scores can equal those of the test, and the scale must follow them:
honest scores fall by a factor of 50 in 100 versions. A rule that waits for more accounts would hold that contributor at the minimum, and a cheater would add accounts.
The bug as a whole is not shown to be unfixable.

**The validator's half.** A prototype left refused and unpaid turns out of the audit's sample. On a random walk, one of two accounts then got 0 of 64 reuses paid instead of 48.
But when the cosines of all honest turns rose, as they do after poison, 1 of 64 was paid instead of 35. Both cases are the same sequence of cosines, and accounts are free, so it was not kept.
Negligible versions also [displace the history](F403-displaced-history.md).

**Tests.** `tests/ledger/test_pay_history.py::test_sole_account_of_256_versions_does_not_lower_the_scale` and
`tests/validator/test_following.py::test_refusals_of_one_account_do_not_get_reused_examples_paid[False]` are expected to fail.

**Tried: a reference turn.** A prototype trained on the 512 secret examples that the gate never reads, at every fourth version, and scored that turn on the others. On three chains of 192 turns of the tests' classifier,
the upper quartile of 8 reference scores was 0.09 to 10 times that of the same 32 honest turns, with a median of 2.8. A floor that never cuts honest pay is therefore a tenth of the reference.
It would have fully stopped the test's tenfold attack in 1 of 18 windows, and typically allow a fourfold one. It was not kept, because that gain needs a new verdict in the ledger and a quarter of all training on validators.

**The loosened test is back.** Among 32 honest accounts, three that take the last 32 turns with five times the score cut an honest reward from 22 credits to 17.
Under rules 5, the highest eighth of the levels no longer raises the scale above level 10, so that reward stays 22 (`test_accounts_with_the_latest_turns_do_not_raise_the_scale`).
By the quota's arithmetic, five such accounts still cut it. The deleted test with many accounts is back, and passes.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_refusals_of_one_account_do_not_get_reused_examples_paid`.
