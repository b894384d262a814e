# Beside Flower, with a pretrained model

**The target of half of Flower's time is missed.** With DINOv2-small on four cores, Mirelay took 1.0 to 1.7 times as long as Flower.
DINOv2-large was not compared.

| Seconds to a test accuracy of | 62.9% | 68.4% | 71.6% |
|---|---|---|---|
| Mirelay at 37005455 | 86 | 135 | 315 |
| Mirelay at e4fd3cd1 | 101 | 218 | 71.5% after 364 |
| Flower 1.42.0, one run | 59 | 137 | 258 |
| Flower's bound: only training and transfers | 31 | 64 | Not run |

The accuracies are 50, 75 and 90% of the first run's gain, from 52.0 to 73.8%. The machine was shared, and the runs did not alternate,
so the difference between Mirelay's two runs has no established cause.

## Method

The scenario is `scenarios/real/target.toml` with DINOv2-small and its last two blocks (3.6M parameters), CIFAR-100 and seed 1. It has three
replicas, two validators with two threads, ten contributors with one, no light clients, and a limit of 360 s. Five clients train at once.

Flower has the same version 0, collections, links, CPU speeds, optimizer and first metric. It transfers only the trained tensors, in float32.
It has no cheaters and no vanishing clients, its frozen layers are computed beforehand, and each round scores the better of its newest
model and Mirelay's mean. Its run called the functions of `benchmarks.peers` directly, to omit the loopback run of this command:

    python -m benchmarks.peers flower REPORT --initial-model DIR --peer-directory DIR \
        --rate-factor 2 --server-rate 1.5 --time-factor 0.25 --max-round-count 16

It was tuned on the reported seed, which favours it, by six rounds of its bound. Its real rounds take 24 s and not 11, so longer ones may be better still.

| Rate factor | Server rate | Epochs | Round limit, s | Seconds to 62.9% | Accuracy after six rounds |
|---|---|---|---|---|---|
| 2 | 1 | 1 | 20 | 44 | 68.1 |
| 2 | 2 | 1 | 20 | 52 | 66.9 |
| 2 | 3 | 1 | 20 | 76 | 65.2 |
| 4 | 2 | 1 | 20 | Not reached | 62.1 |
| 2 | 2 | 2 | 20 | 73 | 67.2 |
| 2 | 1 | 1 | 5 | 34 | 66.6 |
| **2** | **1.5** | **1** | **5** | **31** | **68.5** |
| 1 | 2 | 1 | 5 | 33 | 67.9 |
| 2 | 1 | 1 | 2.5 | 29 | 66.1 |

## Why

- Mirelay was limited by the four cores, which its replicas, validators and newcomers shared. A version took 7 to 9 s.
- Mirelay learns more from each collection: 73.8% after 51, against 70.6% after Flower's 50, which its round limit shortens. It is not faster per second.
- A small model suits Flower. Its transfers take 7 s a round here, and by arithmetic 48 s with the 25M parameters of DINOv2-large.
