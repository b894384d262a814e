# The history checker

## Problem

`ledger verify` replays the ledger through the state machine that wrote it. It finds an altered
file, but it agrees with any bug in that state machine, and it cannot see what clients were told: a
lost acknowledgment, a stale read, or a window that ran during an outage all leave a valid ledger.

## Options

| Option | Decision |
|---|---|
| Assertions inside the replicas | They exist, but they share the replicas' view and their bugs. |
| A general linearizability search over the history | Not built. The search is exponential, and unnecessary here: the ledger publishes its order, and each response names the index that it reflects. |
| Compare each response with the final ledger at that index | Chosen. A demo's 2,479 records and 258 entries load and check in 0.06 s. |

The checker parses plain JSON and computes hashes with its own code. Import-linter forbids both
`mirelay.ledger` and `mirelay.protocol` in it. Each of its 19 checks has at least one doctored run
that fails it, and a test fails if a check is added without one. No deliberately broken build has
been run against it.

## Decisions

**The books identity alone cannot fail.** Every transfer has a source and a destination, so any
list of transfers sums to zero. The checker therefore tests what can go wrong: a negative balance,
a settlement whose transfers differ from its amounts, and credits that enter or leave without a
signed request at that index.

**Two reads do not bound the speed of ledger time.** Reads may lag, so a stale read followed by a
fresh one looks like a fast clock. A read only shows that its entry existed by the time of the
response. The other bound comes from writes: an entry cannot exist before its request was first
sent. The check pairs each write with all reads of later entries, in one pass with a running
minimum, and subtracts the recorded intervals without a majority.

It needs a tolerance, because an entry carries the time of the leader's last quorum contact. The
tolerance of 0.5 s, two maximal clock steps, was fixed before the first run. Findings on two correct
runs with smaller values:

| Tolerance | Demo on 2 cores | Run with a 9 s outage of the majority |
|---|---|---|
| 0.5 s | 0 | 0 |
| 0.1 s | 0 | 1 |
| 0.05 s | 21 | 7 |

Adding 3 s to every entry after that outage is reported. The first second of each outage is excused
for the leader to detect it. That run did not need the allowance, since the clock advances only on
quorum contact, so it could be tightened.

**Outages are recorded conservatively.** Anyone may kill or restart a replica, so the harness
records from the first to the last of consecutive refused connections. A timeout is not evidence:
an overloaded replica may still be voting. A paused or partitioned replica therefore needs an
`Outage` record from whatever injects that fault.

**Concurrent reads are not ordered.** A response is compared only with responses that the same
client received before it sent the request. A response that the client library discarded counts as
an unknown outcome, and a request counts as refused only if every attempt was definitely refused.

**The export follows a write.** A lagging replica could otherwise export a ledger that is shorter
than what an actor saw, which would look like a lost entry.

## What went wrong

- The first recorder stored every decoded body that was a struct, and downloaded byte ranges are
  structs. One demo wrote 335 MB of history. It now stores wire messages only.
- Scripted accounts first joined the queue up to one round of honest turns before the end. On 2
  cores, the last one was called but got none of the remaining five turns, apparently because
  honest contributors obtained each new head first. The margin is now two rounds. Having the
  harness choose each holder would make the schedule exact, but would bypass the scheduler that the
  run is meant to measure.
