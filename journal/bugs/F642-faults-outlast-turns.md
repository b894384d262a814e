# F642: a simulation stalled if its faults outlasted its turns

**Found by** the project's own runs of `scenarios/faults-leader.toml` with fewer turns.

**Symptom.** With 24 faults and `turn_count = 12`, the run stopped at 11 turns, and the error asked for a majority of the replicas, all of which were running.

**Cause.** The last turn waits for the faults. Each fault whose trigger needed a turn waited 40 s before its series drew another, and four such draws exceeded the stall timeout.

**Fix.** Once no turn is left, a random fault waits only 0.5 s for its trigger and target, so the series continues with those that need no turn. If it has none, the error names `turn_count`.

**Cost.** None. Those faults meet an idle chain, as before, so a fault test still needs enough turns.

**Tests.** Both tests of `tests/end_to_end/test_faults_after_turns.py` fail without the fix.
