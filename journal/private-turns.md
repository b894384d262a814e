# Differentially private turns

[Every recipe leaks membership](leakage.md), and only added noise bounds that. **Decision: `epsilon` is a recipe setting, and off by default.**

## Design

A turn has one pass, so each example enters one noisy sum, and the turn is one Gaussian mechanism without subsampling. The gradient is whitened in the public metric and
scaled to norm 1, which needs no threshold. The weights change only when they are read, because every update would add its own noise. The step is 1% of the parameters' norm times the rate.

These parts of an ordinary turn depend on other examples, and would have voided the guarantee:

| Part | In a private turn |
|---|---|
| Polyak's step size, label offsets, padding, batch statistics | Not used |
| The order of the examples, which is seeded by a hash of the whole collection | Drawn afresh |
| Another step after a lost race for a slot | Reads no example twice |
| A seeded noise generator | `os.urandom` |

## The accountant

| Library | Verdict |
|---|---|
| Opacus | My first choice. Its wheel installs top-level packages named `benchmarks` and `examples`, which shadowed the project's. |
| dp-accounting | It pins `attrs` and `typing-extensions` below the installed versions. |
| **OpenDP** | 152 MB, so it is an extra. For epsilon 8 it gives a deviation of 1.276 ([0.638 until F1743](bugs/F1743-untrue-epsilon.md), as in the measurements below), and a test compares that with the exact bound. |

## Cost

DINOv2-Small's top three blocks on CIFAR-100, seed 0, with the gate, steering and the codec. Each turn joins about six skewed collections.

| Six turns of 1,000 photos, from 53.3% | Export | Head | Accepted | Scores in levels | CPU seconds of a turn |
|---|---|---|---|---|---|
| Default recipe | 67.7% | 69.1% | 6 | 12 to 17 | About 15 |
| Epsilon 8 | 54.9% | 55.2% | 6 | 9 to 12 | About 150 |

One private turn at rates of 1, 3, 10 and 30 gave 54.7, 55.3, 49.2 and 1.2%, from 53.8% on half of the test set. `network init` chose 2 by itself.
Gradients are computed one example at a time, which works for any model. Not run: small collections, chat, speech, and real processes.
