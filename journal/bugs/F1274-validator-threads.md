# F1274, F1155: a validator's background threads at its start and end

**F1274.** The speech scenario's smoke test failed under load. After each job, the validator summed the forward passes of its four threads, but the gradient
thread loads its model after the first poll. A quick first gate then raised `AttributeError`. A thread without a model now counts 0.

**F1155.** A validator of a large model on a busy core ignored SIGTERM for 10 minutes. By reading, its exit waited for a whole gradient or metric.
Its threads now end at their next batch. That run was not repeated.

**F1155 returned.** A model-run reading of the tests found that two of them often took 35 to 70 s to stop their validator. `evaluate_parts`, which searches for the examples on which a task raises,
takes the worker's `CancelledError` for such an error. It bisects the sample until half of its examples have failed, and builds a new model for each part. No verdict is affected, because the job is already cancelled.
It now raises `CancelledError` again, and `test_declined_audits.py` takes at most 15 s a case instead of 64.

Test: `tests/validator/test_worker.py`.
