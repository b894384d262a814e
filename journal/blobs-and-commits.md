# Tying blobs to commits

## Problem

A version is saved only when its weights are fsynced on a majority. Segments are tens of megabytes, so
they cannot travel in the consensus log without delaying heartbeats. The consensus prototype did not
cover blobs.

## Options

These were compared by reasoning. The deterministic simulation tests the one that was chosen.

| Option | Fault |
|---|---|
| The leader collects storage receipts from a majority, then proposes | A disk can be erased between its receipt and the commit. |
| Followers append at once, and acknowledge only when they have the blobs | A follower with the entry and without the blobs can win an election. If the old leader had the only copy, the entry can never commit and blocks the log for ever. |
| **A follower appends an entry only after it has fsynced the entry's blobs** | Chosen. |

The host cuts an `AppendRequest` before the first entry with an absent blob, fetches the blob on another
connection, and delivers the request again. A shorter or duplicated append is ordinary Raft, so consensus
needs no knowledge of blobs, and heartbeats keep flowing.

Blobs can also disappear after the append, through corruption or a partly erased disk. That needs one
hook in Raft, the acknowledgment limit: while a named blob is missing, the replica counts toward no later
commit, does not vote and does not lead. The same rule covers start-up, scrub findings and "all of its
ancestors". It was too strict in one case, an uncommitted entry whose blob nobody has; see
[deterministic-simulation.md](deterministic-simulation.md).

## Costs

- One flipped bit on the leader's disk causes an election.
- The entry that names blobs is the submission, not the acceptance. Replication thus overlaps nothing and
  precedes the gate, but a verdict commits without any transfer, any validator can fetch the segments
  from any replica, and a submission survives its leader.
- Rejected submissions were kept for ever, until [blob-retention.md](blob-retention.md).
- Later entries wait behind a transfer. Ledger time stops if that takes over a second.
