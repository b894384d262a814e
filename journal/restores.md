# Undoing an accepted version

## Problem

An audit or a challenge can condemn a version after later turns have trained on it. Acceptance is
irrevocable and version numbers never go backward, so the version cannot be removed.

## Options, from the design prototypes

Each cell is the change in test loss against the bad version's parent, five honest turns later, as a mean
of four parents. Restoring that parent gives 0, and five clean turns would have given -0.023.

| Bad version | Left in the model | Its delta subtracted from the head | The same, and one more turn |
|---|---|---|---|
| Backdoor | -0.024 | +0.155 | +0.063 |
| Sign flip | +0.014 | +0.087 | +0.021 |
| Flipped labels | +0.047 | +1.074 | +0.333 |
| Scaled by 5 | +0.317 | +1.595 | +0.681 |

Subtraction would keep the later turns' work, and it did remove the backdoor. But its loss was always worse
than doing nothing, probably because those turns had already corrected the damage. Doing nothing leaves a
backdoor: it succeeded on 84% of the inputs at first, on 44% after five turns, and on 9 to 35% after twenty.

## Decision

The ledger appends a version with the parent's weights. It names an earlier version and has no segments, so
it needs no upload and no gate. The remaining rules follow by reasoning, and were not measured.

- **Later turns keep their pay.** Their holders could not know that the parent was bad. Turns in progress
  are voided.
- **Everything reads the surviving lineage:** the anchor, the gate's history, downloads and later restores.
  Overturning a turn that is already undone therefore restores nothing.
- **The window is five turns.** A restore discards all work since the bad version, so a longer window costs
  more of it, and a shorter one leaves less time to find a trigger.
- **Assignment stops at five unaudited turns.** Otherwise slow audits would let the work at risk grow
  without a bound.
- **The operator's revert is the same restore,** and moves no credits. It is the remedy after the window.

## Cost

A self-challenge or a planted backdoor can discard one window of honest training for 200 to 400 credits,
and the pool still pays for that training. [docs/challenges.md](../docs/challenges.md#protocol-cheaters) has
a run with both.
