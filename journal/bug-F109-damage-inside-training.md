# F109: damage inside training (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Damage inside real training, and overfitting, are paid.

**Cause.** The stack of a score can cancel the damage.

**Test.** `tests/validation/test_incentives.py::test_damage_inside_training_is_not_paid` is expected to fail.
