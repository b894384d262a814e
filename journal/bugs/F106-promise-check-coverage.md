# F106: the promise check produced no overlapping dropouts

**Found by** the project's own run on one machine at 4ea88b5, and again by a model-run test at 6b06b76.

**Symptom.** The run failed for missing coverage, and skipped its mutations.

**Cause.** Two members of one pipeline had to miss a lease of 3 s. Only random faults of at most 5 s could cause that.

**Fix.** The requirement, the random faults and all limits stay. Two new accounts wait until both are called, claim the head together,
and stop polling at their assignments. That repeats until the ledger shows both dropouts, before the faults and once a minute during
them. `window with an outage` occurred only once in a run, so a majority is also paused during an honest turn's window. For rules
version 3, the checker derives waived fees and requires the operator's signature on `accept_restore`. No run was seen to reach a waiver.

## Fees under faults of the servers

`run-server-faults` has only honest contributors. No turn may pay more than the minimum fee of a refusal. Its mutation charges a
disrupted turn for an expiry. It records no signed requests, so its check of windows in real time shows nothing. Two designs failed:

- With only overlapping faults, over half of the turns were disrupted, and one fault excuses another's fee. It also required an expiry,
  which a correct system need not have. It now requires a disrupted turn, and injects each kind of link fault alone first.
- With faults of up to 10 s, it passed on code that has F37 to F39, although it detected its mutation. Faults of 25 s and a lease of 8 s
  show that code's fees. Low bandwidth at every replica at once is not injected.

## Runs

Every run, with seed 0, on a shared 32-core machine at a load average of 40 to 65. All but the first two had `OMP_NUM_THREADS=1` and
`OPENBLAS_NUM_THREADS=1`. The source was this round's, at the stage given.

| Command | Source | Result |
|---|---|---|
| `run`, unchanged, on six cores | 7e1af6d | **Failed:** version 356 instead of 448 after the timeout of 600 s. See [F355](F355-thread-count-ignores-numpy.md). |
| `run-server-faults`, on the same cores | | Stopped after 5 minutes in `network init` |
| `run`, with dropouts | With F355's fix | **Failed:** a gradient ascent that raised the loss by 0.37 was accepted, which is F68. 10 overlapping dropouts; every mutation detected. |
| `run`, also with the paused majority | 37fe8a9 | Passed: 11 overlapping dropouts, 7 windows with an outage, every mutation detected. F68 can still fail a run. |
| `run-server-faults --seconds 180`, first design | With the fixes of F36 to F42 | **Failed** for the required expiry. No fee for time in 98 turns. |
| The second design | | Ended by an error in the script's sequence of phases |
| The second design, `--seconds 180` | 3f72bcf | Passed: 418 turns |
| The same | 7e1af6d, without those fixes | **Passed**, so it was too weak |
| The final design, `--seconds 30` | 7e1af6d | Failed as it should: 6 of 500 turns paid for an expiry |
| The same | With those fixes | Passed: 473 turns, 16 of them voided and 5 refused by the gate |

The checker does not require that a true challenge is upheld. In the two complete runs, 1 of 19 and 2 of 24 accepted backdoors were paid.
The first had its challenge dismissed, with 32% of the examples converted, which is F67.

**Test.** `end_to_end/test_promise_check_dropouts.py` runs the scripted dropouts against a replica, and requires the checker's coverage.
