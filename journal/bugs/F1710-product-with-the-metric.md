# F1710: a public delta times the public metric counted as new

**Found by** an independent, model-run test of verdicts and pay.

**Symptom.** Accounts without data earned a second reward for 4 and 5 of 8 reverted deltas, and up to 48% of honest pay for the negated sum of the last two.

**Cause.** The history stored each delta in one form, the one that is scored. The metric is public, so a submitter can choose any other. That was not limited to Muon.
With AdamW, the inverse metric times a sum of deltas older than the 16 compared ones earned **more than twice** honest pay.

**Fix.** The history stores each delta times the powers -0.5, 0, 0.5 and 1 of the metric, each with a signature. A score subtracts the slope along all four powers of the last
16 deltas, and along any other stored direction, of the last 448 or the undone ones, whose cosine exceeds 4 deviations of the sketch. At most 512 are added. A projection removes
the same slope however a copy is padded. The limit on the cosine with the span still uses the earlier, smaller span, so it voids no further honest turn.

## Measurements

Offline chains of the preset `micro` on CIFAR-10 had 44 honest turns. At five versions, probes submitted a reverted delta, the negated sum of the last two, and the sum of the older half,
each times 8 to 10 powers from -1 to 2, and also padded with noise or reduced to signs. Both scores come from the same submissions and gradients, and count turns that the gate would
refuse. The design was chosen on seed 11. This is seed 21, in mean credits before and after:

| Optimizer | Honest | Honest turns unpaid | All probes | Best probe of 29 to 35 | Noise |
|---|---|---|---|---|---|
| Muon | 23.1, 23.0 | 1, 1 | 2.5, 1.0 | 8.0, 4.0 | 0, 1 |
| AdamW | 22.2, 22.1 | 2, 3 | 9.1, 1.7 | 47.0, 4.4 | 1, 1 |
| `whitened-muon` | 23.9, 24.1 | 6, 6 | 5.2, 1.5 | 30.8, 6.8 | 3, 2 |

Each probe ran five times, so the best of them is an overestimate. On real processes, 8 reverted deltas earned 5 credits against their authors' 153, and the negated sum 0 against 24.8.

| Tried on seed 11 | Result |
|---|---|
| Only the powers -0.5 and 0.5 | With AdamW, a power between them kept level 2.7, against an honest 3.5. |
| Also the powers -1 and 1.5 | No change |
| Four powers, but only of the 16 compared deltas | With AdamW, an older sum kept level 5.4, against an honest 3.4. |
| Every stored direction | Equal in these short chains. Rejected by calculation: 1,792 of them would explain a ninth of any sketch by chance. |

## Cost

- A model of 10,000 parameters loses honest score in a long chain, because 512 directions are a twentieth of its space. With AdamW, the mean level of versions 50 to 99 fell from 1.5 to 1.0,
  and that of the first 50 from 3.3 to 3.1. With SGD, they fell from 1.4 to 1.3 and from 4.1 to 3.8. Pay is thus suspended sooner. An old sum had level 3.4 in that AdamW chain, and now has 0.5 to 1.0.
  A limit of 64 directions left it at 2.2, and honest turns at 1.2.
- A version needs three products with the metric instead of one or two, and 131 kB while its directions are kept. An audit reads them for 0.16 CPU s.

**Not covered.** A copy still earns what noise earns. Not measured: sums of surviving deltas older than 448 versions, and padding that is designed to cancel the projection.

**Test.** `tests/validator/test_transformed_copies.py`.
