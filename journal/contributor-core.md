# The contributor as a state machine

## Problem

A turn's state was spread over the flags and coroutines of seven classes, and the deterministic simulator
ran a stand-in for them. The stand-in never crashed or stopped, so the simulator could not find a wrong
charge that the client causes. Overlapped turns add states: following, rebasing, and promotion at any moment.

## Design

`ContributorCore` receives the outcome of an effect and returns **the set of effects that should be running**.
A host starts and cancels tasks to match. The first draft returned lists of starts and cancellations, like
`ReplicaCore`. An effect could then be in both lists of one call, and both hosts had to order them. With a
set, a late outcome of a cancelled effect is ignored in one place.

The core has no timers: a poll or a retry is an effect with a delay.

Each training step is an effect. The alternative, a loop in the training thread with a stop flag, would leave
the decisions about rebasing and stopping outside the core. The price is one pass through the event loop per
step. Two members whose data filled their turns of 4.7 s were inside `run_step` for 4.6 and 4.7 s, which
includes the thread switch but not the planning or the rebases.

An estimate of ledger time may end the training early, but only a reply may cause a withdrawal, because
ledger time stands still during an outage.

## What the simulator found

Each simulated device now crashes or stops every 6 to 12 s. An honest account may lose credits only for a
refusal, or for its owner's stop of an unfinished turn. 4 of the first 200 seeds charged a device that had
stopped in good order, for two causes:

| Cause | Fix |
|---|---|
| The leader answered the last poll while its assignment was proposed but uncommitted. The device left, and the turn expired. | The leader reports `called` until that proposal is applied, and a device exits only when it is not called. |
| A member's heartbeats named the head. A revert voided her turn and gave her a priority ticket, and the leader assigned the next turn from that heartbeat. | Only a called, prepared and available device names weights. |

Afterwards 1,000 seeds, with 5,140 crashes and 2,192 stops, charged no honest account. 144 of them ended early,
because the fee rule had changed and its checker had not. With that corrected, seeds 1,000 to 2,499 passed, with
7,693 crashes and 3,354 stops.

## Memory at 200M parameters

Two `contribute` processes of the `large` classifier took four overlapped turns on real photos, with a
validator that accepts everything. Each row is one run, and gives the peak of both.

| Variant | Optimizer | Peak, GB |
|---|---|---|
| The head is downloaded during the practice steps (stopped after 90 s) | AdamW | 5.07, 5.00 |
| The practice steps come first | AdamW | 5.18, 5.25 |
| Also one malloc arena, and a trim after the session's first step | AdamW | 4.67, 4.63 |
| The same | Muon | 3.98, 4.06 |

The last two changes were not measured apart. Waiting for the practice steps lengthens the first call of a
process, here by 95 to 130 s on three threads of a loaded machine.

Only the head is resident. When the next version arrives, the head moves to an unnamed file and its memory is
overwritten in place, so the core never lets a download overlap a reader of the head. Spilling right after each
download, as before, would make a rebase touch two mappings beside the resident copy.
