"""A log may receive committed entries from outside consensus, unless that hides an old disk."""

from unittest.mock import patch

import pytest

from tests.consensus.simulator import run_seed

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("schedule", ["state_transfer", "member_transfer"])
def test_transfers_are_safe_under_random_faults(schedule):
    transfer_count = 0
    for seed in range(40):
        _, kind, description, statistics = run_seed(seed, schedule=schedule)
        assert kind is None, f"seed {seed} failed: {description}"
        transfer_count += statistics["state_transfers"]
    assert transfer_count >= 10


def test_simulation_detects_a_transfer_that_keeps_a_returned_disk_trusted():
    with patch("mirelay.consensus.log_transfer.list_rejoin_nonces", lambda *arguments: set()):
        assert any(run_seed(seed, schedule="state_transfer")[1] for seed in range(40))
