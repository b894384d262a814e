# The CPU time of whole validator processes

## Problem

Validators should use at most 25% of the CPU time of the kept training. Offline chains showed 25 to 63% on the small
classifiers, but three real processes used 48 to 60% on the real-data classifiers and 105 to 357% on the custom tasks.
**The target is still missed on these tasks.**

## Profile

py-spy sampled the three validators of `custom/mlp` for 30 s. The event loop had 39% of the auditing validator's
samples, 65% of the gating one's and 63% of the idle one's. Over 80 versions the three sent 1,905 requests for the head,
one after each ledger entry, and 500 for version records. Gate and audit ran on different validators, so both decoded the
child and evaluated its first 128 examples.

One pass of the `classification` model over 1,024 photos took 0.58 s: 146 ms of matrix products, 94 ms of JPEG decoding,
75 ms of copies and casts, and 48 ms in the guard against writes to parameters.

## Changes

Each cell is one run of 80 versions with seed 100, on an idle 8-core AMD EPYC. The share is followed by the CPU seconds of
the three validators.

| | `real/classification` | `custom/mlp` |
|---|---|---|
| Kept training | 108 to 115 s | 4.5 to 4.6 s |
| Before (2343354) | 63%: 50, 11, 9 | 288%: 6.3, 3.7, 3.0 |
| Gate and audit share one cache; the head is polled every 2 s (df17aa6) | 57%: 54, 5, 5 | 196%: 6.1, 1.6, 1.2 |
| Each secret batch is decoded once (b83333f) | 45%: 37, 7, 4 | Not run |

The first two changes were not measured apart. The forward counts bound the first: 96,192 examples became 85,440.
The last row gained more than the profile's sixth, so part of it is probably the machine's noise. The median gate took 113,
124 and 96 ms.

- **One cache.** An audit runs in the gate's thread, and yields to a gate after any batch. Two threads on one cache would
  need a lock and equal backends. The other jobs keep their own thread, so only the audit needed slicing. Gates leave
  the auditing validator while more than two turns await an audit, which costs one more sample of the parent.
- **Idle validators still decode every version.** Skipping to snapshots would save that, but a validator that takes over
  would then miss copies of 256 versions until it had replayed them, which is 14 GB at 200M parameters. Now a takeover
  replays at most the versions of 2 s.

**Wrong guess:** that duplicated work explained the classifiers. It was a tenth of their time.

## What remains

The audit reads 1,024 examples, and the mean kept turn of `classification` takes 1.4 s, or 29% of a full turn. That pass alone is
about 30% of the training. The calibration budgets it as a tenth of a *full* turn. Published evaluations are another 4 points in
so short a chain, and thin out later. By these figures, 25% needs at most about 384 examples, which makes the pay noisier.
That was not run. A turn of the MLP trains for 57 ms, and its two idle validators alone use 35 ms a version.

## Batches at 200M parameters

Seconds for 64 examples of the `large` classifier on four threads, in two alternating rounds:

| Batch | 16 | 32 | 64 |
|---|---|---|---|
| float32 | 4.9, 4.6 | 6.7, 5.7 | 10.8, 10.6 |
| bfloat16 | 4.3, 3.1 | 4.4, 3.7 | 5.4, 5.0 |

At 64 examples one activation has 68 MB. glibc maps anything above 32 MB anew for each allocation, so page faults are the
likely cause; they were not counted. Models from 50M parameters on now use batches of 16. That boundary is a guess, since no size
between 2M and 200M was timed. In bfloat16, batches of 8 and 4 took 3.3 to 3.6 s and 3.6 to 4.2 s, against 3.4 to 3.5 s. A trim
threshold of 1 GB, and disabling huge pages, each gained 10 to 15% at 16 and nothing at 64, in single processes run one after another.
Neither was adopted.
