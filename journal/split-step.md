# The last step, split around the slot

## Problem

One profile of a newcomer with DINOv2-large, 116 photos and two threads showed what a member computes between two versions.

| Part | Wall, s | CPU, s |
|---|---|---|
| Rebase | 0.02 | 0.03 |
| Last step of 29 cached photos, with its update | 1.22 | 2.43 |
| Encoding; self-check | 0.14; 0.06 | 0.29; 0.09 |
| Before the turn: selecting a backend | 35 | 68 |
| The practice, with the frozen layers of the photos that it reads | 22 | 43 |
| The other frozen layers | 7 | 14 |

The metric was Euclidean, which understates the update. A newcomer thus needs about 135 CPU s, and not the 75 of the arithmetic. The
selection and the check of its precision computed 32 photos in float32. They now use [eight](validator-scaling.md).

## Options

| Option | Result |
|---|---|
| A further, small last batch | Rejected. It can become a Polyak update of its own, with a full step from eight examples. It also changes the step counts that privacy requires. |
| **Split the last batch** | A ready member accumulates the gradient of three quarters while it waits, and the rest on the true parent. Without a rebase between them, the weights equal those of a whole step to 1e-5. |
| No optional step for the next member | Not done. Most collections have fewer steps than a turn, so no step is in flight. |
| Open the upload's connection during the last step | Not done. It saves 0.08 to 0.16 s by arithmetic, which is 2% of the measured 8.7 s. |

It applies to a preconditioned optimizer without `epsilon`, and to steps of 200 ms or more. [The part in the slot is now sized by time](member-slot.md).

## What it gains

By arithmetic, three quarters of a step without its update: about 0.7 s in that profile. **It was not timed alone, and neither was its effect on accuracy.**
In [the timed run](turn-rate.md), the last step still took 1.3 s on busy cores, since some updates fall into it. So the guess that the batch dominates
the step was wrong there.
