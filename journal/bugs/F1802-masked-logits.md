# F1802: with logits masked by -inf, no turn was paid

**Found by** an independent, model-run test of turns.

**Symptom.** The held-out loss fell from 1.36 to 0.57, and all 16 scores were 0.

**Cause.** The calibration dropped each row with a non-finite logit. With no row left it returned NaN, and the secret gradient counts NaN as 0.

**Fix.** A logit more than 1,000 below its row's largest is a mask, and stays out of the fit. A fit that is not finite, or whose temperature is not positive, leaves the loss uncalibrated:
a negative one would have reversed the gradient. `init` refuses a task whose secret gradient is 0. The same 16 turns now earn 219 credits, against 223 with a mask of -10,000 before.

**Rejected.** Treating a zero gradient as a validator's failure would stop an existing chain.

**Cost.** None. Turns that were already scored 0 stay so.

**Test.** `test_masked_logits_have_the_gradient_of_omitted_ones` in `validation/test_unusual_gradients.py`.
