# F1520: validators evaluated DINOv2-large in float32

**Found by** the first run of the target workload.

**How it showed.** Gates, audits and gradients took 2.2 times as long as in bfloat16. Reference turns always trained on the reference backend.

**Cause.** bfloat16 needs a delta of three times the weights' rounding errors. These had a norm of 1.02, against a delta of 1.6 to 3.0.
The matrices had only 0.13. The rest came from biases, and from layer scales and normalizations, which autocast does not round.

**Fix.** Only matrices count, if any is trained. A built-in pretrained or photo task trains its reference turns on the evaluation's backend.
[validator-scaling.md](../validator-scaling.md) compares the verdicts of both precisions.

**Tests.** `test_large_scales_do_not_exclude_bfloat16` and `test_reference_turns_use_the_evaluation_backend`.
