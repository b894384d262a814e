# F71: honest turns are refused and charged (partly fixed)

**Found by** a model-run review of the journal and the history.

**How it showed.** On the real-data tasks with seeds 71 to 73, 4 of 864 ordinary turns paid a fee, and 22 of 560 with nearly a single class, 17 of them for `harm`.
On the tests' classifier, 17 of 30 single-class turns pay for `copied_delta`, and 7 of 60 skewed turns on a converged model for `no_benefit`.
b01a6f7 had kept two scenarios from converging; they converge again.

**Cause.** The gate's limits overlap with honest turns.

**Tried.** A `max_cosine` of 0.95 instead of the calibrated 0.77 removed all 17 fees. It was not kept, because three refusals would then admit nearly exact
copies ([F64](F64-limit-on-copies.md)). Making `harm` or `no_benefit` free would also make noise and wrong labels free, and those can still pass on a later attempt.
The [waiver](F281-gate-charges-honest-turns.md) covers only rates of a quarter or more.

**Fix.** Under rules version 3, a finding within a factor of two of its limit is inconclusive, and pays no minimum fee (docs/validation.md). The turn is still refused, and lateness still pays.

**Result,** on all nine tasks with seeds 94 to 96, which were not used for tuning. Charged ordinary turns fell from 5 to 0 of 560, and narrow ones from 13 to 2 of 360. On six chains of the tests' classifier they fell from 7 to 0 of 216. None forfeited.

**Cost.** Cheats near a limit are free too. `sign-flip` scaled by 0.3 paid 2 to 10 a turn, and now 0 to 3. `reused-data` netted -7 to +1 on five tasks, and now 0 to +7.
Such refusals can also [start the waiver](F406-free-refusals-start-waiver.md).

**Still open.** Text in six other languages pays the fee for `harm`, as before. It does more harm than most poison, so making it free would end the fee for all poison.
On one of three offline chains of the tiny classifier, 31 early honest turns paid as noise, with and without the fix. That chain had neither the trial turns of `network init` nor the waiver.

**Tests.** In `tests/validation/test_incentives.py`, `test_single_class_collections_pay_no_fee` and `test_honest_turns_on_a_converged_model_pay_no_fee` fail without the fix.
`test_collection_from_another_distribution_pays_no_fee` is expected to fail. Also `tests/validator/test_uphill_flow.py::test_finding_near_its_limit_costs_no_fee`.

**The loosened test is back.** A converged model must accept 49 of 50 honest turns again, and that is an expected failure: of 100 turns with 8, 24 and 48 steps, it accepts 97, 91 and 85.
Turns of the minimum size are mostly accepted, but 21 of 48 earn nothing (`test_most_turns_of_the_minimum_size_are_paid`). No fix was tried.
With `whitened-muon`, collections of one class earn 0.2 credits a turn, against 13 for mixed ones (`test_most_collections_of_one_class_are_paid`).
