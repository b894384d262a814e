# F1213: the steered rate wandered once the loss was low

**Found by** a chain of 2,000 turns ([rate-steering.md](../rate-steering.md#open)).

**Cause.** That entry guessed sampling noise, which is now measured. For the *same* nine versions of the tests' classifier, 32 samples of 256 secret examples gave multipliers
from 0.70 to 1.88. At a loss of 0.077 all 32 agreed, and from 0.046 down the range spanned a factor of 1.4 to 4. A few examples then carry most of the loss.
With a fifth of random labels, which keep the loss high, the range was a factor of 1.1 to 1.5.

**Fix.** Steering reads 512 examples instead of 256, and changes the rate only if 95% of 200 bootstrap samples agree on the direction.

**Result.** On a pretrained ViT-Tiny with `whitened-muon`, versions 8 to 96 had rates of 1.6 to 2.3 instead of 1.3 to 2.9, and the export reached 72.6% instead of 72.3% (one seed).
In ten chains of 200 versions, the rate stayed between 0.5 and 3.3 ([F1761](F1761-steered-rate-stops-chain.md#ten-chains)). Speech and a chain of 2,000 turns were not run again.

**Tried.** Shrinking the multiplier by the square of the agreement still failed the test. A confidence of 97.5% on 256 examples passed it, but the export of the tests' solved classifier ended at a loss of 0.008 instead of 0.007 in two chains.

**Cost.** 768 more forward passes for every 8 versions. A rate that is slightly too low rises later, or never.

**Test.** `tests/validation/test_honest_turns.py::test_direction_of_steering_does_not_depend_on_the_sample`.
