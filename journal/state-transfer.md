# State transfer

## The problem

A replica with an empty disk received every entry through consensus, asked the leader about every blob that an entry had ever named, and applied every entry.
At 100,000 versions it had 7% of the log after 180 s, while the leader had sent 11 GB and commits took 2.6 times as long.

## Method

`python -m benchmarks.aged_network DIRECTORY 100000` writes a valid ledger with 1,228 parameters: 500,000 entries, a log of 690 MB, a compressed state of 150 MB, and 1,056 unarchived versions.
`python -m benchmarks.state_transfer DIRECTORY` empties one of three replicas, and commits a request every 0.1 s. The commits before are those of 15 s with the same two replicas.
Each replica had one virtual core of a fully loaded machine, and all shared one disk. The runs of the old code were not alternated with the others, and are single.

| Code | Link | Until it votes, s | Sent, MB | Leader, CPU s | Median commit before, ms | Meanwhile |
|---|---|---|---|---|---|---|
| Before | Loopback | 7% after 180, so about 2,400 | 11,112 by then | 143 | 14.3 | 36.8 |
| No resending | Loopback | 20% after 180, so about 900 | 187 by then | 54 | 15.5 | 15.8 |
| Transfer | Loopback | 28.8, 34.3, 32.4 | 887 | 6 to 7 | 17.3, 15.3, 16.2 | 15.8, 16.6, 17.7 |
| Transfer | 100 Mbit/s | 87.6, 86.3 | 892 | 15 to 16 | 16.8, 14.5 | 43.5, 41.8 |
| With the shorter queue (final) | Loopback | 31.8, 29.8, 29.3 | 887 | 5 to 7 | 15.3, 14.9, 15.5 | **20.1**, 17.6, 16.1 |
| With the shorter queue (final) | 100 Mbit/s | 85.4, 86.9 | 893 | 16 | 15.7, 14.8 | **20.7, 19.4** |

The aims were 180 s, and commits slower by at most a fifth. The first holds everywhere. The second holds in five of six runs on loopback, and **not behind the shaped link**.
That link is one queue for all traffic, which a commit crosses four times. A source's own uplink would be crossed once. No run had propagation delay.

## Where the time goes

| Phase, s | Loopback (one run) | 100 Mbit/s (one run) |
|---|---|---|
| Start of the process, and the benchmark's polling | 3.5 | 3 |
| State | 6.4 | 25.8 |
| Log | 9.6 | 45.7 |
| Blobs | 0.7 | 1.7 |
| Installation | 8.3 | 10.5 |
| Remaining entries and `Rejoin` | 0.2 | 0.3 |

At 100 Mbit/s the download takes 73 s, of which the bytes need 71. Nothing is compressed. On loopback, the pacer holds the source's event loop at 55% of a core.
The installation inserts every row through SQLite's write-ahead log. Renaming a ready database would save most of it, but only for an empty disk, with a second code path.

With 900 unarchived deltas of 290 kB, 260 MB in all, one run took 7.1 s on loopback. At 100 Mbit/s it took 24.9 s, of which the bytes need 22.2, and the median commit rose from 15.3 to 19.2 ms.

## Resending

A follower accepted a batch only up to the first entry whose blob it lacked, and rejected the batches behind it. The leader then rewound, and sent its whole window again.
The follower now holds all consecutive batches, and reports `is_holding_entries`, during which no batch is overdue. In the simulator, 3,105 entries had cost 337,266 copies, and now cost under 1.1 each.
A prefix is released only with the leader's next request. Releasing it at each stored blob would reset the election timer for as long as a dead leader's window lasts.
This alone leaves the replay, at about 550 entries a second.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do entries enter the log? | At a start, before a node exists. The result equals a log that consensus has extended. | Into the running node: its inventory, ledger, members and proposer would all need a second way to start. |
| What runs during the download? | The node, with a frozen log | Nothing: an ACTIVE replica's vote would be missing, and a cold start needs every replica. |
| A conflicting suffix? | Consensus replaces it first, and a transfer only appends. | Truncating in the transfer would repeat the checks for two histories. |
| Which history? | The leader confirms the chained checksum at the state's index. | Trusting a serving follower: after a disaster recovery, nobody serves until the empty replicas have caught up. |
| The state's format? | Keys and values from a RocksDB iterator, which verifies every block | Its files are about half as large, but would copy damage unread, and need a checkpoint directory at the source. |
| Blobs before or after the log? | Before, so that a log still implies its blobs. One that the source has deleted is left to the repair. | After: a sole survivor could have the newest log without its weights. |
| Checkpoints and averages? | They have their own downloads from peers, and the base checkpoints precede activation. | |
| Is the state verified against the log? | By its log checksum, and by deciding every later entry again | A replay is what the transfer avoids. Replicas do not lie. |

The same trigger covers a replica that has the log but no usable snapshot. It copies only the state, where a replay took 550 s.
After a change of the snapshot's schema, the first replica of a rolling upgrade must still replay.

## The trap: a transfer can hide an old disk

A replica that returns to an earlier machine has a matching write counter and an old disk. Peers notice that by a `Rejoin` of an unknown process **after the disk's commit index**.
A transfer moves the commit index past that entry. So `create_transfer_write` clears the counter before it stores such a `Rejoin`. Without that, a third of 300 seeds lost an entry or elected two leaders.
Clearing the counter in every transfer would be simpler, but stops the ledger if the lagging replica is needed for a majority.

## Yielding

With three replicas and one empty, every commit needs the source. At 10,000 versions, commits first took 19 and 43% longer, presumably because the log's thread waited for the interpreter lock behind each frame.
With the source pausing during its own log writes, three runs differed by -7 to +3%, and took no longer.

The pacer aims at a queue of 8 ms at 100 Mbit/s, which suits commits across regions. During a transfer, the delay of a path is now multiplied by 80 ms over its round trip, from 1 to 8.
Behind the shaped link, that cut the added time of a commit from 27 to 5 ms, at the same throughput. The factor 8 was the only one tried.

## Tests

| Simulator and schedule | Seeds from 100 | Transfers | Failures |
|---|---|---|---|
| Consensus, `state_transfer`, with moved replicas | 3,000 | 8,942 | 0 |
| Consensus, `member_transfer`, with changes of members | 1,500 | Not recorded | 0 |
| Deterministic, `state_transfer` | 1,200 | 2,455, of which 806 to ACTIVE replicas | 0 |

The simulators run the trigger, the pause and the log write, but model the downloads. `tests/end_to_end/test_state_transfer.py` breaks each real download, and `tests/replica/test_transfer_staging.py` interrupts the installation at every step.
No test cuts the power of a real disk during a transfer. A source that trickles without a silence of 10 s is not replaced.

## Reboots

A write counter that survives a reboot was considered for [F1789](bugs/F1789-reboot-waits-for-all.md), and not built. On the data disk, it returns with each snapshot of that disk, and so proves nothing.
No smaller quorum is safe either: with f or more RECOVERING replicas in it, only all N are certain to include an intact copy of each commit.
