# The training recipe

The figures from `benchmarks/overlapped_chain.py` predate the fix of [a fault in it](membership-inference.md#a-fault-in-the-benchmark):
it read each turn's first epoch nearly sorted by class.

The released recipe was a new AdamW in each turn, with a linear decay and, for classifiers, no
augmentation. It learned little from a step, refused small collections, and left a custom task to find
its own learning rate. [offline-relay.md](offline-relay.md) has the method, the depth and the final
figures, and [membership-inference.md](membership-inference.md) the cost in privacy.
[accuracy-gap.md](accuracy-gap.md) has the later search, and the classifier's initialization.

Everything here is on the tuning seeds 0 and 100, one run per cell. Differences of 0.01 in a classifier's
loss, or of one accuracy point, are noise. A short run has 36 to 60 collections, and a long one about 200.
**Compare figures only within a row:** the base settings and version 0 changed between the sweeps.

## What each change gains alone

| Change | Without | With | Run |
|---|---|---|---|
| Shift and mirror | 1.890 | 1.650 | Classification, short |
| Muon for AdamW | Efficiency 3.1 | 5.4 | Masked, short |
| | Efficiency 3.3 | 4.4 | Text, short |
| | 48.2% | 52.2% | Classification, long. AdamW had only one rate. |
| | 76.0% | 77.3% | Fine-tuning, long |
| Whitened inputs | Efficiency 5.1 | 7.3 | Masked, short |
| | Efficiency 3.6 | 3.9 | Text, short |
| | 1.538; 0.905 | 1.530; 0.916 | Classification; fine-tuning, where it is off |
| Muon on the patch embedding | 1.560 | 1.551 | Classification, short |
| One second moment for the last layer | 1.318 | 1.260 | Classification, long |
| A new order in each epoch | 53.2% | 55.5% | Classification, long |
| Batch 64 for 32 | 1.592; 0.914 | 1.560; 0.859 | Classification; fine-tuning, short |
| 16 epochs for 6 | Efficiency 5.4 | 6.7 | Masked, short |
| 3 epochs for 1 | Efficiency 3.3 | 4.0 | Text, short. The default of 2 has 3.8, and leaks less. |
| No assumed label noise | 0.931 | 0.910 | Fine-tuning, short |
| Mean of 32 versions for 8 | 1.312; 0.674; 1.591 | 1.228; 0.631; 1.574 | Classification; fine-tuning; text, long |

At version 38, the mean of 16 ties that of 8. From version 13 on, 8 beats 3. At version 165, 64 ties 32.
So the export averages `4 + n // 4` versions, and at most 32.

The noise term of the released loss bounded the loss of a wrong label, and with it the gradient of every
misclassified photo. CIFAR-10 has few wrong labels, so **the new loss is untested on noisy ones**.

## Muon's cost

`torch.optim.Muon` was the first guess. It takes no convolution kernels and always iterates in bfloat16.
Its five Newton-Schulz iterations cost more than the rest of a `mini` step. Normalizing by the Gram
matrix's norm, and rescaling the result, makes three enough. With 1, 2, 3 and 5, classification had 1.690,
1.667, 1.650 and 1.604 at too high a rate, and with 2, 3 and 5 at a good rate 1.575, 1.560 and 1.570.

Whitening measures each layer's input covariance on the first batch of a turn, and needs only two
iterations. Multiplying by its inverse before the orthogonalization, after it, or half on each side gave
efficiencies of 3.9, 3.4 and 3.8 on text, and 6.1, 5.5 and 6.2 on classification. The first needs one product.

Seconds per step of 32 in bfloat16, on four threads of a loaded machine, without whitening:

| AdamW; Muon | `mini` | `small` | `base` | `large` |
|---|---|---|---|---|
| Masked | 0.095; 0.108 | 0.29; 0.52 | 0.96; 2.25 | 1.56; 5.43 |
| Classifier | 0.104; 0.157 | 0.61; 0.80 | 1.81; 2.83 | 3.82; 7.39 |

The masked `large` model after four turns of 90 s on four threads, with only two iterations for Muon:

| Optimizer | AdamW | AdamW | AdamW | Muon | Muon | Muon |
|---|---|---|---|---|---|---|
| Rate, batch | 0.00003, 32 | 0.0001, 32 | 0.0001, 64 | 0.0002, 32 | 0.00015, 64 | 0.0004, 64 |
| Loss | 0.2011 | **0.1952** | 0.2077 | 0.2138 | 0.2141 | 0.2211 |

So `base` and `large` used AdamW, until [a cheaper update](wide-muon.md) replaced it.

## Wrong guess: correcting the logits is enough for skewed labels

Adding the collection's log frequencies makes the gradient of a single-class turn nearly 0. AdamW and
Muon then scale it up to a full step. On a toy task the loss rose from 0.54 to 2.9 in one turn. So the
rate now follows the Gini impurity of the turn's labels. After 30 collections of nearly one class each,
accuracy was 36.5% with this and 14.8% without. With ordinary skew it gains up to a point.

The same normalization moved the last layer's row of an absent class as fast as any other. Sharing the
second moment across rows fixed that, and turned out to matter most in long chains.

A large skewed collection still made the model forget the classes that it lacks, and raised the export's
loss from 1.03 to 1.21. Distillation from the turn's first weights fixed that. The mean loss over versions 10
to 42 fell from 1.083 to 1.001 in fine-tuning, and from 1.665 to 1.615 in classification. On seed 100 it fell
from 0.973 to 0.946, and from 1.638 to 1.619. Lowering the rate of large turns gave half of the gain. Weights
from 0.15 to 1 did about equally well, and the default is 0.3. Batch 128 then gained 0.02 more in classification.

## The schedule

A one-layer byte model of width 32, with turns of only three steps on one source, at depth 1:

| Last layer's second moment, and rate at version n | 100 | 1,000 | 10,000 | 25,000 | 46,427 |
|---|---|---|---|---|---|
| Separate, `1 / sqrt(1 + n / 50)` | 2.70 | 2.44 | 2.65 | 2.63 | 2.64 |
| **Shared, `1 / sqrt(1 + n / 50)`** | 2.69 | 2.36 | 2.26 | 2.26 | 2.25 |
| Shared, `1 / sqrt(1 + n / 5)` | 2.79 | 2.44 | 2.30 | 2.28 | 2.27 |
| Shared, `1 / (1 + n / 20)` | 2.79 | 2.52 | 2.43 | 2.41 | Not run |
| Shared, constant | 2.68 | 2.35 | 2.25 | Not run | Not run |

The first row got worse after 1,000 versions, which no run of 200 had shown. Weight decay only slowed that,
to 2.51 at version 5,000, against 2.27 with the shared moment. A rate that falls as 1/n starves a long chain.
On the scenarios, a constant of 200 gained up to one accuracy point over 50, and text preferred 20.

## A task with only a model and a loss

The correction intercepts `cross_entropy`, so it needs no code from the operator. `network init` counts
the labels, so that a population with unequal classes keeps its prior. It also searches the rate.

`benchmarks/plain_classifier.py`, a convolutional network with BatchNorm, after 100 collections:

| | Loss | Accuracy |
|---|---|---|
| The searched rate of 0.0015, and 6 epochs | 1.657 | 47.9% |
| Rates of 0.00015, 0.0005 and 0.005 | 1.806, 1.660, 1.870 | 41.1%, 44.3%, 43.0% |
| No skew correction | 1.702 | 43.6% |
| 1, 2 and 3 epochs | 2.135, 1.406, 1.409 | 35.0%, 49.3%, 49.9% |
| AdamW at 0.0006, and 3 epochs | 1.361 | 50.6% |

The search found the best rate. The default became 3 epochs because of this run. Muon did not beat AdamW here.

## What did not help

| Idea | Result |
|---|---|
| A decay within each turn | The same as a lower constant rate: 0.944 at 0.00025, against 0.910 at 0.0001 |
| Scaling the rate by the square root of the example count | 1.603 against 1.560; text 1.791 against 1.774. A larger collection already has more steps. |
| Fewer epochs | 46.7% at 3, against 50.2% at 6. 12 epochs overfit at the same rate. |
| Refitting the head's temperature and biases on the test set, which bounds any recalibration | 0.01 or less in most long runs, once the last layer was fixed |
| Color jitter, cutout, zoom, mixup | 1.560 against 1.548, 1.565 against 1.558, 1.610 against 1.592, 1.590 against 1.560 |
| Label smoothing | 0.743 against 0.711 |
| Momentum 0.4, 0.9 and 0.95 | 1.733 against 1.592, a tie, and 1.641 against 1.600 |
| Warm-ups of 1, 4 and 10 steps | Ties |
| Publishing half of the delta | Better early, and worse from version 38 on in fine-tuning. It leaks more. |
