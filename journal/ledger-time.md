# Ledger time, and who pays for an expired lease

## Problem

Windows and deadlines need a clock. Wall clocks can be hours wrong, a paused leader wakes up with a large
monotonic jump, and time without a majority must not count, because nobody can challenge during it.

## Options

| Option | Fault |
|---|---|
| Count committed ticks | An idle network grows its log for ever, and the resolution is the tick interval. |
| The leader's monotonic clock while it believes that it leads | A cut-off leader counts up to an election timeout, and a paused one counts the whole pause. |
| Advance when a majority's replies arrive | Replies that waited in a socket buffer during a pause look fresh. |
| **Advance by the send times of requests that a quorum answered, at most 250 ms per step** | Chosen. |

Answered heartbeats do not prove that a challenge could commit: a majority's disks may hang while their
heartbeats flow. So the clock also stops while a proposal has been uncommitted for over a second.

A new leader resumes from the last entry and loses the time since then, which only lengthens windows.
While turns are open, the leader records the time eight times per window, so that frequent elections
cannot postpone pay for ever. An idle network writes nothing.

## A window starts at its commit

With 400 ms of delay on the leader, removed after 50 s, 3 of 1,324 rewards were paid before their window
had passed in real time. Two errors add up. An acceptance carries the time of its proposal, one round trip
before anyone can see it. The clock also trails real time by a round trip, and so runs faster than real
time while that round trip shrinks. The simulator compared payments only with ledger time, and allowed
the clock 700 ms of lag, so it could see neither.

| Option | Result |
|---|---|
| Add a margin to each window | Not built: no margin is right for every delay, and safety would depend on timing. |
| Start the window at the next entry | Not built: it leaves the second error, and `version_accepted` could not state `window_end_ms`. |
| Delay only the payment | Not built: a challenge in the delay would still be refused, and a new leader would not know the delay. |
| **Count no time from the proposal of a verdict until its commit** | Chosen. Only quorum contacts sent after the commit advance the clock. A new leader starts in the same way. |

The simulator now requires a whole window of simulated time between an acceptance's commit and the
proposal of its payment. The old clock fails that on 150 of 1,000 seeds, and the new one on none. The cost
is that ledger time loses about two round trips per version, which lengthens every deadline by as much.

## Abandoned or voided

An expiry costs a fee only if the network was demonstrably working. The turn is voided instead if, since
its assignment, the leader changed, the clock stopped or the leader could not store an upload promptly, or if there
was half a lease in which no contributor at all reached the leader. The last case is a leader that is
cut off from clients but not from its peers.

Voiding a turn that the holder never acknowledged was considered and dropped. A voided turn keeps the front
of the queue, so one account could stall the chain for a lease at a time, for free and for ever. Instead,
assignment requires a poll within the last two heartbeat intervals.

## A contributor on the minority side

A site with two of five replicas and one contributor was cut off for 8 s. The leader kept its quorum
and its other clients, so none of the causes above applied, and the turn paid 100. The deterministic
cluster reproduces it (`test_holder_who_is_cut_off_with_a_minority_pays_nothing`). The options were
decided by argument.

| Option | Fault |
|---|---|
| The client reports that it was cut off | Anyone can claim that. |
| Minority replicas record the polls that they refuse | The evidence arrives after the expiry, which would need a refund. While one replica stays isolated, anyone can poll it for an excuse. |
| No expiry costs a fee while a follower is down | A dead replica excuses every dropout. |
| The loss of a follower disrupts every open turn | It also excuses a holder who polls throughout and stalls. |
| **The turn and a follower are both silent for half a lease, starting within one lease of each other** | Chosen. |

The tolerance covers a last heartbeat up to a quarter of a lease before the cut, and an assignment up to
half a lease after it. A dropout that coincides with a replica's crash is excused too, and a replica that
keeps crashing excuses one each time. A contributor who loses the leader long after the site's replicas
did still pays: the leader cannot distinguish that from a dropout.
