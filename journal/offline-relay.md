# Depth, delay and bits, measured offline

The figures from `benchmarks/overlapped_chain.py` predate the fix of [a fault in it](membership-inference.md#a-fault-in-the-benchmark):
it read each turn's first epoch nearly sorted by class.

A run of the real cluster occupies a machine for a quarter of an hour, so `benchmarks/overlapped_chain.py`
runs the same sessions, codec, split and calibration on a simulated clock. It measures the step time beside
the ideal relay's. CPU speeds differ, and 15% of the turns give no version. There is no gate, and rebasing,
encoding and a turn's first step cost no extra time, so **the figures are optimistic**.

T is the length of a turn. The delay runs from a turn's last step until the successors have its version.
The real cluster had 0.21 T: 0.135 for the upload, 0.04 for the gate and 0.04 for the download.

## Options

Efficiency at 50% on seed 0, before [distillation](recipe.md) was added. Accuracy is after 60 collections.

| Design | Classification | Fine-tuning | Masked | Text | Classification accuracy |
|---|---|---|---|---|---|
| Plain turns of T/4 | 3.2 | 1.9 | 2.7 | 2.2 | 42.5% |
| K = 1 | 2.5 | 1.3 | 3.1 | 2.2 | 45.7% |
| K = 2 | 3.4 | 1.4 | 5.3 | 2.5 | 45.3% |
| **K = 4** | 6.2 | 2.6 | 7.3 | 3.8 | 44.9% |
| K = 8 | 7.0 | 3.1 | 7.8 | 4.7 | 44.8% |
| K = 4 in float32 | 5.5 | 2.1 | 5.6 | 3.3 | 44.8% |
| K = 4, provisional delivery (delay 0.04) | 6.6 | 2.7 | 8.3 | 4.0 | 45.0% |
| K = 8, provisional delivery | 11.0 | 4.1 | 10.7 | 6.2 | 44.9% |
| K = 4, 1.25 bits (delay 0.15) | 6.3 | 2.5 | 7.4 | 3.4 | 45.2% |
| K = 6, 1.25 bits | 8.4 | 3.3 | 8.6 | 4.2 | 44.3% |
| K = 8, 0.5 bits (delay 0.11) | 8.6 | 2.3 | 8.0 | Never | 43.6% |
| K = 4, at least T/8 on the head | 5.1 | 2.2 | 6.8 | 3.3 | 44.9% |
| K = 4, at least T/4 on the head | 4.2 | 1.7 | 6.3 | 3.1 | 45.2% |

- Accepted-only delivery costs 4 to 12% at K = 4. At K = 8 the delay exceeds the interval, and it costs 24 to 36%.
- Fewer bits buy speed with data: the text loss after 60 collections was 1.714 at 2.25 bits and 1.750 at 1.25.
  So do short turns, with 1.786.
- One step on the head is enough.
- Alpha is flat near 0.7. Text had 1.794, 1.785, 1.794 and 1.818 at 0.5, 0.65, 0.8 and 0.95. Fine-tuning had
  0.944, 0.915 and 0.914 at 0.4, 0.7 and 0.9, where one large skewed turn did twice the harm.

## The first defaults on seeds 1, 2 and 3

[accuracy-gap.md](accuracy-gap.md) has those of the current recipe.

The ideal relay was retuned on the new version 0, to rates of 0.00003 for classification and 0.00004 for
fine-tuning. At 0.0001 it ended at 1.88 instead of 1.68, and at 1.23 instead of 1.09. Its curves for these
two are flat and noisy, which is why the seeds differ so much.

| Efficiency at 50% | Classification | Fine-tuning | Masked | Text | Geometric mean | Target |
|---|---|---|---|---|---|---|
| K = 4 | 7.6, 3.9, 6.4 | 3.2, 3.2, 3.0 | 9.2, 7.3, 7.6 | 3.3, 3.5, 2.9 | **4.6** | 5 |
| K = 8 | 7.8, 3.8, 6.5 | 5.9, 3.8, 3.0 | 10.0, 7.8, 7.7 | 3.5, 4.0, 3.6 | 5.2 | |
| K = 4 in float32 | 8.0, 3.6, 5.9 | 5.1, 3.1, 2.6 | 8.0, 5.9, 6.0 | 2.3, 3.1, 2.7 | 4.3 | 3 |
| K = 1 | 6.4, 3.9, 3.7 | 1.8, 1.8, 2.0 | 7.0, 3.2, 4.3 | 2.4, 2.5, 2.1 | 3.1 | 2.5 |

## The gap to pooled training is not closed

| Accuracy on all collections, without dropouts | Ideal relay | K = 4 | Pooled |
|---|---|---|---|
| Classification | 40.4, 35.4, 43.5 | 55.2, 53.9, 54.7 | 74.8, 74.8, 76.4 |
| Fine-tuning | 59.8, 57.2, 64.3 | 78.7, 78.7, 80.2 | 86.2, 86.4, 87.6 |

The target was 2 points, and the gaps are **21 and 7.5**. Pooled training has Muon and the augmentation
too, with batch 128: 10 epochs at 0.002, and 6 at 0.0012. On seed 0 it had 67% after 6 epochs with an earlier
recipe, so more may widen the gap. It returns to each photo after learning from all the others. A relay reads
a photo in one turn only, and more epochs there overfit. Skew is the smaller part: unskewed collections gained
4 points. The ideal relay refuses small collections, so it reads under a third of the photos.
