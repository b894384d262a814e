import os
import subprocess
import sys
import warnings
from collections import Counter
from pathlib import Path

import pytest

from mirelay.protocol.api import SlotState
from mirelay.protocol.records import Outcome
from mirelay.replica.handover import Cause
from tests.deterministic.faults import MOMENTS, FaultInjector
from tests.deterministic.faulty_contributor import BEHAVIORS
from tests.deterministic.mutants import MUTANTS
from tests.deterministic.simulator import run_seed
from tests.support.deterministic.simulator import FIRST_SEEDS, find_detecting_seed


@pytest.mark.slow
def test_random_fault_schedules_keep_every_promise():
    coverage = Counter()
    runs = [(seed, {}) for seed in range(132)]
    # Two faults occur only during a planned stop's handover, which few mixed schedules reach.
    runs += [(seed, {"fault_name": "planned_stop"}) for seed in range(8)]
    # Only about one mixed schedule in 50 has a handover for each of the other two causes.
    runs += [(seed, {"fault_name": "slow_link"}) for seed in range(40)]
    runs += [(seed, {"fault_name": "validator_outage"}) for seed in range(10)]
    runs += [(seed, {"schedule": "repeated_refusals"}) for seed in range(3)]
    runs += [(seed, {"schedule": "frequent_undos"}) for seed in range(48)]
    for seed, options in runs:
        result = run_seed(seed, **options)
        assert result.violation_kind is None, f"{seed=}, {options=}: {result.description}"
        coverage.update({".".join(name.split(".")[:2]) for name in result.coverage})
    faults = [name for name in vars(FaultInjector) if name.startswith("inject_")]
    expected_names = [
        *(name.replace("inject_", "fault.") for name in faults),
        *(f"moment.{moment}" for moment in MOMENTS),
        # The simulation has no certificates. end_to_end/test_history_conflicts.py covers REJECTED.
        # Its replicas all have one release. replica/test_handover.py covers RETIRED_RULES.
        *(
            f"handover.{item.name.lower()}"
            for item in {*Cause} - {Cause.REJECTED, Cause.RETIRED_RULES}
        ),
        *(f"outcome.{outcome}" for outcome in Outcome),
        *(f"behavior.{behavior}" for behavior in BEHAVIORS),
        *(f"slot.{slot}" for slot in SlotState),
        *("pipelined.submission", "pipelined.verdict"),
        *("race.one_leader", "race.two_leaders", "race.revert"),
        *("network.delayed_submission", "network.duplicate_submission"),
        *("refusal.stale_parent", "refusal.slot_unavailable", "refusal.segment_missing"),
        *("session.loaded_result", "session.rebased_result"),
        *("reason.not_ready", "reason.no_submission", "reason.overtaken", "reason.no_heartbeat"),
        *("reason.no_verdict", "reason.parent_reverted", "event.turn_deferred"),
        *("deferral.overturn", "validator.scaled_verdict"),
        *(f"failure_count.{count}" for count in range(1, 7)),
        *("event.turn_refused", "event.challenge_supported", "event.confirmation_reported"),
        *(
            f"contributor_{kind}.{phase}"
            for kind in ("crash", "stop")
            for phase in ("training", "delivering")
        ),
        *("snapshot.written", "snapshot.failed_write", "snapshot.rolled_back"),
        *("snapshot.restored", "snapshot.discarded", "disk.collected_blob"),
        *("disk.skipped_blob", "event.versions_archived", "event.steering_changed"),
        *("event.undo_requested", "event.undo_cancelled"),
    ]
    assert [name for name in expected_names if coverage[name] < 3] == []


@pytest.mark.slow
def test_seed_determines_the_trace_in_any_process():
    def record_trace(first_seed, hash_seed):
        command = [sys.executable, "-m", "tests.deterministic.simulator", "--trace"]
        return subprocess.check_output(
            [*command, "--first-seed", str(first_seed), "--seed-count", "4"],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
        )

    assert record_trace(0, "1") == record_trace(0, "2") != record_trace(4, "1")


def test_snapshots_do_not_change_the_ledger():
    """Every seed is compared, until two of them have restored a snapshot."""
    restoring_seed_count = 0
    for seed in range(20):
        result, expected = run_seed(seed), run_seed(seed, has_frequent_snapshots=False)
        assert (result.violation_kind, result.description) == (None, expected.description)
        restoring_seed_count += (
            result.coverage["snapshot.restored"] > expected.coverage["snapshot.restored"]
        )
        if restoring_seed_count == 2:
            break
    assert restoring_seed_count == 2


@pytest.mark.parametrize("mutant", MUTANTS)
def test_simulation_detects_mutant(mutant):
    seed = find_detecting_seed(mutant)
    assert seed is not None
    if seed != FIRST_SEEDS.get(mutant):
        warnings.warn("Slow search. Run `python -m tests.deterministic.first_seeds`.", stacklevel=1)
