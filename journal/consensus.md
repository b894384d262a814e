# Consensus

## Problem

The ledger must keep every acknowledged entry when a replica returns with an old or empty disk.
Raft assumes that a disk never forgets. If A and B commit an entry while C lags, and B is then
restored from a backup, B and C form a majority that has never heard of the entry.

## Options, from the design prototypes

| Option | Finding |
|---|---|
| etcd 3.4 | Lost 100 of 200 acknowledged entries in that scenario, in 5 of 5 trials. A supervisor prevents it, but is a second distributed protocol that cannot be simulated with etcd |
| PySyncObj, NATS JetStream 2.9 | Acknowledged without any sync call |
| Raft in Python | Append median 3.7 ms against etcd's 2.6 ms on 3 replicas; lost nothing in the scenario |

The prototypes also compared recovery rules, as unsafe runs of 20,000: plain Raft 5,771, cold start
with a majority 4,654, recovery of empty disks only 2,478, catching up without a `Rejoin` entry 23,
and the full protocol 0. Omitting the roster also gave 0, although a directed schedule then elects two
leaders. We chose our own Raft with the full protocol, and both kinds of test.

## Decisions

**Replies are cumulative state.** The prototypes wrote before every send, so a 500 ms write delays a
heartbeat reply by up to a second, which exceeds the election timeout. A follower now replies at once
with three indexes (matched, durable, acknowledged), and again when a write completes. Only a change
of term or vote holds replies back. A sequence number lets the leader keep just the newest reply, so
an acknowledgment can also be withdrawn when a blob turns out to be corrupt.

**Vote requests do not wait for the candidate's write.** A request promises nothing, and votes name
the boot nonce. The candidate takes office only once its own vote is durable. The election timer does
not expire while a vote is being written. With writes of 500 to 1,000 ms, five seeds each had one
leader throughout.

**Retransmission compares send times.** The host cuts an append at the first missing blob, so a short
acknowledgment is normal, and answering it with a retransmission would loop at network speed. A batch
is overdue only when the follower has answered a request sent at least 100 ms later, with exponential
back-off. A test with a blob that takes 10 s, and 990 proposals meanwhile, allows at most 20 batches.

**The write counter compares ids, not counts.** Two simpler designs failed on paper:

- "The disk's count is at least the counter" trusts an old disk that has been written to while
  RECOVERING, and a disk copied from another replica.
- A lineage id plus a count survives those, but not a fork. Write 11 completes unrecorded, backup 10
  is restored and trusted, a different write 11 is recorded, and the first write 11 is restored.

Each write now stores its own id (boot nonce, count) and its predecessor's. The disk is current if
either equals the counter. macOS goes without: it has no tmpfs by default, and we had no machine on
which to test an alternative.

**Opening the log calls fsync.** A process killed inside a commit can leave a transaction that is
readable but only in the page cache. The next process would acknowledge it without writing it again.
This came from reasoning, and no test here drops the page cache.

**Checksums are chained.** With independent checksums, a lost page write can leave an old entry 30
before a new entry 31, each valid. Salvaging that would break log matching, which an old disk never
does. The format version is under the checksum, so a flipped bit cannot pass for a newer format.

## Split votes

The guess was that pre-vote and random timeouts suffice. They do on a local network, but at a 150 ms
round trip two replicas often passed the pre-vote together. Now a replica that grants a pre-vote
postpones its own campaign, unless it is already campaigning with a newer log or a lower id. It does
so once per term, since otherwise a replica that can send but not receive would block all elections.

Simulated time to a new leader's first commit, p95 (maximum) of 500 seeds, with this change alone:

| Fault | Replicas | Round trip | Before | After |
|---|---|---|---|---|
| Leader crash | 3 | 2 ms | 1,235 (2,155) ms | 1,205 (1,350) ms |
| Leader crash | 3 | 150 ms | 2,995 (5,610) ms | 1,770 (1,925) ms |
| Leader crash | 5 | 150 ms | 2,330 (4,190) ms | 1,580 (1,825) ms |
| Power loss | 5 | 150 ms | 3,859 (5,290) ms | 1,665 (1,930) ms |

## Defects that testing found

- In 11 of the first 2,000 seeds, a vote that was waiting for its write was sent after a blob had been
  reported missing. Setting the acknowledgment limit now cancels it.
- Of 8,696 single bit flips in a 28 KiB log, two made opening raise instead of salvage. Both were in
  the schema. The row of entry 1 was a valid hard state row, because the two checksums had the same
  prefix. With separate prefixes, 5,741 flips were salvaged and 2,955 had no effect on the log.

## Strength of the simulator

The first fault mix was so harsh that clusters rarely had a quorum: 4.4 leaders per seed, and 5% of
starts trusted. Adding recovery periods and cutting off new leaders, with a fault phase of 16 s instead
of 12 s, gave 7.9 leaders and 13%. The production node then passed 20,000 of 20,000 seeds, with 157,215
leaders, 1.5 million committed entries, 25,095 lost writes and 1.6 million cut appends.

| Mutant | Failing seeds of 500 | Directed test that runs it |
|---|---|---|
| Contact time from a reply's arrival | 490 | |
| No timed retransmission | 227 | |
| Acknowledges before the write | 197 | |
| Trusts every disk | 161 | Old or empty disk beside a lagging peer |
| Ignores the acknowledgment limit | 132 | |
| Commits an earlier term by counting | 2 | Figure 8 |
| Votes twice in a term | 1 | |
| No `Rejoin` | 1 | Deposed leader |
| No roster | 0 | Successive disk losses |

Random schedules are weak on the last four, so each of those rules also has a directed or unit test.
The simulator's blob fetches always succeed eventually, so it does not cover a blob lost everywhere.
