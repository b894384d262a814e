# Replacing and repairing replicas

## Problem

A machine dies for good, moves or leaks its keys. The number of replicas is fixed, so a replacement
keeps the index and increments a generation, and consensus sees it as an erased disk. The core already
refused an old generation once the entry was in its log. Four things were open: the order of the
operator's steps, stopping the old process, telling clients, and whether repair scales.

## Order of the operator's steps

| Order | Failure in between |
|---|---|
| Commit, then write the directory | The ledger names a key that nobody has |
| Write the directory, then commit | The operator can start it early. Its certificate alone makes peers fence the old replica, without the majority check. |
| **Stage the directory, store the key, commit, rename** | Repeating the command finishes |

Staging first means that an unwritable output or a wrong authority key fails before anything is
revoked. The request's nonce is the new public key, so a repetition is the same request. A repetition
with another address is refused: the first request may be in some logs, and peers keep the first
address that they see for a generation.

`--output` has no default. With a default derived from the generation, running a finished command twice
would revoke the machine that was just installed. Now the second run finds a full directory.

## Stopping the old process

A fenced replica cannot vote or acknowledge, but it kept serving its last state. Exiting when its own log
has the entry misses a process that was paused, and stops a leader before it has sent the entry.
Instead, peers refuse its connection with `member_replaced`, and it exits on that status. One rule
covers leaders, followers, restarts and validators. A replaced replica that reaches no peer cannot be told
from a partitioned one, whose reads may lag by design, so it keeps serving.

The first real run found that a process resumed after SIGSTOP logged a traceback for each peer, because
aiohttp answers buffered pings on closed connections.

## Telling clients

Clients reread the members only after a failure. A contributor talks almost only to the leader, so if
that is replaced last, all her addresses are dead by her first failure. Polling the members every minute
would cost 333 requests a second at 20,000 clients. A header with the sum of the generations costs no
request.

## Repair

Reading the first version showed these faults. None had appeared in a run.

| Fault | Change |
|---|---|
| Each of 4 workers took the first needed blob, so 4 unfetchable ones starved all others, new entries included | Queues that refill only when empty, and separate workers for new entries |
| Every step listed all missing blobs, and every loss sorted them | Counters and a heap |
| An unreadable sector ended the process, at every start | `EIO` counts as a lost blob |
| A full disk was logged as a failure of each peer | It is reported as the cause in the status |
| The scrubber idled for 20 times its wall time, so a pause of an hour stopped it for 20 | The idle time is capped at 60 s |
| Each process scrubbed from the first blob, so restarts could starve the last ones | A random start |
| Garbage collection waited on the event loop for a lock that a thread holds across fsync | It skips a locked blob |

Event loop time with 100,000 missing blobs, for the inventory alone, in three alternating runs on a
shared AMD EPYC:

| Operation | Before | After |
|---|---|---|
| Select and record one fetched blob | 29 to 31 ms | 0.005 to 0.006 ms |
| Record one lost blob | 46 to 59 ms | 0.002 to 0.003 ms |
| List the missing blobs | 11 to 23 ms, at every step | 69 to 74 ms, once per rotation |

Moving deletion to a thread was rejected: a concurrent upload could find the blob intact, and report it as
stored after its deletion. One suspected race is harmless. A blob can be collected while its entry waits
in memory for a write, but names are recorded before that write, which limits the acknowledgment.

## A contributor's address changes

A relay that silences existing connections showed a real loss. The client gave up on a silent connection
after 4 s, and then took the next dead one from its pool with a doubled timeout, so a 4 s lease expired.
Restarting the poll sooner would also restart the search for a new leader. A holder now keeps the poll,
and after 1.25 heartbeat intervals sends a second one on new connections. Any silence timeout also
discards the idle connections.
