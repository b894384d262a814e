# Sharding the gate

## Problem

A gate costs hundreds to tens of thousands of forward passes, whatever the size of the turn, and the
chain waits for it. At 200M parameters the design prototypes estimate one to two turns. Validators are
idle meanwhile, but checking also has a CPU budget, and a minority of them may fail at any time.

## Options

The first three were compared by reasoning.

| Option | Why not, or why |
|---|---|
| One check per validator: harm, overfit, slope | The slope test dominates long gates, so little is gained. |
| Each validator draws its own examples, and they pool sums | Every statistic needs its own pooling: the fitted logit scale, the choice of suspect groups. Each validator also looks at the pooled sums at other times, which adds looks to a sequential test, and samples overlap in a small secret set. The error rates would need a new calibration for each validator count. |
| A coordinator that sends slices to workers | Workers need the models of each test, which is more traffic than the evaluation saves, and the coordinator is a single point of failure. |
| **All run the same gate on the same seed, and divide the forward passes** | Chosen. The statistics do not know about it: there is one seam, a function from example indices to losses. Each participant holds the whole state, so any of them can finish. |

The leader holds per-example losses and claims as soft state. A claim never expires: whoever has
waited twice her own slice time computes the slice too. A validator that joins late replays the gate
from stored results.

## Measurements

`benchmarks/sharding.py`, default model, on a machine with more runnable processes than cores.
docs/challenges.md has the final figures.

**Slices of 64 examples were too small.** Each one reloads both models and costs an exchange. For a gate
of 2.8 s and 2.5 CPU s, 3 validators took 2.3 s and 4.7 CPU s, and 5 took 2.0 s and 5.6 CPU s (one run
each). Dividing each chunk into at most 15 slices was the only change to the evaluation between those and the final
figures.

**Short gates get slower.** Every participant decodes the segments and projects the delta, and a first
look of 128 examples has only two slices. With slices of 64, a gate of 0.30 to 0.38 s took 0.50 to
0.56 s on 3 validators, at two to three times the CPU time. The guess that a model with heavier convolutions would
change that was wrong: with 192 channels, 0.56 to 0.70 s became 0.66 to 0.80 s. Early gates read too few
examples.

So a validator works alone until it has evaluated for a quarter of a turn. A gate within the budget of
15% of a turn is then never repeated on other validators. Where most recent gates took longer, as they
will for a large model, it shards from the start. The quarter follows from that budget and was not
tuned. No large model was measured.

## Faults

A simulation with 3 validators and turns of 0.1 s, so that gates are sharded, had 14 kills, pauses and
full disks of a validator or the leader, each at a submission. All 74 gates ran on at least two
validators and reached a verdict, and the checker found no violation.

## A test that was too strict

The first test required the sharded result to equal the unsliced one. It failed when the evaluator began
to skip easy examples at random, from a seed that differs per slice. The distribution is the same, but
the draw is not. The test now requires equality with one validator that uses the same slices.
