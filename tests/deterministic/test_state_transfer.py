from collections import Counter

import pytest

from tests.deterministic.simulator import run_seed


@pytest.mark.slow
def test_state_transfers_keep_every_promise():
    coverage = Counter()
    for seed in range(32):
        result = run_seed(seed, schedule="state_transfer")
        assert result.violation_kind is None, f"{seed=}: {result.description}"
        coverage += result.coverage
    names = ("active", "recovering", "stale_source", "absent_blob", "failed")
    assert [name for name in names if coverage[f"transfer.{name}"] < 3] == []
