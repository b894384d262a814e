# F1134: a time service could stop the ledger

**Found by** an independent, model-run review of [U6](U6-memory-snapshot.md).

**Cause.** Replicas allow their monotonic clocks to differ by 1% plus 2 s. On Linux, a time service slews `CLOCK_MONOTONIC`, and chrony
does so by up to a twelfth. A machine that catches up a few seconds then tells both healthy peers that they were rolled back.

**Symptom.** With one of three real replicas down, a simulated gain of 10 s on another left the ledger without a leader. No real time service was run.

**Fix.** Consensus reads `CLOCK_MONOTONIC_RAW`, which is never slewed. Allowing 20% for drift was rejected, because a restored machine
would escape detection after a partition of 5 times the snapshot's age, instead of 100 times.

**Tests.** `tests/end_to_end/test_slewed_clock.py`. The simulator's pauses ended after 1.5 s, below the tolerance, so they could cause no false
alarm. The schedule `suspension` pauses any set of replicas for up to 5 s, with running or stopped clocks. It passed 400 seeds, in which
stopped clocks caused 770 recoveries, and no committed entry was lost.

`memory_snapshot` had omitted the restart of a restored replica that was RECOVERING, because the schedule then waited for a detection that is
unnecessary. It has that case again, and passed 400 seeds.
