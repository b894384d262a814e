# Fees that honest contributors do not pay

## Problem

- 13 of 2,342 honest turns missed their deadline and paid. Their machines managed about one step in an interval.
- A link that could not follow the chain got a turn during a stall, and then paid.
- The fee was priced in intervals, and the slack has a floor of 4 s. At an interval of 250 ms it reached the whole deposit.
- [Lost replies](archive-independence.md#lost-replies) and lost polls had separate timers, so short periods of both did not add up.

## The amount

| Option | Why not |
|---|---|
| The price of each interval held, capped at the deposit | The third problem |
| Only time after the due time counts | One formula, but a holder could waste every interval for 10 by withdrawing when due |
| **The used share of the time from promotion to deadline, times `expiry_fee`** | Chosen. The fee is 10 to 100 for every interval. |

A refused submission uses the same formula from the middle of the slack, which gives the fees that it had before. Counting
from the due time would have charged a slow link 50 instead of 10. The exclusion of a dropout's silence is gone, with its
command field and two reasons. A stall now costs 100, where it cost 144 to 166.

## The excuse

`is_retry` told the leader that one attempt had failed. Now each poll repeats the time of the last reply, and only a poll that
acknowledges a newer reply than any before counts as a round trip. One timer covers both directions. A waiting device needs no
exception, because its last reply is old. A restart proves nothing, where its first attempt used to count as a delivery.

The deterministic simulator had never lost two replies in a row. With a fault that does, and a leader that counts every poll, 5 of
40 seeds charge an honest account. With the acknowledgments none does.

**Real processes still do not reproduce the fee.** 30 losses of 2.5 to 4.5 s, each started by a promotion, charged nobody with
either leader, because the client's retries leave gaps that count as silence.

## Slow devices

The missed deadlines are consistent with two steps on the critical path: one that was running at the promotion, and one on the head.

| Change | Effect |
|---|---|
| The next holder starts no step longer than half an interval | Removes the first of those steps |
| A device reports its latency, and its slack starts only after that, up to one interval | 2 intervals from the promotion instead of 1.5 |
| A latency above an interval and half of the slack gets a turn only in an empty pipeline | Covers slow links, and machines that still do not fit |

They were not measured apart. A smaller batch for slow machines was not built: Muon's cost does not shrink with the batch.

Deciding in the client alone fails when two slow devices both see an idle chain, so the leader decides. The estimate uses the second practice
step, because the first creates the optimizer's state. A process measures its step once, so a machine that was busy then stays
excluded until a restart. It logs a warning.

One classification turn still expired, 5.3 s after its assignment. The probable cause is a slow start of the session, so the part of
that start beyond one interval now counts toward the latency. In five runs of the two classifiers on seeds 31 to 33, 2 of 572 honest turns paid
before all these changes, and none afterwards. That is too few to establish a rate, and it includes the seeds that exposed the faults.

The whole classification run kept the old pace until version 192, and then needed 121 s instead of 54 s. The probable cause is the simulation's
pool: a process serves its accounts in order, so one that is too slow for a full pipeline delays the later ones until the end.

## What a turn involves

The release also had standby and spot check fees, a discount with a quota, overtime, and timers for the self-check, the regular hold
and timed calls. Its counts are those of its design review, whose method was not recorded.

| | Release 4cd41ba | Now |
|---|---|---|
| Amounts | 13 | 7: deposit, maximum and minimum reward, minimum and maximum fee, bond, award |
| Timers | 12 | 9: due time, deadline, lease, outage threshold, grace period of a call, call timeout, gate timeout, confirmation timeout, window |
| Parameters | 23 | 16 |

`expiry_fee` and `challenge_bond` could equal `max_reward`, `gate_timeout_ms` could follow from the turn duration, and
`max_audit_backlog` could be a constant. That would leave 12 parameters. It would also break documented specifications and change the terms of
existing networks, for the removal of about ten lines, so they stay.
