# Three decisions: lineage, forfeit and pay

## Problem

One validator's one test decided both whether a turn entered the lineage and whether its author lost her
deposit. With real skewed photos, up to 2% of honest turns forfeited, and nobody could dispute it. The test also
ran while the chain waited, so a larger sample cost throughput. That had led to gate sharding, a cache of weight
history, and a pause for inconclusive gates. [validation-rule.md](validation-rule.md) has the new tests. This
entry is about the ledger and the process around them.

## The ledger

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides between rejection and refusal | The ledger, from the finding's code | A `decision` field. A validator's bug could then forfeit on a statistical code. |
| Who confirms | Another validator. The first one only if it is the only member, or after `gate_timeout_ms`. | A preference in the scheduler: nobody could check it from the ledger, and a machine that computes NaN would confirm itself. Never the first one: with one of two down, a challenged backdoor would stay open. |
| No confirmation at all | The fee, after twice `gate_timeout_ms` | Voiding. The best verdict of a refused turn costs the fee too, and a void gives a priority ticket. |
| Challenges | The same two steps, on disjoint halves of the secret set. If they disagree, the bond returns. | Counting two `report_challenge` requests. Jobs run twice after a leader change, so a repetition on the same examples would pass as a confirmation. |
| Audits | They only score | Overturning on the audit, which is again one test |
| Convergence | No pause. An undecided turn is accepted, and a score of 0 costs nothing. | |

The deterministic simulator's validators wrongly suspect 4% of honest turns during faults, and try to confirm their
own findings. It detects both new mutants, `forfeit_on_one_test` and `confirm_own_findings`.

## The process

A gate and an audit share no thread, model or cache. The audit's runner waits before each batch while a gate
runs, which also covers evidence and evaluations. One thread with jobs cut into slices would let a lone validator
reuse the gate's 128 outputs, but every kind of job would need its own slicing. Audits were [later sliced](validator-cpu.md)
and moved to the validator that gates.

Jobs are sticky, because a validator without cached outputs needs 17 passes for its first audit. The leader reads
the incumbents from the ledger, so a leader change moves nothing. When one validator has both tasks and another
returns, the gate moves, which costs one more sample.

Nothing is persisted. Outputs depend on the secret set, the precision and secret coordinates, and a stale file
would give a wrong score. The price is time after a restart.

Removed: sharding and the weight history, in "Run validators on cached outputs, with gates in a thread of their
own", and the pause, in "Separate refusal, confirmation and pay in the ledger".

## Wrong guesses

- **Charging a refused turn for its lateness.** It was meant for a holder who stalls until her deadline and submits
  noise for 10 credits, where expiring costs about 200. But it also charged an honest slow link up to as much for one
  unconfirmed test, and a late accepted turn is free anyway. The fee became the minimum, until [half of the slack was made free](stalling-holders.md#fees).
- **Keeping undone versions in the copy detector.** The client reuses the examples of an undone turn, and the
  revert test's honest new delta had a cosine of 0.95 with the undone one. It was refused. The detector now forgets
  undone versions. So anyone can resubmit an undone delta, and only the other tests and a challenge judge it.
- **Only paid turns in the pay history.** The reference then lags by a window, which is 20 versions at depth 4.
  In a run of 34 turns inside one window, the last nine earned 0 to 25 credits. Scores now count from their audit,
  and leave if the turn is overturned. The history is kept per calibration, which defines the unit.
- **`ru_maxrss` as the peak memory.** Three validators reported the same 456,134,656 bytes: on Linux it includes
  the parent's peak. They now read `VmHWM`.

## Measurements

`python -m benchmarks.validator PHOTOS` runs a replica and validator processes on CIFAR-10, and times each gate
from the submission to the committed verdict. With the `micro` preset, three validators of one thread and a loaded
machine, 34 gates had a median of 98 ms and a 95th percentile of 313 ms.

The `large` preset ran on 8-core AMD EPYC machines, with AdamW turns of 8 steps, and a calibration shortened to 128
examples per trial turn. Such small deltas select float32. Gates read up to 320 and 256 examples, and audits 384 and 320.

| Validators | Gates, s | Audits, s | Confirmations, s | Peak memory, GB |
|---|---|---|---|---|
| Two | 11.4, 12.4, 8.4, 21.9, 8.7, 7.9 | 54 (cold), 24, 23, 21 | 31, 22 | 5.2 and 6.3 |
| One | 13.7, 9.1, 10.6, 8.9 | 67 (cold) | 23, 14, 13 | 4.6 |

Submission, job and verdict added under 60 ms to the validator's own time. Nine of ten gates met the target of 15 s,
which does not establish a 95th percentile. **Five of these ten honest turns were refused** for no benefit. No
confirmation found harm, so none forfeited. Whether full-length turns and a full calibration avoid that is not measured.
