# F1809: a delta scaled to a tenth earned most of the pay

**Found by** a model-run reading of the history: the limit in its test had been raised from 30% of full pay to 70%.

**How it shows.** On four chains of the tests' classifier with AdamW, a tenth of an honest delta earned 28 to 72% of the whole delta's pay. Its author teaches the model almost nothing.

**Cause.** The score is a slope in standard errors, which does not depend on the scale. The audit lowers it in proportion once the delta changes the losses less than half as much as a reference turn.
That leaves about a fifth, but any score above 0 earns the minimum of 5 credits, and the mean honest turn of that chain earns 6 to 9.

**What failed.** Two steeper penalties were applied to the same measurements. Cells are mean credits of 32 turns on two new chains: unchanged; with the penalty squared; with no pay below a quarter of the reference's effect.

| Turn | Classifier, AdamW | Classifier, `whitened-muon` | Autoencoder, AdamW |
|---|---|---|---|
| Honest, 768 examples | 7.3; 7.3; 7.3 | 12.9; 12.9; 12.9 | 17.6; 17.6; 17.6 |
| The same, scaled by 0.1 | 3.9; 0; 0 | 2.7; 0.6; 0.4 | 2.2; 0; 0 |
| The same, scaled by 0.25 | 4.9; 3.9; 1.5 | 9.1; 7.3; 8.4 | 6.3; 4.5; 3.8 |
| Honest, 100 examples | **1.9; 0.2; 0** | 4.5; 4.2; 4.5 | **1.8; 0.8; 0.8** |
| Honest, one class | **1.7; 0; 0** | 0.2; 0.2; 0.2 | |

Both pass the test, and both were rejected. With AdamW, an honest turn of the minimum size or of one class has the same effect as the scaled delta, 0.07 to 0.09 of the reference's, and would earn nothing.
The cheater would only scale by 0.25.

**Fix.** Under rules 5, an audit reports the delta's effect as `size_percent`. The ledger multiplies the reward, its minimum too, by that size over two thirds of the recent median, up to 1, and rounds up.
The divisor is at least 12, so that a majority of negligible deltas cannot get full pay.

**Result.** On three new chains, a tenth earns 0.15, 0.15 and 0.24 of the whole delta's pay, against 0.58, 0.55 and 0.71. On the four chains of the test, which tuned the rule, it earns 0.13 to 0.29.
A size that was capped at half of the reference turn left 0.67 on one of them, because its honest turns have 2 to 4 times the reference's effect. Half of the median as the divisor left 0.37.

**Still open.** A second, model-run reading measured 53 chains with 32 turns each: the mean is 0.19, and two exceed the limit of 0.3, at 0.315 and 0.324. With 128 turns, two of the test's own chains
give 0.298 and 0.293, so they passed by chance. The test now limits the mean of its four chains, which is 0.21. The limit for each chain is an expected failure, whose first chain gave 0.315 with AVX-512, AVX2 and scalar kernels.

**Cost.** Among turns of 768 examples, an honest AdamW turn of 100 earns 0.4 to 0.6 credits on average, against 1.3 to 1.9. A paid level still gives at least 1, unless the size is below 1.6.
Accounts with half of the recent turns can move the median, as they can move the levels ([F291](F291-majority-of-accounts.md)). The size is public, and reveals the deviation of the losses on 64 secret examples within a factor of 1.4.

**Tests.** `tests/validation/test_scoring.py::test_delta_scaled_to_a_tenth_earns_less_than_30_percent` and `tests/ledger/test_turn_size.py`.
