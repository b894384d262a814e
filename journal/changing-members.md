# Adding and removing members

## Problem

A network kept the replicas and validators of its genesis entry for ever. `network replace` moves one index to another machine, but a network that began with one replica
could never tolerate a failure, and could not even move that replica without a stop. The number of replicas was read from `config.toml` and from the length of an invite.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Protocol | One voter at a time, effective on append, after a commit in the leader's term | Joint consensus: the operator changes one machine at a time anyway, and the unanimous quorum of recovery would need a joint form too |
| Where the voters are stored | The ledger's events, which consensus reads through a callback | A third kind of log entry: it needs a new log format, and clients and `ledger verify` need the members in the ledger anyway |
| Ids | Never reused, with gaps | Reuse with a higher generation: an empty successor would count in the unanimous quorum of an old configuration |
| Who promotes | The leader | The command: it would have to outlive the copying of the directory and the transfer |
| Removing the leader | It hands over, and the client's retry reaches the successor | A leader outside its own configuration: every quorum rule would need a second case |
| Telling clients | A removal leaves a higher generation, and an addition starts above 0, so the existing sum in `Mirelay-Replacements` grows | A second header and a second file of revocations |
| An interrupted `add` | The new directory is the record | A plan file as for `replace`, which needs it because a new generation fences the old replica. An unknown id fences nobody. |
| Members after a restore | Those of the backup. `reissue-keys` covers every directory. | A set that `reissue-keys` imposes: consensus would ignore its log until `accept-restore` has caught up |

These were weighed, and only the chosen ones were built. `replace` stays, because it keeps an index and works for a dead replica of five without a sixth machine.

A removed replica never receives its own removal. If it did, and the leader then failed, it would have the longest log, refuse its vote, and be unable to campaign.

## Old disks

Raft's proof assumes disks that never forget. Here, all replicas of a configuration together may elect a leader although their disks are old, because a majority of them is intact.
That fails for an *earlier* configuration. After a growth from one replica to three, one old disk is within the guarantee. But if it is the first replica's, from the time when it was alone,
it is all of its configuration, and elects itself. Two old disks of five do the same for the configuration of two.

Nothing inside the data directory can reveal that, and the write counter of a single replica is inside it. So each replica records the index and term of the last applied change beside its keys.
A log without that entry is treated like a damaged log that has lost a committed entry, for which the rules existed. The systemd unit allowed writes only to `data/`, and now also to `members/`.

A restore and `--accept-data-loss` at first deleted the record. A replica that was seeded with `--keep-keys` from a backup of its time alone then started a second history.
Now only reissued keys outdate it. A learner of a single replica had also taken its whole log for committed at a start, as that replica does, although the leader sends an entry before it has stored it.

Waiting for peers before a single replica elects itself was rejected: it slows every start, and fails in a partition. A rollback of the whole directory of every replica of an earlier configuration remains undetected until
the replicas meet, and is a known issue.

A second case needs no rollback of the record. Replicas 0 and 2 commit the change from two voters to three while replica 1 lags. If replica 0 then loses everything, 0 and 1 are all of the old configuration.
Requiring the old majority for that commit would close it, but a successor that does not know of the commit would then need both old voters. The guarantee instead counts a voter as failed until it has stored the change.

A single replica keeps its write counter on disk, and others in `/dev/shm`, so the counter moves with the change. Its clock id had been on disk too, which was harmless without peers. With a learner, a reboot would have looked
like a restored memory snapshot, so a counter on disk now stores none.

## Simulation

`python -m tests.consensus.simulator --schedule member_changes --first-seed 100 --seed-count 6000` runs the mixed faults from 1, 3, 4 and 5 voters, with the leader's real conditions for promotion and removal. Half of the seeds
skip the check before a removal, because safety must not depend on it. Removed replicas keep running.

No seed failed. The runs committed 14,425 changes of the voters, at least 561 of each step between one and six, under 12,396 old or empty disks, 9,854 crashes, 1,638 restarts of all replicas and 32,291 partitions.

| Missing rule | Failing seeds of 500 | Violations |
|---|---|---|
| A commit in the leader's term first | 21 | Lost entry |
| One change at a time | 76 | Lost entry 73, two leaders 3 |
| The learner counts toward no quorum | 170 | False contact 145, commit on a minority 24, no progress 1 |
| Promotion only when current | 239 | Early promotion |
| The record outside `data/` | 24 | Lost entry 15, two leaders 9 |

The first mutant survived 100 seeds of random partitions. It needs a new leader whose first entry does not reach one of its voters, and a partition always came too late for that. A fault that drops only appends exposes it.

The first run of 6,000 seeds reported one early promotion (seed 2412). The learner had started on a copy of the leader's disk, and the check credited a replica only with entries that it had written itself. It now credits copied ones.

## Real processes

One scripted contributor relayed the hand-made model at about seven versions a second, with everything on three cores. The commands grew the network from one replica to five, and then removed the leader four times.
The log had 5,000 entries at first, so each new replica used the state transfer.

| Two runs, four changes each | Duration | Longest gap between versions |
|---|---|---|
| No change | | 0.15 and 0.16 s |
| `add replica`, its start, and its promotion | 4.8 to 6.6 s | 0.21 to 0.54 s, and once 1.67 s, at the fifth replica, without an election |
| `remove` of the leader, until its process has exited | 1.6 to 3.3 s | 0.22 to 0.61 s |

Five further runs killed each command twice at a random time, and a random replica after each kill. Four ended with a verified ledger, no cold start, and only paid turns. Their longest gap was 5.2 s, with one or two voters, where
a killed replica stops the ledger until it has restarted. In the other, the script did not repeat a submission that failed during a handover, and stopped. It did not record the error, and that did not recur.

The same runs showed the limit of learning by contact: an idle client that knew only replica 0 was cut off by its removal. It needs a new link.
