# The built-in task

## Problem

The demo and the tests need a task that requires no download, gives every turn unused data, keeps
improving for hundreds of turns, and runs in float32 on one core.

## What the design prototypes showed

- Classes built from many prototypes with 1/rank frequencies still improved at turn 1,000.
- Logit adjustment decides whether skewed shards help: with Dirichlet 0.1 the final loss was 1.14
  with it and 3.04 without.
- A color cast failed the harm check in 83% of turns until inputs were standardized, and label
  noise needed a bounded loss.
- A reused shard lost half to three quarters of its effect size.

They stored millions of images and computed in bfloat16. Neither suits a laptop demo.

## Decisions

**Render by index.** SplitMix64 of (seed, index, column) gives each example its variates in any
order. The view is sampled directly from a 6x6 field, and noise is a window of a shared table.
Rendering takes 9 µs per example, against about 90 µs for a forward pass of the default model. The
table has 262,144 windows, so examples share noise; each also has its own continuous distortion.

**Standardize inside the model**, per image and color. No dataset statistics are needed, and
validators and contributors cannot disagree about preprocessing. It inverts the synthetic cast
almost exactly, so results under feature shift are optimistic for real data.

**One epoch per turn**, because new examples are free here.

**48 steps.** The first guess of 64 steps took 2.6 s. Matrix products take two thirds of a step.

## The tiny variant

The first guess was that 40 steps would fit in 0.1 s. They took 0.24 s, with convolutions as the
largest cost, so a tiny turn has 20 steps. The options below were compared by the mean effect size
in turns 46 to 60 of one chain each, since that is what separates honest turns from cheats.

| Change from 32 classes, rate 0.03, 20 steps of 128 | IID | Dirichlet 0.5 | Dirichlet 0.1 |
|---|---|---|---|
| None | 0.136 | 0.082 | 0.072 |
| **Learning rate 0.06** | 0.145 | 0.091 | 0.084 |
| 16 classes of 64 prototypes | 0.111 | 0.056 | 0.047 |
| 32 steps of 64 | 0.141 | 0.090 | 0.067 |
| 64 prototypes, 16 channels, 24 steps | 0.114 | 0.080 | 0.063 |

Fewer classes were expected to strengthen the signal and weakened it: a skewed shard then covers
only two or three classes. The differences among the top rows are within noise; the higher rate
also had the lowest test loss of those three (1.04 against 1.19 and 1.12).
