# Schedules for lasting faults and moved replicas

Both simulators missed F01 and F28 to F30. They required progress only after every fault had healed, and gave each replica one
write counter. `--schedule NAME` selects a further schedule, and the mixed one is unchanged.

Failing seeds, before and after the fixes:

| Schedule | Requires | Consensus, before | After | Replicas, before | After |
|---|---|---|---|---|---|
| mixed | Progress after healing | | 0 of 4,000 | | 0 of 2,500 |
| `frozen_disk` | Progress while a minority's disks hang | 57 of 120 | 0 of 4,000 | 29 of 96 | 0 of 2,500 |
| `slow_disk` | A commit by a bare majority with writes of up to 6 s | 99 of 120, see below | 0 of 4,000 | 45 of 96 | 0 of 2,500 |
| `blocked_port` | Progress while nobody can fetch from the leader | 118 of 120, see below | 0 of 4,000 | 84 of 96 | 0 of 2,500 |
| `moved_replica` | Safety when a replica returns to an old disk and counter | 76 of 120 | 0 of 4,000 | 35 of 96 | 0 of 2,500 |

The later runs had 3,000 and 2,000 seeds from 1,000,000 on, and after the fix of F315, 1,000 and 500 from 2,000,000 on.

Three corrections were to the tests and not to the system:

- The consensus schedule `slow_disk` first used that simulator's election timeout of 300 ms, as in its figure before the fix.
  After the fix, 4 of 120 seeds still made no progress, although each elected 8 to 13 leaders. All four had 2% loss and delays of
  up to 80 ms, at which one lost heartbeat can fail check-quorum for a bare majority. The schedule uses the production timeout of
  700 ms, and at most 2% loss.
- The consensus simulator delivered a truncated append again until its blob arrived. For a blob that never arrives, those
  copies reset the followers' election timers for ever. It repeats an append only if its blob is available, like a real replica.
- The fix of F30 changes the messages, and so each seed's random draws. The mutant `stale_transfer` then failed in only 1 of 300
  mixed seeds, and in none of the test's 100. Its test uses the schedule `late_transfer`, and allows only 20 seeds.
