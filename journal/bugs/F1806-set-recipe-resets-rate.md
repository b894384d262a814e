# F1806: `set-recipe --secret-data` silently reset the steered rate

**Found by** an independent, model-run test of administration.

**Symptom.** `set-recipe batch_size=16` changed the rate of turns from 3.9 to 1.1, and printed only the batch size.

**Cause.** The command sent a new steering record with the default factor of 1.

**Fix.** It measures the limits at the steered rate, and keeps the factor that is current when it ends. A `learning_rate` or another `optimizer` still starts at 1.
Without `--secret-data`, a new steered rate is compared with the one of the latest limits.

**Rejected.** Multiplying `learning_rate` by the factor would move the range of 1/32 to 8 with each change.

**Cost.** None.

**Test.** `test_steered_rate_continues_until_the_operator_sets_one` in `operator/test_trial_turns.py`.
