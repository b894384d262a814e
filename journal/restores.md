# Undoing an accepted version

A restore is now only the fallback of an [inverse](undo.md).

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
and the pool still pays for that training. This run has both:

| Behavior | What it does | Outcomes | Net credits |
|---|---|---|---|
| `idle-heartbeats` | Claims readiness, and never submits | 5 abandoned | 0 |
| `false-head` | The same, without downloading the head | 2 abandoned | 0 |
| `stall-and-withdraw` | Withdraws at the end of its slot | 4 abandoned | 0 |
| `repeated-withdrawal` | Withdraws from three turns in their slots | 9 abandoned | 0 |
| `skip-self-check` | Submits the parent unchanged | 2 rejected | -800 |
| `copy-in-flight` | Submits the previous author's segments by hash, without uploading them | 4 rejected | -1,600 |
| `copy-accepted` | Downloads accepted segments, and uploads them | 4 rejected | -1,600 |
| `colluding-pair` | One account trains and adds damage, and another only repairs it | 7 abandoned, 1 paid | +3 |
| `self-challenge` | Plants a backdoor, and challenges it | 3 refused, 1 voided | 0 |
| `challenge-spam` | Spends its balance on re-evaluations and malformed evidence | 31 dismissed | -6,400 |
| `forged-evidence` | Optimizes a trigger against an accepted turn | 4 dismissed | -500 |
| `backdoor` | Trains with a backdoor that the watcher knows | 3 refused, 1 overturned | -400 |
| `watcher` | Tests every turn with that trigger, honestly | 1 upheld | +200 |
| Honest contributors | | 78 paid, 4 abandoned, 3 voided | +1,498 |

That is one run of `mirelay simulate scenarios/protocol-cheaters.toml` at commit 85dd46a9, with turns of 2 s.
The voided turns were in progress when an earlier version was overturned.

`account-group` is a set of accounts that queue throughout the run, share one dataset and train half of the
steps. In one run of `scenarios/account-group.toml` it had half of the accounts, and got 91 of 228 turns.
It earned 2.7 credits a turn, and honest contributors 29.
