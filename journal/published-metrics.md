# Publishing held-out metrics without leaking the secret set

## Problem

The dashboard's loss came from 128 public examples, which anyone could train on, and new networks have no public
set. Users want the quality of the exported model. The only other labelled data is the secret set, and every
number derived from it helps an attacker to fit it instead of the task.

## Options

These are counts and bounds. No attack on the published figures was built.

| Option | Publications in 50,000 versions | Cost | Verdict |
|---|---|---|---|
| Every version, exact | 50,000 | A second pass per turn | The difference of two is an exact oracle for one author's delta |
| Every 16th, rounded | 3,125 | 6% of the audits | The leak grows linearly, while the figures hardly change |
| With added noise | Any | | It needs a privacy budget, and the curve would look wrong |
| Eight per doubling, rounded | 78 | Negligible | Chosen |

## Argument

- The loss has two significant digits, and the accuracy is a whole percentage. On 1,024 examples the accuracy's
  standard error is up to 1.6 points, so rounding hides little that is real. One step is ten examples.
- A publication has at most 7 bits of accuracy and about 9 of loss, so a whole chain reveals at most 1,250 bits, or
  1.2 per example. That cannot describe a photo. In practice a figure is within a step or two of the previous one,
  which leaves about 300 bits.
- An attacker controls one delta of a mean over several versions, within the gate's limits, and only if her turn is
  just before a publication. A chosen example moves the accuracy by a tenth of a step.
- Every turn's score, in steps of a factor of 1.41, already gives its author about 3 bits. The metrics add about as
  much as 100 turns. The scores are therefore the reason to rotate the secret set.

The ledger enforces the schedule and takes one report per version, so a repeated job publishes nothing more.
A revert removes the figures of undone versions.

The gate selects turns on the same examples, so the figures are slightly optimistic. At version 50,000 the newest
one may be 4,096 versions old, and every display names its version.

## Showing a gain of one point

A pretrained model starts well and gains little, which the first design hid in three ways.

| Problem | Change | Cost |
|---|---|---|
| The curve began at version 4 | The first report also has version 0 | One more pass |
| A chat loss of 3.501 and one of 3.477 were both 3.5 | Three significant digits | 3.3 more bits per publication, or 260 for a chain |
| If two versions disagree on a tenth of 1,024 examples, their difference has a standard error of 1.0 point | Up to 4,096 examples, which gives 0.5 | Up to four times the time. It needs a secret set of that size. |

Rates stay whole percentages: a gain of one point always changes one, whereas a tenth of a point would be a single example of 1,024.
Speech publishes its word error rate, which the [cached encoder](prefix-cache.md) makes affordable, and chat the share of predicted tokens.
