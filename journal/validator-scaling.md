# Validators at a version every 4 s

**The targets are missed:** a gate of 0.3 s, and a quarter of the contributors' CPU time. The changes below are in the unmerged commit
"Keep gates on one validator, and spread audits by gradient". None was timed, alone or together.

## The problem

One run of 12 turns without these changes, on a shared machine: one validator, a three-block cut of dinov2-large at 112 pixels,
25M trained parameters, bfloat16, 100 classes and 1,024 secret examples. CPU seconds are the process's, so they include concurrent jobs.

| Job | Wall, s | CPU, s |
|---|---|---|
| Gate | 2.6 to 5.4 | 2.9 to 8.0 |
| Audit, 11 of 12 | 4.7 to 17.7 | 8.0 to 31.8 |
| The audit beside the first steering job, whose backlog stopped the chain | 128 | 236 |
| The first steering job, which measures a metric | 171 | 335 |

By arithmetic, a forward pass is 3.3 GFLOP per example. At 250 GFLOP/s per core, a gate's 128 examples take 0.55 s on three cores,
and 64 take 0.28 s. So removing round trips cannot reach 0.3 s there. That needs fewer examples or more cores.

Forward passes per version, counted from the code, with a backward pass as two, for three validators:

| | Gate, at least | Audit | Gradients | Steering, without a metric | Evaluation | Total |
|---|---|---|---|---|---|---|
| Every validator refreshes a gradient | 256 | 384 | 1,536 | About 256 | 64 | About 2,500 |
| With the changes, from version 32 | 256 | 384 | 768 | About 256 | 64 | About 1,700 |

The second total is about 22 CPU seconds, and the budget about 18.

With all of dinov2-large, a validator selected the float32 reference backend. The likely cause is a reference norm of 2.57, which may be
below three times bfloat16's rounding norm. That was not confirmed.

## The changes

| Change | Open question |
|---|---|
| Gates stay on one validator. The others take audits in blocks of 8 versions, each with one gradient. | The detection of slow auditors is removed. A full backlog or an expired reservation moves their audits instead. |
| Only the gating validator refreshes a gradient in the background, from version 32 every 16 versions. Its maximum age rises from 24 to 32. | The effect on the gate's strength is not measured. |
| A gate pauses other threads at each linear layer, in both passes, instead of at each batch. | No test of its own. |
| The prefix cache is filled before the first poll, and kept across restarts. | No test of its own. At 0.2 to 0.5 CPU seconds per example, filling it takes 200 to 500 with dinov2-large. |
| The delta history keeps 512 directions, and recomputes an older one that is undone. | Signatures and undone directions still grow. An empty disk still replays the chain. |
| `max_audit_backlog` defaults to 32 instead of 5. | The manual still says 5. |

With them, `test_random_fault_schedules_keep_every_promise` finds no violation, but fails its coverage check: fewer than three
schedules reach `event.undo_cancelled`. No validator was killed at full rate.

## Rejected without a trial

- Rotating gates and audits together would need one gradient per block, but splits the gate's record of harmed classes.
- Sharing a gradient needs an encrypted transfer of 50 MB for each block, because blobs are public.
