# The price of chain time

## Problem

The chain is serial, so a turn that adds nothing costs everyone one turn. The first rules had three
ways to take that time almost for free, all found by reading them:

| Hole | Cost to the cheater | Chain time, with 180 s turns |
|---|---|---|
| Heartbeats without training, then a withdrawal at the hard deadline | 10 | 290 s |
| A withdrawal after every regular turn | 10 | 180 s |
| A delta in the gate's inconclusive band | 0, and a priority ticket for the next attempt | Unlimited |

An honest contributor whose self-check fails looks exactly like the second row, and should pay little.

## Options

These were compared by reasoning. The chosen rule was then run on real processes (docs/challenges.md).

| Option | Verdict |
|---|---|
| End the lease when `progress` stops rising | The holder reports the number herself. It would only catch honest machines that hang. |
| One fee of 100 for everything | An honest self-check would cost a whole reward, and withdrawing would no longer beat vanishing. |
| A fee that rises with each withdrawal of an account | Accounts are free, so every withdrawal would be a first one. |
| A discount only after an accepted turn | Safe, but a newcomer's first mistake costs 100, and newcomers make most mistakes. |
| **A discount after an accepted turn, and a network-wide quota for first turns** | Chosen. With a new account for every withdrawal, 2 of 17 get the discount, and the mean fee is 89. An attacker can use up the quota, which affects only accounts without an accepted turn. |

Overtime has the same price per second as the turn itself, and cancels the discount.

**A wrong first version** measured an expiry's overtime up to the expiry. In the scheduler tests, where
the lease is five turns long, an ordinary dropout then paid 208. The lease is the network's detection
time, so it is now subtracted. A cheater can use that: she holds the chain for one more lease at the
price of a dropout, which is 10 s at the target workload.

## Outages

The ledger decides a withdrawal, but only the leader knows that the network was disrupted. Putting the
fee into a leader command would have made a withdrawal a two-step request. Instead the leader records
`turn_disrupted` as soon as it sees the fault. That command comes first in its entry, or a withdrawal
that waited for a new leader would be charged before the record.

Voiding every withdrawal of a disrupted turn was rejected: a pause of 600 ms at the leader would give
an ordinary withdrawal a priority ticket. The request therefore has a cause, and only `out_of_time` is
voided. Lying about it gains nothing, because the expiry of that turn is voided as well.

## Inconclusive gates

The interface fixes six outcomes. `voided` promises a full refund and `rejected` a full forfeiture, so
an inconclusive turn is `abandoned`, with the reason code `inconclusive` and the fee of a withdrawal.

That charges honest people once the model converges. With a mean reward of 80 and a share p of
independent inconclusive verdicts, a turn earns 80(1 - p) - 10p(1 - p) - 100p², which is zero at
p = 0.56. So the network pauses at 16 of 32. Inconclusive turns that a group needs for one pause, from
20 million simulated turns for each share:

| The group's share of turns | 1/10 | 1/5 | 1/3 | 1/2 |
|---|---|---|---|---|
| Turns per pause | No pause in 2 million | 6,070 | 85 | 20 |

Counting distinct accounts is no defence by itself, since accounts are free. The minimum of 3 only
stops one or two badly configured machines from pausing a small network. Refunding the fees at a pause
was rejected, because a successful attack would then be free.

## The pay median

An audit's score entered the median at once, and stayed after an overturn. Removing it at the overturn
would still let it set the rewards of the turns audited in between. Scores now enter when the turn is
paid, which delays the median by one window.
