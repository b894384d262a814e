# F69: refused poison and copies keep their deposit (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** `replay` and `sign-flip` pay at most 10 instead of 400.

**Cause.** 545a607 removed the forfeit for finite harm, after honest text in another language forfeited.

**Tried.**
- A limit on harm above every honest collection. Vim's tutorial in six languages did 19 to 33 times the gate's limit, on an English model of seed 72.
  Most of the poison that passes does 0.1 to 1.6 times the limit, so a safe forfeit would reach no poison that matters.
- A forfeit above a cosine of 0.95. Honest narrow turns reached 0.91 in 560, and retraining after a revert reaches 0.97 ([F62](F62-undone-deltas.md)). That
  margin is too small for a deposit, and a copier can add noise.

- A public check against the parent's own delta, which the stock client could run before it submits. Measured offline on the tests' classifier: an encoded replay has a cosine of 0.997, and 0.933 with noise of 0.35 of
  its norm. Consecutive honest turns of 6,144 examples reach 0.57, and 0.86 at a hundredth of the learning rate. So the limit must be near 1, and a copier who runs the same check never forfeits.
  Only clients of 6b06b76, which lack the check, would be at risk. It was not added.

**Why no forfeit is safe.** A limit on public data catches no informed cheater. A limit on secret data cannot be checked in advance, and the stock client produces the very same
submission as `flipped-labels` when its owner's folders are mislabelled. So every such forfeit also takes an honest deposit, which is [F71](F71-honest-refusals.md) at forty times the price.

**Test.** `tests/validation/test_incentives.py::test_copy_or_poison_forfeits_its_deposit` is expected to fail.

## A forfeit for confirmed harm was measured, and not built

The rule would forfeit a refused turn if both tests of a challenge, on disjoint examples, find severe harm. Each cell has 20 turns on version 40 or so of the tests' classifier, and the range of the child's loss over the parent's.

| | AdamW | `whitened-muon` |
|---|---|---|
| Honest, with two directories swapped. Half of the owners have no other class. | 1.04 to 1.40 | 0.96 to 1.12 |
| Every label wrong | 1.94 to 2.57 | 1.11 to 1.16 |
| A negated turn | 2.25 to 2.94 | 1.26 to 1.35 |

The challenge's limit confirmed none of the 120, so that rule would forfeit no such poison. Under `whitened-muon`, a limit that reaches wrong labels also reaches the swapped directories.
A limit between the rows would have to be known for each task and stage, and with two classes, swapping two directories *is* making every label wrong. The README states this departure from the design's goal.
