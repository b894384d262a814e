# A ledger that outlives its code

## Problem

At 4cd41ba the log stored commands. Each replica computed the events, English sentences included, and
hashed its own encoding of them. A replica with one reworded sentence served another hash at the same
index, and `network status` called that healthy. Clients hashed their own encoding of entry 1, so a new
field of `Parameters` changed the network id. [Stored ledgers](stored-formats.md) detected such a change in
a test, but gave no way to make one. The next changes delete the standby and most fees.

## What the log stores

Only the last option was built. The others were rejected by reasoning.

| Option | Replay needs | Why not |
|---|---|---|
| Commands, with events as codes and the previous hash | Every rule and encoding ever released | Nothing could be deleted, and a fork shows one entry late, after its hash was served. |
| Commands, with a hash of the commands alone | The same | Replicas could agree on every hash and differ in balances. An export's events would be unauthenticated. |
| Commands and events, which followers only apply | The meaning of events | Two releases with different rules would take turns as leader without notice. |
| **Commands and events, which every replica decides again unless their rules are retired** | The meaning of events | |

Replicas compare decoded events, not bytes, so a new field with a default is no difference. They compare
after the commit, because only then do they have the state. So a leader with wrong rules can commit one
entry that stops every follower, until they run its code. That costs time, and serves no second history.

The leader must decide a batch without changing committed state. An undo log needs an inverse of each
event, and applying early would let reads see an entry that may be lost. The state was already paged for
snapshots, so a fork copies the small fields, and each page at its first use. It follows the struct's
fields, so new state needs no code.

Consensus appends `Rejoin` entries before their predecessors are applied, so nobody can encode them in
advance. Leaving them out of the ledger would have separated the two indexes everywhere. They are literal
byte templates instead. For that, a cold start now always gives `payout_hold_changed`, even during a hold.

## Cost

`python -m benchmarks.entry_cost`, three alternating runs, on a 32-core machine at a load average of about
30. It times `ReplicaCore` alone, without signatures, disk or network. Requests join and leave the queue.

| Per entry | 4cd41ba | Format 2 |
|---|---|---|
| Leader, 1 request | 195 to 220 µs | 338 to 390 µs |
| Leader, 128 requests | 9.3 to 11.2 ms | 13.8 to 14.5 ms |
| Replay, 1 request | 40 to 52 µs | 36 to 49 µs |
| Replay, 128 requests | 3.1 to 5.9 ms | 4.2 to 4.4 ms |
| Log bytes, 1 and 128 requests | 407 and 46,445 | 768 and 76,928 |

The leader decides each entry twice. Adopting the fork at the commit would save that, but give the leader
a path that followers do not run. `state.sqlite` still keeps a copy of each entry, because the log has no
body for `Rejoin` and format 1 entries.

## Format 1

| Question | Chosen | Rejected |
|---|---|---|
| Old logs | Left as they are. A frozen package computes each body during the replay, and today's state applies its events. | Rewriting them at start. That needs an atomic swap, a rule for uncommitted tails and a second path for backups, and an existing backup would no longer be a prefix of the log. |
| The frozen code | 980 lines on plain JSON values, without msgspec | A copy of the released modules and their types, which is more than twice as long |
| The boundary | One fixed entry that activates rules 2 | Trusting the first format 2 entry's events, which would let it hold any payment |
| Open turns | They settle under rules 2, with their own parameters | Rules 1 until they close, which would keep accepting verdicts that are not bound to their subject |

A rewrite can differ from its original, so it was compared with 4cd41ba on 720 ledgers of 37,634 entries:
every history of that commit's ledger, payout and request-fuzzing tests, 300 simulator seeds, and texts with
all characters up to U+11000. Every hash was equal. So was every field of the final states, except the
wording of stored refusals. The only miss on the way was one archived refusal that quotes msgspec's error
message, which shows that a library upgrade could have changed a format 1 hash too.

Replaying 25,632 entries with 40,000 accounts and 5,000 turns in memory took 14.9 to 16.1 CPU-seconds and
151 MB, against 10.4 to 11.1 s and 90 MB at 4cd41ba (three runs each). The frozen state is not in snapshots.
A replica that restarts from a snapshot before the boundary rebuilds it in one blocking step.

The first archive had an open turn but no owed fee. `open-turns/1.tar.xz` was written by 4cd41ba for that.

Deleting the standby will touch two places here. `conversion.py` must map or drop the old events, and the
boundary entry must then void open standby turns and pay owed fees. Both can change until format 2 is released.

## Activation

Followers report their newest rules in each append reply, and validators in each poll. The leader refuses
an activation until all have reported. Declarations in the ledger would be verifiable offline, but would
outlive a downgrade, and a check in the operator's command would not bind other clients.

`python -m benchmarks.rolling_upgrade` builds a next release with a reward cap of 37, a new parameter and a
reworded receipt. Under 50 writes and 200 reads a second, with 20% cheaters and 10% vanishing, it kills and
upgrades 3 replicas and 2 validators in turn, activates, and then starts the old code once more.

| Seed | Entries | Audits before, across and after the activation | Their highest rewards | Promise violations | Honest turns with a fee | Longest handoff gap |
|---|---|---|---|---|---|---|
| 1 | 3,302 | 18, 1, 26 | 100, 100, 37 | 0 | 0 | 9.2 s |
| 2 | 3,587 | 19, 1, 25 | 100, 100, 37 | 0 | 0 | 7.0 s |
| 3 | 2,664 | 19, 1, 25 | 100, 100, 37 | 0 | 0 | 8.9 s |

All 15 early activations were refused, and all 6 downgraded processes exited and said to upgrade. The gaps
include the cheaters' turns. An earlier run with seed 0 failed in the script, which expected that message on
the last line. Under load, asyncio's warning about a pending request task can follow it.

## Wrong guesses

- At first, an entry counted as retired by the active version alone. But an entry after the activation can
  settle a turn under the old rules, so a release without them would have stopped there. Open turns now count.
- At first, clients refused every entry of later rules. They decide nothing, so they now read what they can.
- Making reply types lenient does not work, because `Parameters` and `Member` are in signed requests too.
  The types stay strict, and a reply's decoder removes unknown fields after a failed attempt.
- A refusal inside a batch now stores only its code, so its message has lost the values. The leader refuses
  most requests before they reach an entry, and those messages are as before.
