# F1213: the steered rate wanders once the loss is low (open)

**Found by** a chain of 2,000 turns ([rate-steering.md](../rate-steering.md#open)).

**Cause.** That entry guessed sampling noise, which is now measured. For the *same* nine versions of the tests' classifier, 32 samples of 256 secret examples gave multipliers
from 0.70 to 1.88. At a loss of 0.077 all 32 agreed, and from 0.046 down the range spanned a factor of 1.4 to 4. A few examples then carry most of the loss.
With a fifth of random labels, which keep the loss high, the range was a factor of 1.1 to 1.5.

**Tried.** No fix. Requiring a difference of two standard errors is still untested.

**Test.** `tests/validation/test_honest_turns.py::test_direction_of_steering_does_not_depend_on_the_sample`, an expected failure.
