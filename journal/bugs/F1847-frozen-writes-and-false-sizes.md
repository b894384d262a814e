# F1847: an unnoticed write to a frozen tensor, and false example counts in forecasts

**Found by** a model-run reading of the decisions in this journal. Tests confirmed both.

**Frozen write.** A custom task that wrote through `data` to row 200 of a large frozen table trained against another model than validators judge, because a session compared only 256 values.
It now hashes each frozen tensor that is not stored in 16 bits; those refuse writes themselves. That costs one pass over them for each model instance and snapshot, 0.2 s for each GB on one core.
The test is `test_write_outside_the_sample_is_refused_before_genesis` in `tasks/test_frozen_parameters.py`.

**False sizes.** One turn that reported a million examples set the size of everybody's forecast turn, and one that reported 1 counted as the maximum reward.
A forecast now ignores the smallest and the largest tenth of the recent sizes, which also drops rare honest ones. It also ignores sizes over 16 times above or below the median, so any minority of liars changes a predicted reward by a bounded factor.
Liars with more than a tenth of the recent turns still distort it within that range. The median as the size of a turn was rejected, because it would understate the pay of large collections.
No check of the count is possible, because examples are private, and a bound from the turn's steps would not stop a small lie. No pay depends on it.
The test, with an expected failure for that case, is `test_false_example_counts_do_not_change_the_forecast` in `contributor/test_status_outlook.py`.
