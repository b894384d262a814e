"""A turn that goes silent together with a follower costs nothing."""

import pytest

from tests.scheduling.harness import STEP_MS
from tests.scheduling.test_leases import VOIDED, TurnHarness

ABANDONED = ("abandoned", 38)
ALL_FOLLOWERS, MAJORITY_SIDE = (1, 2, 3, 4), (1, 2)


class PartitionHarness(TurnHarness):
    def run_with(self, duration_ms, follower_ids, *, is_holder_polling):
        for _ in range(duration_ms // STEP_MS):
            self.run_for(STEP_MS, unready=self.accounts if is_holder_polling else [self.other])
            for replica_id in follower_ids:
                self.scheduler.leases.record_follower_reply(replica_id)


@pytest.fixture
def harness():
    harness = PartitionHarness()
    harness.run_with(200, ALL_FOLLOWERS, is_holder_polling=True)
    return harness


@pytest.mark.parametrize(
    ("partition_ms", "expected"), [(0, ABANDONED), (400, ABANDONED), (800, VOIDED), (2000, VOIDED)]
)
def test_expiry_is_free_if_followers_went_silent_with_the_holder(harness, partition_ms, expected):
    harness.run_with(partition_ms, MAJORITY_SIDE, is_holder_polling=False)
    harness.run_with(2000, ALL_FOLLOWERS, is_holder_polling=False)
    assert harness.outcome == expected


def test_partition_shorter_than_the_lease_excuses_a_missed_deadline(harness):
    harness.run_with(1200, MAJORITY_SIDE, is_holder_polling=False)
    harness.run_with(4000, ALL_FOLLOWERS, is_holder_polling=True)
    assert harness.outcome == VOIDED


@pytest.mark.parametrize(("polling_ms", "fee"), [(1700, 72), (5000, 100)])
def test_dead_followers_excuse_neither_a_later_dropout_nor_a_stall(harness, polling_ms, fee):
    harness.run_with(polling_ms, MAJORITY_SIDE, is_holder_polling=True)
    harness.run_with(2000, MAJORITY_SIDE, is_holder_polling=False)
    assert harness.outcome == ("abandoned", fee)
