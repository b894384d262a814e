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

### Disruptions on demand

The full-size run recorded disruptions without a fault, and a vanished holder was voided instead of fined.
Any commit that took over 1 s was a disruption, and a submission commits only when a majority has its
segments. Prefetching removes that wait for a holder who streams. A cheater need not stream: she uploads
everything at once and submits, and every other turn in training can then be abandoned for free. A test
with delayed blob downloads reproduced it.

| Option | Verdict |
|---|---|
| A longer limit for commits | A larger upload or a slower link exceeds any limit, and holders pay for real outages. |
| Propose a submission only after the followers have its segments | Other requests would not wait either. But it needs acknowledgments outside consensus, and a new rule for the deadline of a submission that waits. |
| **Stop ledger time, but record no disruption, while the proposal names segments** | Chosen |

That harms nobody. The leader still renews leases, a quorum still answers, and no deadline approaches
after the first second, which a faster commit could always use. A lost quorum, a leader change and any other
stalled commit remain disruptions.

Reading the path showed a second way. An upload's disk write of over 0.5 s was a disruption, and the last
chunk hashes and syncs the whole segment, whose size the holder chooses. For 100 MB that took 0.08 to
0.11 s here, but it needs 0.8 s on a disk that writes 125 MB/s. The limit now adds the size at 20 MB/s.

With these changes and the next section's, 4,000 seeds of the deterministic simulator, from 600,000, had no
violation at 5eb4a64. Neither change was run across sites. A burst that delays the replicas' heartbeats by 0.6 s is still a
disruption, because contributors' heartbeats may be delayed with them.

## Calls that are abandoned

Going offline is no missed call. So a group could stay available until it was called, go offline, and
return. With enough senior tickets it filled the draw for ever. **A wrong guess:** that 256 tickets are
enough. Each offline member leaves a position in the draw to an honest ticket, so the first test passed
without a fix. With 384 tickets and 64 calls at a time, the honest contributor got no turn in 40 steps.

| Option | Verdict |
|---|---|
| Count it as a missed call | Closing a laptop twice would cost up to 83 days of seniority, and a ticket must survive going offline. |
| Exclude the account for some time | A short queue would idle beside a willing contributor. The time must also outlast one pass over the group, which depends on the group's size. |
| A fixed deferral | The group returns all at once, and stalls the chain again in each period. |
| **Rank it at the back for 256 turns, doubled at each repetition** | Chosen |

The first abandoned call is free, like the first missed one, and a turn clears the count. The deferral is
counted in turns, so the group cannot wait it out during its own stall. 256 turns is the mean wait of a ticket
that is already in the draw. It is the leader's soft state, and the ledger's ticket is unchanged.

The group still gets two free calls for each ticket, exactly as by missing them online, and again after
a leader change. Removing that would need a price for a missed call.

## Gates behind other jobs

A validator finishes its job before it takes a gate. That was left as it is, from the full-size run's
medians and not from a new measurement. An audit starts at an acceptance, 18.5 s after the submission, and
takes 7.4 s. The next submission comes a turn after the previous one, so 154 s after the audit has ended. A spot check
is one more gate, and fits too. If turns are so short that gate and audit do not fit, the validators'
throughput is the limit, and the audit backlog stops assignments in any order of jobs.

A challenge can start at any time, and delays a gate only if every validator is busy. The successor
trains provisionally meanwhile, so the chain loses that time only if the gate rejects. Preemption would need
a cancellation point in every evaluation, and would let a stream of gates starve the audits that payments
wait for.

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
