# F71: honest turns are refused and charged (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** On the real-data tasks with seeds 71 to 73, 4 of 864 ordinary turns paid a fee, and 22 of 560 with nearly a single class, 17 of them for `harm`.
On the tests' classifier, 17 of 30 single-class turns pay for `copied_delta`, and 7 of 60 skewed turns on a converged model for `no_benefit`.
b01a6f7 had kept two scenarios from converging; they converge again.

**Cause.** The gate's limits overlap with honest turns.

**Tried.** A `max_cosine` of 0.95 instead of the calibrated 0.77 removed all 17 fees. It was not kept, because three refusals would then admit nearly exact
copies ([F64](bug-F64-limit-on-copies.md)). Making `harm` or `no_benefit` free would also make noise and wrong labels free, and those can still pass on a later attempt.
The [waiver](bug-F281-gate-charges-honest-turns.md) covers only rates of a quarter or more.

**Next to try.** A [free refusal](bug-F68-poison-in-lineage.md) for any finding within a factor of two of its limit, once the gate also stops wrong labels.

**Tests.** In `tests/validation/test_incentives.py`, `test_single_class_collections_pay_no_fee` and `test_honest_turns_on_a_converged_model_pay_no_fee` are expected to fail.
