# Slow and failed machines at two versions a second

## Problem

The thresholds for a slow machine were constants from a time when a version took many seconds. A validator counted as slow above 4 s, and a leader handed over only for a gain of 250 ms.
So in release 0.5.0 a validator at a tenth of its speed kept every gate, and a leader at a fifth of its speed, or with lost packets, kept its role. The rate fell by a third to two thirds.
An undo stopped all submissions for its whole job, and for ever if no validator could complete it (F1786).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is the scale? | The median of the last 16 gaps between versions, from the ledger, so a new leader has it at once | The planned interval, which `init` only estimates |
| A late gate | A second validator also runs it after twice the median gate and 250 ms. The first verdict counts. | Running every gate twice would take an auditor's time for each version. |
| A slow validator | It loses the gates if its last two took a third of a gap, and twice as long as another's. | The same limit for audits: a slow auditor still adds capacity. |
| A distant leader | Its **lowest** recent round trip exceeds a follower's typical one by 25 ms, a twentieth of a gap and 30%. | Lowering the limit on typical round trips, which load inflates |
| A leader that stutters | Two separate round trips within 12 s exceed a follower's by 150 ms, a tenth of a gap and 50%. That follower must be about as fast as the leader's best. | See below. |
| A leader under load | Above 60% of a core, only the old limit applies, because the load would move with the role. | |
| An undo | The job runs beside the chain. If a version overtakes its report, slots pause while the same validator repeats it on the head, from its remembered decision. The pause ends after 2 s and twice the first job. | A protocol field for "prepared". The stale report already says so. Pausing when a job ends without a report would let a failing validator stop the chain. |

The ledger no longer refuses a submission during an undo. So a few turns train on an overturned version after its overturn, and a restore discards them too.
The checkers now require that an overturned delta remains only while its undo is pending, and that an undo waits for at most 64 turns.

## Wrong guesses

- **An upper quartile would show packet loss.** With 15% loss, TCP delayed only about one round trip in eight, by 200 ms. The leader stayed, and the gap was 0.78 s instead of 0.43.
  That quartile, with a limit of 80 ms, also moved the leadership three times in 8 minutes among three replicas that shared two busy cores. The present rule was not run there.
- **The gates followed a new leader.** They stayed on the far validator while the old leader was dead. Clients kept forwarding around it for 30 s, and so opened no channel, which also measures a validator's round trip.
  The gap was 0.65 to 0.85 s meanwhile. Forwarding now ends once the answering replica leads.

## Measurements

    python -m benchmarks.faults_at_rate scenarios/fastest-handoff.toml DIRECTORY --seed 100 --duration-seconds 16 --warmup-version-count 10

Five replicas in three sites, two validators and 13 devices with home links ran a tiny model. All shared four cores of a busy machine. This is one run of 4e0ab9f8, with each fault once, and no promise was broken.
A slow process was stopped for the rest of every 200 ms. Without a fault, the mean gap was 0.34 to 0.39 s, and about 0.1 s more after the undo, whose delta later gates also test against.

| Fault, for 16 s | Longest gap, s | Target | Mean gap in the second half, s | Turns lost |
|---|---|---|---|---|
| The leader is killed | 1.9 | 3 | 0.46 | 0 |
| The gating validator is killed | 0.9 | 3 | 0.39 | 0 |
| The leader's site is paused | 3.0 | 5 | 0.64 | One was refused by the gate. |
| Four of 13 devices, members first, are paused | 2.0 | 5 | 0.34 | Four |
| An undo | 1.0 | | 0.47 | 0 |
| A follower at 10% | 1.4 | | 0.39 | One was refused by the gate. |
| The gating validator at 10% | 1.1 | | 0.48 | 0 |
| A member at 10% | 0.9 | | 0.43 | 0 |
| The leader at 20% | 1.2 | | **0.72** | 0 |

Against 0.39 s, the slow follower, validator and member leave 100, 81 and 91% of the rate. **The slow leader leaves about half, until it hands over,** which took 11 s here and 9 s with seed 3.
With 15% packet loss, which nftables caused in that other run, it took 13 s, and the gap was 0.68 s in the second half against 0.49 afterwards. With 5%, the leader stayed, and 84% of the rate remained.
A leader in the farthest site handed over in both runs that began there.

The changes were not measured one by one. In release 0.5.0, the gating validator's kill cost 4.3 s, an undo 2.1, and that validator at 10% two thirds of the rate, at a median gap of 0.9 to 1.3 s.

## Open

- Detecting a stuttering leader needs two delays and 3 s of confirmation. More frequent probes would shorten that.
- A validator that has lost the gates gets them back only after an hour, or if the other fails.
- With 25M parameters, an inverse has 25 MB, and its repetition on the head encodes and uploads it again. That pause was not measured.
