# F32: `network init` created a network that refused every honest turn

**Found by** an independent, model-run test of the record of clients' requests (the reproduction
`new_network_refuses_every_turn`).

**Symptom.** `init` succeeded without a warning. The gate then refused 36 of 36 turns, and the chain stayed at version 0.

**Cause.** The limits came from a warm-up whose weights were discarded. No child of the published version 0 met the gate, and
the warm-up's rehearsal omitted the self-check and the midpoint test. Contributors also run more steps than a given
`step_count`. With the reproduction's model, 8 of 8 trial turns on version 0 failed as `nonlinear_delta` or `harm`.

**Fix.** `operator/trial_turns.py` relays 8 to 16 turns from the final weights through `OfflineChain`, with the decoded
calibration and the steps that fit in a turn. Turns have full length until one passes. The fifth failure refuses the
network, with the reason codes. The reproduction's 4 networks were refused, and the control's 4 advanced.
[F281](F281-gate-charges-honest-turns.md) covers what the trial misses.

**Tried and rejected.**

- Trial turns on up to all of `training_data` refused a photo network with 1,200 examples (3 of 8), probably because
  consecutive turns overfitted the same photos. A turn has at most a quarter of the examples, so a small dataset tests only short turns.
- A single round that fails at 3 of 8. That photo network, without the skew correction, had 2 of 8 with each of four seeds.
- Deriving the limits on version 0 (not measured). Version 0 has already fitted `training_data`, so turns on it would
  understate the benefit that sets the unit of pay. Limits that are widened until version 0's children pass would also admit
  their harm.

**Cost.** 8 to 16 more turns in `init`, usually about 5 full turns of time. Some specifications that initialized are refused.

**Test.** `tests/operator/test_trial_turns.py::test_version_0_whose_children_fail_the_gate_is_refused`.
