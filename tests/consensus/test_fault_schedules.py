import pytest

from tests.consensus.simulator import run_seed


@pytest.mark.slow
@pytest.mark.parametrize(
    ("schedule", "statistic"),
    [
        ("frozen_disk", "commits_during_faults"),
        ("slow_disk", "commits_during_faults"),
        ("blocked_port", "commits_during_faults"),
        ("moved_replica", "returns"),
        ("memory_snapshot", "detected_rollbacks"),
        ("suspension", "detected_rollbacks"),
    ],
)
def test_schedule_is_safe_and_makes_progress(schedule, statistic):
    count = 0
    for seed in range(30):
        _, kind, description, statistics = run_seed(seed, schedule=schedule)
        assert kind is None, f"seed {seed} failed: {description}"
        count += statistics[statistic]
    assert count >= 30
