# F1274, F1155: a validator's background threads at its start and end

**F1274.** The speech scenario's smoke test failed under load. After each job, the validator summed the forward passes of its four threads, but the gradient
thread loads its model after the first poll. A quick first gate then raised `AttributeError`. A thread without a model now counts 0.

**F1155.** A validator of a large model on a busy core ignored SIGTERM for 10 minutes. By reading, its exit waited for a whole gradient or metric.
Its threads now end at their next batch. That run was not repeated.

Test: `tests/validator/test_worker.py`.
