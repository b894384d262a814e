# Slots instead of holders and fees

## Problem

The chain waited for one appointed holder. So a dropout had to pay, and the network had to decide whose fault each delay was. That took
acknowledged round trips, a bandwidth probe, records of cut-off polls, signed refunds, a shared clock, waivers and latency classes. About twenty
known cases still charged an honest person, and 23 of 2,342 honest turns had paid for an expiry. Each fix exposed another case, because a
leader cannot observe which link failed.

## Decision

Nobody is appointed. The senior member that has trained gets a slot, and others follow if it stays empty. A dropout is never ready, so it delays
nobody, and nothing has to be attributed. [The pipeline](../docs/pipeline.md) has the rules, and [slots under attack](slots-under-attack.md) the runs on real processes.
The first commit removed 2,386 lines of source and added 1,205.

| Question | Chosen | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Where do slots live? | In the leader's soft state. The ledger checks only the signed parent, and that one submission awaits the gate. | A ledger entry for each slot adds a commit to the serial path. |
| What does a submission sign? | The parent's number and hash | The number alone is reused after a restore, and the hash alone after a revert, where the gate's limits differ. |
| Must a ready member hold the head? | The head or its parent | With the head alone, the fastest downlink is the only ready member at every new version. |
| What does a missed slot cost? | The member ranks last, and its later slots exclude nobody. | Keeping seniority for three versions triples what each staller costs. |
| How are failures replaced? | One admission in each interval, and one for each failure | With K seats, a third of vanishing turns gives at most 80% of the rate, and members that never finish occupy every seat. Seats scaled by the failure rate need an estimate. |
| May small collections run as fast as the handoff allows? | Only in an empty pipeline | Each version shrinks the work of the other members to 0.7, so a fast chain would erase long turns. |
| Does a timeout remain? | `turn_timeout_ms`, at no cost, for members that are not waiting for their first slot | Evicting only when the pipeline is full leaves deposits locked in a paused network. |
| How is a deposit delayed? | The state `deferred`, and `turn_closed` when the credits move | Closing at once would state a refund that has not happened. |
| Is a non-finite secret loss a forfeit? | No, and refusals need no confirmation any more. | The client cannot run that test. |

## Admission and the spacing of slots

The first version stopped admission at three ready members, and started the next slot halfway through the current one, so that the next
result would be uploaded in time. **Both guesses were wrong.** Members that only claim readiness stopped the admission of honest ones. And a
handoff on a home link takes over half a slot, so the second member uploaded in vain even without any attack.

These figures are from the model of `benchmarks.pipeline`, with 12 K newcomers, seed 0, and 90 virtual minutes after 10 of warm-up. The ceiling is
80 versions an hour. Half of all newcomers are *stallers*, which are ready at once and never submit, or *spoilers*, which submit a bad delta at the
end of their slot. *Saturated* is honest, with uneven collections at depth 10, where the handoff limits the rate. *Kept* is the mean of 0.7 to
the power of the versions for which a ready member waited.

| Admission stops at | Next slot starts after | Stallers | Spoilers | Saturated | Kept | Uploads per version |
|---|---|---|---|---|---|---|
| 3 ready members | Half a slot | 55 | 55 | 163 | 0.61 | 1.83 |
| The same, saving up to 4 tokens | Half | 61 | 65 | 174 | 0.53 | 1.91 |
| 6 ready members | Half | 67 | 66 | 180 | **0.36** | 1.98 |
| A member that has waited 2 versions | Half | **47** | 53 | 145 | 0.62 | 1.75 |
| The same, saving tokens | Half | 63 | 60 | 165 | 0.58 | 1.84 |
| 3 ready members | Adaptive | 62 | 59 | 163 | 0.61 | 1.00 |
| The same, saving tokens | Adaptive | 64 | 65 | 174 | 0.53 | 1.00 |
| A member that has waited 2 versions | Adaptive | 61 | 51 | 145 | 0.62 | 1.00 |
| 3, plus 2 for each failure in 4 versions | Half | 59 | 61 | | | |
| 3, plus 1 for each failure in 4 versions | Adaptive | 61 | 65 | | | |
| 3, plus 2 for each failure in 4 versions | Adaptive | 64 | 65 | | | |
| **3, plus 1 for each failure in 8 versions (chosen)** | Adaptive | 68 | 67 | | | |

*Adaptive* is a whole slot, halved by each recent failure, down to an eighth. Alone, it gains 7 and 4 versions an hour under attack, and removes the
wasted uploads of an honest network. Without failures the last three rows equal the sixth, so they were not run there. A fixed limit of 6 resists as well as the
chosen rule, but a saturated honest network would keep 0.36 of its work instead of 0.61. Counting waited versions looked immune to false claims, and was the worst.

**The model hid a feedback loop.** On real processes that were short of CPU, every honest handoff took about one slot. Each miss counted as a failure, the next slots
started an eighth apart, and their members had only that eighth in which to submit. An honest network then dropped 25 of 105 turns as overtaken, against 2 of 84 with the
fixed half. So a miss now counts only if a later slot wins the version, and a slot lasts until a quarter of its time after the earlier ones have ended. The table precedes both changes.

**Slow links needed two more changes.** In the first heavy-tailed run on real processes, the slowest quarter got 0.36 of its share, although the model had predicted 0.71. Its devices
missed admissions while they downloaded the head, and were overtaken after one slot. A call that holds the head's parent is now admitted, which also deleted the calls' grace period.
And a slot lasts half as long again until four have failed within eight versions.

## Costs

- Under attack an honest member uploads 2.1 to 2.4 times for each version.
- A network with fewer than K + 1 people no longer shortens their turns. Three modelled people with full collections give 48.5 versions an hour, each
  with 180 s of training. `test_hundred_devices_that_never_download_only_delay_the_start` therefore reached 7 versions instead of 10. It keeps its
  limit, and its three honest devices now train for one interval.
- A member trains at once, and waits for its slot afterwards. The old client delayed its steps until just before its promotion. With uneven collections at
  depth 4, 0.79 of the work survives the wait.
- A turn that an outage ends is `abandoned` like any dropout, so it gets no ticket back. A new leader grants two leases, which closes F906.
- The session stays open while its result is encoded, because it may have to continue.
- Verdicts no longer follow the order of turn ids. The validator's history of copies, the scale of pay and the report of gate timeouts had all assumed that.

## On real data

`scenarios/real/fine-tuning.toml` with seed 1, the same version 0 and the same reference runs. Each column is one run on 8 cores of a busy machine, so small differences mean nothing.

| | [Baseline](round-baseline.md) | Slots (cba34303) |
|---|---|---|
| Accuracy; pooled training has 86.1% | 77.1% | 78.4% |
| Paid honest people an hour | 1,797 | 1,785 |
| Progress efficiency | 1.91 | **1.66** |
| Median handoff | 0.93 s | 1.1 s |
| Honest turns refused; overtaken | 4; 0 of 205 | 6; 4 of 212 |

**276 of 484 uploads were wasted.** The ordinary 15% of failures already start slots early, and each further upload reveals a little more to the operator (F1106). A threshold
that ordinary failures do not reach was not tried.

`classification.toml`, with its own version 0, ended at 58.0% against 75.0% pooled. It paid 2,353 people an hour with a progress efficiency of 3.70. The baseline had 57.9%, 2,346 and 3.37.
