# Telling one history from another

## Problem

A client stored only the highest ledger index that it had seen. After a restore from a backup it got
`replica_behind`, as from a slow follower. Once the new ledger had passed that index, it continued
without notice, although turn ids and versions now named other content. Signed requests had the same
fault: they are public, so anyone could send a lost `withdraw_turn` or `revert_version` to the new ledger.

## Who compares the hashes

These options were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| The client reads its entry again at each start | One more round trip, and a running client is unprotected |
| The response echoes the hash at the client's index | A write is applied before the client can compare |
| A restore counter in every response | Replicas cannot tell a restore from a reboot of their majority, so reboots would stop every client |
| The request carries index and hash, and the replica compares | No round trip, nothing is applied first, and a client that saw no lost entry is not disturbed |

A replica keeps all entry hashes in a paged list of its state snapshot. The check takes 4.3 to 4.6 µs
per request with the page in memory (5 runs of 3,000 calls, one AMD EPYC core).

Two paths would have moved a checkpoint to the other history silently:

- **Unchecked responses.** `GET /v1/replica` and refusals such as `rate_limited` used to advance the stored
  index. A replica now sends the hash only after the check, and the client stores only such pairs.
- **Two processes with one directory.** `status` can store a lost entry that a waiting `contribute` never
  saw, which would then overwrite it. A client therefore reads the file before each request (15 to 16 µs)
  and sends both checkpoints. Adopting the higher one would fail the other way round: a running process
  would inherit another's acceptance, and keep its stale caches.

## A ledger that is still shorter

No hash can be compared, and a follower or a deposed leader may merely lag. A timeout would stop honest
clients during a partition. Terms do not help, since a restored ledger reuses them too. Committing a
barrier entry would let anyone grow the log. The leader uses the condition of Raft's ReadIndex instead:
if a quorum answers a heartbeat sent after the request arrived, its log has everything committed before.
The existing 2 s wait covers that, with no further message.

A client that reaches only followers keeps getting `replica_behind` until the ledger passes its index.
Nothing is applied meanwhile.

## Lost requests

A header cannot stop a replay, so the signature must cover the checkpoint. The first plan was a field of
the payload. But the request id is a hash of the payload: a retry after a restart would have had a later
checkpoint and another id, so `network fund --reference` and a pending withdrawal would have been applied
twice. The checkpoint is a field of the signed message instead, inside the signature and outside the id.

A lost request whose checkpoint precedes the backup can still be replayed. Every turn and version that
its signer had seen then exists unchanged. An operator types version numbers from elsewhere, so operator
commands read the ledger once before they sign.

## Caches

| State | After a restore |
|---|---|
| Version records, histories and parameters in memory | They belong to one client, which cannot cross to another history. The synchronizer's own detection, which only contributors used, is removed. |
| Weights and segments on disk | Verified by hash on every use |
| A saved submission | Deleted on acceptance: under a reissued turn id it would forfeit a deposit |
| A validator's checkpoint | Only in memory. Nothing on its disk depends on the history, and storing it would put an fsync before each gate. |
