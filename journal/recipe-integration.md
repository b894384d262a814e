# Plan: moving the new recipe and gate into the product

The evidence is in [preconditioned-recipe.md](preconditioned-recipe.md), [rate-steering.md](rate-steering.md) and [bounded-gate.md](bounded-gate.md).
None of these steps is done. Modules without a directory are in `benchmarks/recipe_chain/library`.

1. **Better defaults, without a ledger change.** For a pretrained classifier, make version 0 a fitted head (`Experiment._fit_head`), and use Muon with batches
   of 128 and 3 epochs. That gained about 4 points on both photo datasets, but Muon and more epochs reveal more of each example.
2. **The recipe.** Move `covariance.py`, `metric.py`, `optimizer.py` and `logits.py` to `tasks/`.
   - `RecipeSettings` gains `optimizer = "preconditioned"`, `metric` (rank 128, input strength 30, output strength 3) and `label_prior_count` (4).
     `start_recipe_session` takes over `PreconditionedRunner.start_session`, the equal batches of `train_turn`, and `compute_rate_factor`. `rebase_alpha` is `1 - 1 / depth`.
   - A validator command records `metric_hash` and its `version`, at versions 0, 4, 16 and 64. A turn's terms name one metric.
   - Write the blob format, which is missing: each factor's vectors, values and tail, and each layer's scale. Measure float16, and what the blob reveals of `training_data`.
   - Freeze all parameters outside the metric. Keep AdamW for negative losses, float buffers, convolutions and matrices that start at zero, such as LoRA's.
   - Rewrite `label_shift._LogitOffsetMode` on `transform_logits`. Existing networks still need `muon.py`, `input_whitening.py` and `distillation.py`.
3. **Steering.** Move `rate_steering.py` and `Relay.steer_rate` to `validation/`. A validator command records `version` and `learning_rate_micros` every 8 versions.
   The ledger refuses a change beyond a factor of 2, or outside bounds that the operator sets. The trial turns replace `_search_learning_rate` for this recipe.
4. **The gate.** Move `gate.py`, `public_checks.py`, `secret_gradient.py` and `copy_history.py` to `validation/`. `NewGateChain` shows the order of the calls.
   - The steering command also carries `PublicLimits`, and a turn keeps those of its assignment. Verdicts carry only a reason code.
     The client leaves 3% of the cap unused, because float32 norms differ between machines.
   - `CopyHistory` needs 128 KB per version, and must survive a restart and keep undone deltas (F262).
   - **First close the gap on poison.** Try today's slope at the true parent on 128 examples, a gradient every 4 versions, and 4,096 secret examples,
     against `sign-flip@0.8` and `sampled-labels`. `relabelled-class` needs something new, such as a limit on each class's loss over many versions.
   - Until then, today's gate runs the new recipe, with 5 to 6% of honest turns refused. Its limits do not follow a steered rate.
5. **Delete,** once the gate has a metric for every task: in `validation/`, `calibrator.py`, `limits.py`, `widening.py`, `reference_turns.py`, `harm.py`, `score.py`, `copies.py`,
   `undone.py`, `self_check.py` and most of `calibration.py`, `gate.py` and `weight_checks.py`; `operator/trial_turns.py` and `revert_limits.py`; and `network recalibrate`.
   That is about 1,800 lines, for 770 new ones. AdamW tasks would need a diagonal metric, which is unmeasured, and challenges a new limit on harm.
   Without those, both gates remain and the source grows.
