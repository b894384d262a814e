# The queue and its calls

## Problem

One chain gives 480 turns of 180 s a day, for 40,000 accounts of which 2,000 are online. Accounts are
free, laptops sleep, and a newcomer must download 800 MB before she can train. The queue must not let
that download idle the chain, must not cost a sleeping laptop its position, and must bound the share of a
group, because [history attacks](history-attacks.md) earn full pay in every turn that they get.

## Options

These come from the arithmetic of the design prototypes. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Order | A draw among everyone online: four hours online have a chance of about 4%, and waiting earns nothing. Reputation: a streak of ten results would take 2.3 years. | Seniority among those online. A ticket survives going offline. |
| Neighbours in the queue | Strict seniority, which gives consecutive turns to accounts that joined together | A random draw among the 256 most senior online tickets |
| The price of an identity | None, so that each further key buys further turns | A ticket needs a balance of one deposit |
| Who has the head | Everyone online: 71 Gbit/s with full weights, and 8.9 with 4-bit deltas | Three called devices. Only one that reports the head's hash is assigned. |

Presence, calls and missed calls are the leader's soft state, so waiting writes nothing to the ledger. A
device behind the draw polls less often the further back it is, up to 300 s. The price is that a leader
change forgets every count of missed calls.

## What running it changed

| Problem | Evidence | Change |
|---|---|---|
| A newcomer to an idle network waited a quarter of a turn to learn of her call. | A test took 69 s ([network-initialization.md](network-initialization.md#what-the-tests-found)) | Tickets in the draw poll at the heartbeat interval while a call is vacant (4fe120f). |
| Positions and the draw sorted all online accounts on the event loop. | Up to 30 ms a poll with 20,000 online | An incremental ranking: 0.1 ms (5650e9f, [overload.md](overload.md)) |
| A new leader drew from whoever polled first. | | It estimates the front from the last 16 turns (the same commit). |
| A holder who caused voids got every next turn. | 13 to 80 versions instead of 119 | No priority after two voids in a row: 91 to 107 ([promise-check.md](promise-check.md), finding 3) |
| Called devices reported a download for ever, or were ready only between assignments. | 15 to 38 versions instead of 55, with 5 such accounts | Further calls are drawn beside them: 54 to 55 (finding 10) |
| A group could collect priority tickets offline, and take consecutive turns. | A scheduler test | Priority ends after 16 turns (finding 13). |
| A group could fill the draw by going offline whenever it was called. | No honest turn in 40 steps | A doubling deferral ([stalling.md](stalling.md#calls-that-are-abandoned)) |

The last four have one cause. A call is free, so that an honest laptop loses no credits, and whatever is
free can be held without using it. Each fix limits the call or the seniority, and none adds a fee.

## Results and limits

- In one run of `scenarios/account-group.toml`, a group with 50.3% of the tickets got 49.0% of 202 turns.
  In a later one, 52% of the tickets got 37% of 396. The draw gave the group no more than its
  share of the tickets, and only the deposit limits that share.
- Calls that are timed to each device's download showed no gain with eight regular contributors
  ([pipeline.md](pipeline.md)). Their purpose, a queue of newcomers, was not measured.
- No entry compares another size of the draw, or another number of calls.
- The draw makes a wait uncertain: 1.5 to 29 hours once a ticket is in a full draw
  ([contributor-experience.md](contributor-experience.md#the-wait)).
