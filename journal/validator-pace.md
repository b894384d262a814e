# Validators that keep the chain's pace

## The problem

At 25M trained parameters and 4,096 secret photos, two validators could not keep up. In a run on separate machines with 8 virtual cores each, the backlog of audits stopped the chain after 85 s, and it got 36 versions in 5 minutes.
One validator waited 105 s for its first gradient and 160 s for its second. The other ran a gradient, the limits and an evaluation at once, and the evaluation was obsolete when it ended after 202 s.

## Where the time goes

On one thread, a forward pass of one photo takes 13 ms in bfloat16. The matrix products are 10 ms of that, at 327 GFLOP/s, and the core's limit is 333. So no kernel helps, and only fewer passes do.

The table multiplies measured jobs by their counts over 700 versions. The jobs ran on 4 threads of a fully loaded host, where a pass took 19 CPU ms. **No chain of 700 full-size versions was timed for it.**

| CPU s | One job | Before, a version | Now |
|---|---|---|---|
| Gradients, on both validators | 72 for 1,024 examples | 25.5 | 9.2 |
| Evaluation and bias refit | 19 for a pass of 1,024 | 6.6 | 3.3 |
| Limits | 66 | 2.5 | 2.5 |
| Audit | 5.3 | 5.3 | 5.3 |
| Its signature for the ledger | 1.0 | 1.0 | 0 to 1.0 |
| Sketches, on both | 1.0 | 2.0 | 2.0 |
| Gate and its preparation | 1.5 | 1.5 | 1.5 |
| **Total** | | **44** | **24 to 25** |

At the speed of one thread, that is about 31 and 17. **The goal of 15 is missed.** The metric had rank 64. Rank 192 makes each product 2.7 times as slow.
`python -m benchmarks.gate` on those 4 cores took 417 ms at the median and 556 at 99%, for a delta that is scaled to 75%. Eight idle cores were not measured.

In a second run on separate machines, with four validators, the backlog peaked at 20 within the first 42 versions. An audit alone took 2.5 to 3.5 s there, and a gate 0.35 to 0.5 s, or up to 1.8 s beside the first refreshes.

## The gradient's schedule

`benchmarks.offline_chain.long_chain` on Tiny ImageNet, with a cheater in every tenth turn. Each column is one chain. No honest turn was refused or scaled below a half in any of them.

| Interval; examples | v / 8; 4,096 | **v / 4**; 32 v | v / 2; 32 v | v / 8; 4,096 | **v / 4; 64 v** |
|---|---|---|---|---|---|
| Seed | 1 | 1 | 1 | 100 | 100 |
| Test loss | 1.527 | 1.527 | 1.527 | 1.547 | 1.542 |
| Mean honest level, first block | 9.5 | 6.8 | 6.5 | 9.3 | 8.3 |
| From version 500 on | 1.4 | 1.2 | 1.0 | 1.5 | 1.4 |
| Earning a fifth of the mean, worst block | 97% | 98% | 97% | 97% | 96% |
| Best strategy without data, over honest pay | 0 | 0 | 0.02 | 0 | 0 |
| `flipped-labels` | 0.32 | 0.52 | 0.53 | 0.49 | 0.46 |
| `small-sign-flip` | 0.20 | 0.26 | 0.23 | 0.07 | 0.13 |
| `diluted-ascent` | 0.53 | 0.60 | 0.52 | | |

A cheater's cell has 15 or 16 turns. With v / 2, audits measure 30% less gain late in the chain, so assignment would stop earlier. The gate did not suffer, so a validator without audits uses that interval.
On chat (seed 100), v / 2 scaled 7 of 300 honest turns below a half, against 5, and its worst block paid a fifth to 82%, against 88%. That was before the slope's bound changed. Chat was not run with v / 4 here.

## What else changed

| Change | Gain by itself |
|---|---|
| NumPy's BLAS has one thread. OpenBLAS ignores `OMP_WAIT_POLICY`, and its threads spin for each other. | On 4 busy cores, the product of the copy test fell from 2.4 CPU s to 2 ms. This is the probable cause of [44 CPU s a version](long-chains-of-rules-6.md) with DINOv2-small. That run was not repeated. |
| The interpreter switches threads every 0.2 ms, not 5 | With a tiny model beside a refresh, gates fell from about 0.25 to 0.09 s, and audits from 1.3-5.6 to 0.3-1.4 s |
| A gate pauses every operator of the other threads, also in training steps and sketches | Not measured alone. It slows a tiny model's refresh by 5%, or by half with `epsilon`. One operator, such as an eigendecomposition, cannot be paused. |
| Large built-in models evaluate 32 examples at a time, not 128 | About 5% on one thread, and shorter operators |
| No audit waits for a refresh or an evaluation, and a new chain's first gradient precedes the first poll | It removes the waits above |
| Under overload, periodic work runs once for each doubling of the version | Not measured alone |

## Wrong guesses

- **`OPENBLAS_THREAD_TIMEOUT`** changed nothing (2.2 CPU s): the threads spin inside a product, and not only after it.
- **The earlier count of 30 CPU s** omitted the evaluations, which took two passes over all secret examples.

Rejected without a trial: a low priority for background threads, because they would starve on a shared machine while they hold the GIL. And one gradient for both validators, because it is secret, has 100 MB, and validators have no channel.

## What stands in the way

- The calibration is a quarter of a gradient. An evaluation at the same version has the same logits.
- An audit's second pass repeats the first block on unchanged weights, which is a quarter of its passes.
- The three reference turns evaluate the head on three samples, and the two siblings could be two of them.
- Every validator sketches every delta, with three float32 products whose projections are equal.
- Once any turn is undone, each gate takes two more such products.
