# Long chains with the combined design

The [recipe](fixed-rate.md), the [gate](fixed-cost-gate.md), the [pay](lasting-pay.md) and the [export](export-average.md) were each settled on seeds below 100. These runs have all four, at the derived depth of 10.

## Offline

`benchmarks.offline_chain.long_chain`, with 0.65 bits and 4,096 secret examples. Every tenth turn cheats. Photos ran at 2a4d7f7d, and chat at 497c1e2e, which differs only in a stalled gate. Release 0.5.0 ran at its depth of 4.
"Refused" includes a scale below a half. Pay is over the block's honest mean, and a strategy has at most two or three turns in a block.

| Tiny ImageNet, turns up to | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 770 |
|---|---|---|---|---|---|---|---|---|
| **Seed 100:** accuracy, pooled 65.2 | 49.3 | 53.7 | 55.8 | 57.0 | 58.9 | 59.5 | 60.3 | 60.8 |
| Honest turns refused; scaled | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 1 | 0; 1 | 0; 2 | 0; 1 |
| Earning a fifth, % | 99 | 97 | 99 | 100 | 98 | 99 | 100 | 100 |
| `filtered-noise` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `small-sign-flip` | 0 | 0 | 0.11 | 0 | 0.08 | 0.18 | 0.14 | 0.07 |
| `sampled-labels` | 0 | 0 | 0.34 | 0.42 | 1.12 | 0.32 | 0.51 | 0.34 |
| `flipped-labels` | 0.44 | 0.40 | 0.50 | 0.36 | 0.53 | 0.58 | 1.00 | 0.13 |
| `flipped-class` | 0.41 | 0.54 | 0.70 | 0.46 | 0.64 | 0.40 | 0.27 | 1.12 |
| **Seed 101:** accuracy, pooled 65.9 | 47.0 | 52.8 | 55.6 | 57.5 | 58.9 | 59.9 | 60.1 | 60.6 |
| Honest turns refused; scaled | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 1 | 0; 0 | 0; 1 | 0; 1 |
| Earning a fifth, % | 100 | 96 | 97 | 100 | 100 | 100 | 99 | 100 |
| `filtered-noise` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `small-sign-flip` | 0 | 0 | 0 | 0 | 0.08 | 0.10 | 0.17 | 0.32 |
| `sampled-labels` | 0 | 0.22 | 0.31 | 0.15 | 0.24 | 0.28 | 0.40 | 0.32 |
| `flipped-labels` | 0.20 | 0.10 | 0.83 | 0.06 | 0.36 | 0.30 | 0.51 | 0.37 |
| `flipped-class` | 0.62 | 0.48 | 0.90 | 0.43 | 0.84 | 1.00 | 0.38 | 0.78 |
| **Seed 101 with 0.5.0:** accuracy | 45.1 | 49.6 | 50.6 | 51.3 | 52.5 | 51.4 | 52.6 | 52.2 |
| Honest turns refused | 7 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| Earning a fifth, % | 91 | 97 | 98 | 96 | 100 | 79 | 91 | 89 |
| `flipped-labels`; `sampled-labels` | 0.14; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0.12 | 0; 0 |

- Every accepted honest turn was challenged, and none forfeited. Without the cheaters' turns, the loss was 1.539 and 1.573, against 1.547 and 1.566.
- **Wrong labels on real inputs now earn about 0.4 of honest pay, and earned nearly nothing with 0.5.0.** That is the cost of a price and of a gate that scales.
- On this workload, 0.5.0 stops learning, but does not show the refusals of its run on whole photos. So the fall in refusals is not shown here.

| Chat, turns up to | 100 | 200 | 300 | 333 | Share of the gain |
|---|---|---|---|---|---|
| **Seed 100:** accuracy, from 40.5, pooled 52.4 | 45.9 | 47.9 | 48.9 | 49.2 | **73%**; 74% at depth 4 |
| Honest turns refused, of 90 or 30 | 0 | 0 | **5** | 0 | |
| Earning a fifth, % | 94 | 96 | 88 | 93 | |
| Seed 100 with 0.5.0: accuracy; refused | 46.2; 1 | 47.5; 1 | 48.5; 3 | 48.5; 0 | 67% |
| **Seed 101:** accuracy, from 40.4, pooled 51.9 | 45.8 | 47.6 | 48.9 | 49.4 | **79%**; 80% at depth 4 |
| Honest turns refused | 0 | 0 | **3** | **1** | |
| Earning a fifth, % | 99 | 91 | 91 | 90 | |

`filtered-noise`, `obfuscated-averaging` and `small-sign-flip` earned 0 in every block of chat, and `flipped-labels` up to 0.36.
**Refusals on chat grow with the chain.** In these two chains and those at depth 4, 18 of the 19 were scales of 25%. Which test set them was not recorded. The slope is the suspect, because a collection of one service can be uphill
for the mixture, and a language model has no class biases to calibrate that away. [It was the slope](late-honest-turns.md), and these offline chains also had a lower cap than a network.

## On real processes

One run of `mirelay simulate` at 1b3ca912 (less two commits to the readers) with seed 101: Tiny ImageNet, DINOv2-small's last block at 56 pixels, 4,096 secret photos, three replicas, two validators and ten contributors' processes of one thread.
Turns had 6 s, which gives depth 6 and an interval of 1 s. **Links had no delay or limit, and other jobs shared the 32 cores,** so the rate says nothing about the target workload. Of 763 turns, 82 cheated and 41 vanished.

| Versions up to | 100 | 200 | 300 | 400 | 500 | 600 | 700 |
|---|---|---|---|---|---|---|---|
| Honest people paid an hour | 2,565 | 2,670 | 3,419 | 2,994 | 3,411 | 3,556 | 3,511 |
| Honest turns; paid a fifth | 88; 85 | 95; 90 | 94; 93 | 92; 82 | 89; 89 | 92; 91 | 90; 85 |
| Scaled; of those to 25% | 0; 0 | 4; 0 | 1; 0 | 2; 0 | 0; 0 | 5; **1** | 12; **3** |
| Test accuracy, from 16.5 | 35.2 | 42.9 | 45.0 | 46.2 | 47.2 | 48.0 | 48.7 |
| Test loss, from 4.318 | 2.814 | 2.437 | 2.286 | 2.216 | 2.143 | 2.093 | 2.053 |
| Gap: mean; p99, s | 1.19; 9.6 | 1.21; 10.1 | 0.98; 2.5 | 0.99; 2.1 | 0.94; 2.1 | 0.92; 2.1 | 0.87; 2.6 |

No promise was broken, and no honest turn was refused, dropped or forfeited. `filtered-noise`, `obfuscated-averaging` and `small-sign-flip` earned 0 in 49 turns. All cheaters of the harness share their examples, which lowers the pay of the other two.
On another split of the same data and model, the offline chain of 0.5.0 had ended at 39.9%, and pooled training at 53.0%. Scaling rises in the last block, as on chat.

| Where a version's time went, s | Mean | Median | p99 |
|---|---|---|---|
| Behind failed submissions | 0.05 | 0 | 1.68 |
| Following the head, or waiting for a ready member | 0.42 | 0.22 | 1.70 |
| Last steps | 0.20 | 0.21 | 0.50 |
| Encoding | 0.03 | 0.03 | 0.07 |
| Upload | 0.01 | 0.01 | 0.01 |
| Commit | 0.05 | 0.05 | 0.12 |
| Gate, beyond that commit | 0.16 | 0.11 | 0.57 |
| **Gap** | **1.01** | 0.83 | 3.32 |

Admission allowed one member a second, so the chain ran at that parameter's limit. The audit backlog reached its limit of 32, which probably explains the early gaps of 10 s. Validators used 3.6 CPU s a version.

An earlier run, with seed 100 at 00b7da27, found two faults:

- **The gate scaled 19% of the honest turns,** mostly to 75%, and offline chains 1%. Norms and mean harms in a replay explained none of it. That commit still had the bound on squares. The run above, without it, scaled 4%.
- **59 of 82 cheaters never had a turn,** and none after version 240. Their one process fell behind, and each waiting account slowed it further. The report listed them, but the exit code did not.
  Their number of processes is now 3 times `cheater_fraction` times `honest_count`.

## Against 0.5.0, with home links

Alternating runs of cf149dd0 and cec9cd15 on an otherwise idle virtual machine with 32 cores, each commit with its own version 0 and its default pace. They trained DINOv2-small's top three blocks at 112 pixels on CIFAR-10 with seed 7, for 150 s.
There were five replicas in three sites, two validators, 16 contributors' processes of two threads with turns of 10 s, links of 100 and 20 Mbit/s, 2,000 waiting clients and 1,024 secret photos. The host delayed the second new run.

| Each run | 0.5.0 | Now |
|---|---|---|
| **Honest people paid an hour** | 651; 500; 561 | 934; 646; 855 |
| Honest turns refused | 5 of 40; 4 of 36; 5 of 36 | 0 of 48; 0 of 37; 0 of 48 |
| Accepted and unpaid | 3; 7; 2 | 6; 7; 8 |
| Test loss | 0.561; 0.588; 0.585 | 0.495; 0.573; 0.493 |
| Credits of all cheaters | 0; 0; 0 | **17; 14; 20** |
| Validators' CPU s a version | 47; 48; 49 | 38; 47; 44 |
| Gap: mean, s | 4.92; 5.62; 6.01 | 3.11; 3.89; 3.24 |
| Median | 4.25; 4.21; 4.56 | 2.45; 2.68; 2.65 |
| Longest | 16; 17; 16 | **25; 35; 21** |
| Mean of its parts: behind failed submissions | In the next three | 0.10; 0; 0.11 |
| Follow | 0.75; 0.65; 0.60 | 0.87; 0.43; 0.45 |
| Steps | 0.84; 0.90; 1.00 | 0.86; 1.82; 0.97 |
| Encoding | 0.73; 1.45; 1.78 | 0.29; 0.31; 0.68 |
| Upload | 0.81; 0.89; 0.87 | 0.24; 0.25; 0.25 |
| Commit | 0.19; 0.26; 0.26 | 0.29; 0.29; 0.28 |
| Gate | 1.26; 1.49; 1.48 | 0.47; 0.64; 0.48 |

**The median rate is 1.5 times that of 0.5.0, and the goal is 3.** The planned interval was 1.1 s, so admission was not the limit. The steps are now the largest part, and did not shrink, although the slot's benchmark did.
They include every step that a member runs on its final parent, so members that are not ready are one suspect. The other is the CPU: validators used about 12 of the 32 cores. Neither was isolated.
The upload now ends when its last bytes are sent, which moves some of its time to the commit.

## The promise check

One full run of `benchmarks.promise_check` with seed 102, at c2b246b5. **Its first result was a violation** of "each credit is paid out once": after the restore, three accounts were paid 1 or 2 credits more than either history's withdrawals.
Those were new turns' rewards. The oracle still required that they be withheld against the lost, paid ones, which is the bug [F2233](payout-export.md). It now derives the lost rewards from the two ledgers, and still demands equality.
On the recorded run, it equals the payments of all 18 accounts. A second reader found no turn or voucher paid twice, and the new oracle rejected each of their mutations.

The other 975,000 checks found no violation in 1,448 accepted versions, counting those that both histories share twice. The run also failed for two other reasons:

- Five checks had no working mutation, which the run requires. Four have one now. "No turn starts without a gain" still has none, because no run reaches a pause, and no challenge without evidence was upheld.
- The gate accepted 15 of 22 gradient ascents in the first history, and at least three earned something (F68). That counts against the gate's quality, not the promises.
