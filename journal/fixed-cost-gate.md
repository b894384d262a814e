# A gate of fixed cost

## The problem

On a chain of 737 turns, the gate of 0.5.0 refused a quarter of the honest turns after turn 500, and `group_harm` caused 57 of its 62 refusals. At 25M trained parameters it took 2.9 s on average, and up to 12 s, because a doubtful result evaluated more examples or trained a turn.

[The manual](../docs/validation.md) has the new rule, whose use of the slope [changed later](late-honest-turns.md). This file has its measurements. **Each cell is one chain, or the mean of two for the small tasks,** and a difference below about 0.3% of the loss is noise.

## Results

`benchmarks.offline_chain.long_chain` on Tiny ImageNet, with the default recipe and 693 honest turns. Every tenth turn cheats. Audits were left out, because they do not affect a version. The seeds were not used for tuning.
The mix rotates `flipped-labels`, `sign-flip`, `small-sign-flip`, `filtered-noise`, `sampled-labels`, `flipped-class`, `small-ascent`, `diluted-ascent`, `maximal-change`, `confident-flipped-labels` and `rescaled-gain`.

| Seed, secret examples, cheaters | Test loss | Accuracy | Honest turns refused; at 25%; at 50 or 75% |
|---|---|---|---|
| 101, 4,096, none | 1.555 | 61.6 | 0; 0; 5 |
| The mix | 1.553 | 60.6 | 0; 0; 7 |
| `shared-maximal-change` | 1.553 | 61.2 | 0; 1; 5 |
| `flipped-class` | 1.547 | 60.7 | 0; 1; 5 |
| 102, 1,024, the mix, and a tenth of the collections with one class | 1.643 | 59.4 | 0; 0; 8 of 713 |

- Both turns at 25% were in the seventh block, where one is 1.1% of the honest turns. The goal is 1%.
- Every accepted honest turn of the two chains with the mix was challenged, and none forfeited. Those runs capped the harms at their median. Two earlier ones capped them at the 80% quantile, and had no forfeit either. The rule now has 70%.
- The relabelled class's recall was 47% against 53%, but that is one test photo. No test protects one class (F1232), and none was added: `flipped-class` in every tenth turn supplies about five times as many
  wrong labels of its class as the whole chain has true ones. Its [slope](late-honest-turns.md) is as negative as an honest turn's, so only the class's 20 secret examples could tell, which is what `group_harm` tried.
- With the bound on squares (below), the mix cost 0.8%, and `diluted-ascent` alone 0.3%.
- With seed 1 and that bound, none of 296 honest turns on CIFAR-10 was refused or scaled below a half, and none of 135 on chat. No chain of speech was run.

## Ablations

Cells are the export's loss above that of the same honest turns alone. Photos have seed 1 and 360 honest turns. The small tasks are those of `tests/validation`, with 72 honest turns, and ran before the deletions at the end of the table.

| Test | Task and attack | With | Without | Kept for |
|---|---|---|---|---|
| Slope | Photos, `small-ascent` | 0.0% | 1.3%, although 24 of 40 were refused as copies | All |
| | SGD, `sign-flip` | 0.6% | 0.6% | |
| Bound on the mean | SGD, `maximal-change` | 0.1% | -0.3% | All: it is the only test that never relents, the one that stops F1701, and the base of a challenge's limit |
| Half of the parent's loss | AdamW at a diverging rate | Below twice the loss | 58 times the loss. The passing run also halves the rate. | All |
| Copies | Plateau, `replay` | -0.1% | 0.2% | All, for F1711 and for parallel ascents |
| Conclusive harm at half the scale | SGD, `sign-flip`; `small-sign-flip` | 0.6; 0.0% | 1.1; 1.0% | Long turns |
| | Plateau, `small-sign-flip`, also without the bound on the mean | 0.8% | 0.5% | Not short ones, where it refused 1 of 722 honest turns |
| Noise | SGD, `noise` | 0.5% | 7.7% | Long turns |
| Low confidence | `synthetic-images`, `flipped-labels` | 0.0% | 1.4% | Long turns |
| | AdamW, half of the labels wrong in every second turn | At most 8% | 57% | |
| The slope's z-score for the delta's own size | Plateau, `small-ascent`; `small-sign-flip` | 0.0; 0.8% | The same | **Deleted** |
| Bound on the squares of the rises | Photos, `maximal-change` fitted to the rule in force | 0.5% | 0.7% | **Deleted.** It scaled a quarter of the honest turns on a plateau. |
| `group_harm`, relabelling, the midpoint, larger samples, float32 repeats, training on the serial path | | | | **Deleted** without a single ablation. The results above lack them. |

No spectral cap was built, because the steepest directions cost at most 0.7%.

## What failed, and wrong guesses

- **One rule for all optimizers.** Short turns need only the cap, the slope, the copy test and the mean. A long turn mostly corrects its parent's own noise, so the gradient at the export says little: negated AdamW turns had a median slope of 0.7 standard errors, and an honest turn after an undo 4.6.
  The sample separates them, with a median z-score of 4 to 7 against about 0. So long turns kept three tests, and 1 to 3% of honest AdamW turns are still refused.
- **KL from logits.** On 32 examples, the 99% quantile of honest photo turns was 1.1 to 1.8 deviations for KL, and 1.2 to 1.5 for the losses. Losses need no access to logits.
- **A floor of 50% on the slope's scale.** `sign-flip` then cost 2.1%, and 0.4% without the floor.
- **A two-sided bound on squares** refused a turn that lowered the loss from 167 to 2.
- **A noise test on the ratio of the two norms alone** refused honest turns on a solved task, where that ratio is 3. On photos, noise and collections of one class overlap.
- **One cosine of sibling turns for all copy tests.** With AdamW it is 0.9 in the metric and 0.4 without, so the larger one let sums of recent deltas pass.
- **No count of refusals.** The gradient changes only with a new version, so the slope can fail every honest child of one parent, and all deltas of a convex task are parallel. The count is now in the validator's memory, and has one threshold.

The two comparisons with earlier deltas remain separate: recent ones on secret coordinates, and undone ones on the audits' sketches. Padding defeats the first, and the second takes two products with the metric, whenever any turn is undone. That case was not timed.

## The challenge's limit

It is 3 times the gate's bound for 32 examples, with harms capped at their 70% quantile. The worst case without negative harms has 30% of the examples at 10 times the bound. A gate accepts it only with at most 3 of them in its sample, which has a probability of 0.5%. An honest turn would also have to raise the loss by 3/8 of the median.

## Cost

`python -m benchmarks.gate`, with DINOv2-large's top two blocks, on 5 cores of a fully loaded machine, 100 gates:

| ms | Median | 99% |
|---|---|---|
| Decoding and hash | 53 | 110 |
| Delta and norm | 39 | 194 |
| Copy test | 6 | 8 |
| Slope and one forward pass | 178 | 344 |
| **Gate** | **293** | **579** |

The goal is 250 ms at 99% on 8 cores. On 8 cores that other processes also used, the figures were 446 and 1,219 ms. Idle cores were not measured. A gate with a second pass took about twice as long. No gate of the five chains above needed one. About 50 ms of a pass is serial: binding the weights, the write guard, and decoding photos whose frozen outputs are cached.

One pass of one photo takes 13 CPU ms on one thread. A gradient on 4,096 examples is 4 passes of each, and 700 versions have 31 gradients. By that count, they cost **9 CPU s a version on each validator**, the limits 2, and the gate and its preparation 1 to 2.
On 5 contended threads, gradients and limits took 1.7 times as much. Two validators thus need at least 22 CPU s a version before audits, against a goal of 15. Not tried: one validator for both gates and audits, an interval of a quarter of the version, and reusing the previous calibration, which is a quarter of a gradient.

## After the review

- **F2176.** After 8 refusals on an unusually good version, the gate scaled an erased output layer into its bound, and the loss rose up to 228 times. A stalled gate now refuses what exceeds its bound, which is twice the harm of a whole honest turn.
  A cheater can still fit a delta to that bound herself. With 1,000 steps at 0.3 bits, one multiplied the loss by 156.
  **An honest turn multiplies it by 209 there,** through the codec's error, and by about 10 at 2.25 bits, at which the test had wrongly encoded it. A bound that refuses the cheater would stop that chain, so it stays.
  With 1,024 secret examples, no reference turn is that long, and the gate does refuse the honest turn (F2160). Preconditioned recipes have neither case.
- **F2232.** A challenge now uses the limits of the turn's assignment, so a smaller secret dataset cannot lower its limit. But an honest turn can harm examples of another distribution. A turn that is open during a rotation can therefore be undone, but never forfeits.
