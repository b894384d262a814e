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

