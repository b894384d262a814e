import pytest

from tests.deterministic.simulator import run_seed


@pytest.mark.parametrize(
    ("schedule", "event_name"),
    [
        ("frozen_disk", "phase.progress_during_fault"),
        ("slow_disk", "phase.progress_during_fault"),
        ("blocked_port", "phase.progress_during_fault"),
        ("moved_replica", "fault.return"),
    ],
)
def test_schedule_keeps_every_promise(schedule, event_name):
    count = 0
    for seed in range(16):
        result = run_seed(seed, schedule=schedule)
        assert result.violation_kind is None, f"{seed=}: {result.description}"
        count += result.coverage[event_name]
    assert count == 14  # Two of the seeds have a single replica.
