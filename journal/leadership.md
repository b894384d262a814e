# Moving leadership

## Problem

Raft replaces a leader only when it loses its majority. On five replicas in three sites, three faults
left the majority intact:

| The leader | Result |
|---|---|
| Has 400 ms of delay | It kept leading, at 7 versions a minute instead of 45 |
| Has a disk of 15 operations a second | It was replaced only after 30 s |
| Is cut off from the validators | It kept leading, and the chain stalled |

A planned stop also cost a whole election, 1.5 s at these distances.

## Options

Only the last was built. The others were rejected on paper.

| Option | Finding |
|---|---|
| The leader resigns above a fixed latency, or without validators | It cannot tell its own fault from everyone's, so equally slow replicas, or a network without validators, would elect for ever. The winner is random, and can be as slow. |
| The leader judges by its followers' replies | Every round trip that it measures includes its own delay. A slow leader and a slow network look the same. |
| Followers campaign against a slow leader | Several can decide at once, and one with a bad link of its own would depose a healthy leader, which pre-vote exists to prevent. |
| Followers forward the validators' polls | It fixes one fault of three, and needs a way to pass on a mutual TLS identity. |
| All replicas exchange reports, and the leader compares itself with them | 40 small messages a second among five replicas. One process decides, and it names a successor that is known to be better. |

## Decisions

**A transfer skips only the pre-vote.** The successor needs the same votes as any candidate, so neither
Raft's argument nor that for old disks changes. What does change is that a successor can commit while the old
leader's last quorum contact is only milliseconds old. Ledger time and `refuse_lost_checkpoint` both read
that contact. Neither uses it as a lease: the clock counts only time before a contact, and a checkpoint is
refused only after a contact that is later than the request. Two mutants now show that the simulator would
notice if they did.

**A follower's evidence of validators is their search for the leader.** A validator whose poll is unanswered
already asks the other replicas who leads, so validators needed no change. The count is a lower bound, and
is zero while all is well. A successor that was chosen for its speed may therefore be cut off too. It then hands over
again, without waiting for its minimum tenure.

**Tenures back off.** Comparison and a 3 s confirmation do not prevent flapping if leading is what makes a
replica slow, as under overload. A fixed minimum tenure would either permit a handover every few seconds for
ever, or delay the response to a second, unrelated fault. The transfer request therefore carries the successor's minimum:
8 s, then 32 s, 128 s and so on while the tenures stay short.

**A slow leader is a network fault at once.** A holder can miss her deadline during the 3 s of confirmation,
and 400 ms of delay triggers none of the earlier signs of a disruption.

**Reports and handovers wait for rules version 2.** The previous release closes a connection on an unknown message, which
would disturb a rolling upgrade twice a second.

## Separate machines

Five replicas and three validators each had a 2-core virtual machine, in three sites with round trips of 70, 110
and 150 ms. Ten honest contributors ran on three more, at depth 4 and an interval of 2 s, beside 5 writes and 30
reads a second. Each fault lasted 35 s. The target was 80% of the version rate within 15 s, and no lost credit.
At 59db1f3:

| The leader | [Successor](../docs/consensus.md#slow-replicas) after | Versions a minute before | From 14 to 34 s | Longest gap |
|---|---|---|---|---|
| Has 400 ms of delay | 5.6 s | 27.2 | 27.4 | 4.7 s |
| Has a disk of 15 operations a second | 4.9 s | 28.3 | 27.1 | 3.8 s |
| Is cut off from the validators | 6.6 s | 26.8 | 27.0 | 8.1 s |
| Receives SIGTERM | 0.2 s | 27.6 | 27.7 | 3.1 s |

Each row is one fault of the same run. All 197 turns were accepted, none cost a fee, and no promise broke. In the 180 s before the
first fault, 124 of them with turns, leadership did not move. An earlier run on another task
**missed** both targets, with 14 honest turns refused by the gate.

The floor of a handover is two and a half round trips: the request, the votes, and the first commit. That is 175 ms
between the two nearer sites, and 140 ms within one. Without a slow machine, eight handovers took 140 to 230 ms. Nearly all the rest of an
outage is detection: 3 s of confirmation, after 1.5 to 2.5 s for the measurements to change or 3 s for a validator's last poll to age.

The first run used the task of `scenarios/faults-leader.toml`, with 24 calibrated steps but turns of 8 s. The gate
refused 14 of its 116 honest turns, each at a fee of 10, so it **missed** both targets. No turn expired or was voided, and no promise
broke. The second run used the default task with measured steps, another seed, and the same handover code.

| First run | Successor after | Versions a minute before | From 15 to 35 s |
|---|---|---|---|
| Delay | 5.5 s | 36.1 | 29.7 |
| Disk | 4.8 s | 36.9 | **24.5**, with two refusals |
| Validators | 6.3 s | 29.1 | 28.7 |

## Reads without a majority

With three replicas rebooted and one gone, reads timed out although the fifth answered. A client prefers near
replicas, and a quick `replica_recovering` counted as no failure, so it kept asking those. Now each refusal lowers a
replica's rank for that call, and reads avoid a recovering replica for 5 s. Twenty clients of each kind read side by side for 25 s,
with a timeout of 3 s and the fifth replica 150 ms away:

| Client | Answered | Timed out | Median | Maximum |
|---|---|---|---|---|
| Before | 108 | 109 | 1.35 s | 3.00 s |
| After | 1,744 | 0 | 0.16 s | 0.66 s |

## Wrong guesses

- **A mutant whose successor takes office without votes would fork the ledger.** The consensus simulator detects it in
  37 of 100 seeds, but the whole-replica simulator detected it in none of 190. It was replaced there by the lease mutant, and a check of
  `refuse_lost_checkpoint` after every step.
- **The usual mix of faults would find the two mutants quickly.** It took 20 s and 12 s. Runs of planned stops only, with a
  pause or a partition at the moment of the request, take under 0.4 s.
- **A slow disk is always visible.** An idle ledger writes nothing, so the leader stays until there is work.
- **A stop is complete once the server has shut down.** With handovers, 7 of 24 rolling restarts within one event loop
  left a replica unreachable. A peer's handshake had completed during the shutdown, and that connection
  answered pings for the stopped runtime. Since the transport closes it, 0 of 32 did.
