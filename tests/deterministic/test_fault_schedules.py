import pytest

from tests.deterministic.simulator import run_seed


@pytest.mark.slow
@pytest.mark.parametrize(
    ("schedule", "event_name", "expected_count"),
    [
        # Two of the seeds have a single replica, which tolerates none of the first four.
        ("frozen_disk", "phase.progress_during_fault", 14),
        ("slow_disk", "phase.progress_during_fault", 14),
        ("blocked_port", "phase.progress_during_fault", 14),
        ("moved_replica", "fault.return", 14),
        ("hostile_members", "phase.progress_during_fault", 16),
        ("repeated_refusals", "phase.longest_deferrals", 16),
        ("rules_upgrade", "event.rules_activated", 16),
    ],
)
def test_schedule_keeps_every_promise(schedule, event_name, expected_count):
    count = 0
    for seed in range(16):
        result = run_seed(seed, schedule=schedule)
        assert result.violation_kind is None, f"{seed=}: {result.description}"
        count += result.coverage[event_name]
    assert count == expected_count
