# F1771: a submission on which the task raised stalled the gate for free

**Found by** an independent, model-run test of a turn's life.

**How it showed.** One account lowered `running_var` within the public limit, and `torch.distributions.Normal` raised in every gate. Its turns were voided, and blocked the chain for 100 of 104 s.

**Cause.** The gate treated every exception as the validator's own failure.

**Fix.** If the child raises twice, and the parent then evaluates on the same examples, the turn is refused with `non_finite_loss`. That counts toward a deferral.
Two relatives had the same cause. The audit evaluates minus half of the delta, which no gate has read: an error there now gives a slope of 0. And a gate can miss a few
raising examples: later gates, the self-test, the secret gradient and the audit find them by bisection, and skip them.

**Result.** The reproduction blocked the chain for 0 s, and its account was deferred at the second turn.

**Later jobs.** The published evaluation, steering and an undo still raised on a version that raises on a few examples. After an error, each now runs again on the examples of the evaluation, at most 4,096,
without those on which its versions raise (`validation/raising_examples.py`). That costs nothing without an error. The evaluation and steering have tests, and the undo shares their code.

**Not covered.** By reading, a contributor who has such an example still fails its turn, and a job still fails if only the weights that it trains or interpolates raise. `network revert` removes that version.

**Tests.** `tests/validation/test_harm_bound.py` and `tests/validation/test_raising_audit.py`.
