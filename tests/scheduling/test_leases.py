import pytest

from mirelay.protocol.api import Presence
from mirelay.protocol.commands import MAX_SEGMENT_COUNT
from mirelay.protocol.errors import RequestError
from mirelay.scheduling.leases import get_partial_name
from tests.deterministic.network_definition import create_blob
from tests.support.scheduling.leases import ABANDONED, VOIDED, TurnHarness


@pytest.fixture
def harness():
    return TurnHarness()


def test_lease_expires_one_lease_after_the_last_heartbeat(harness):
    harness.run_for(2000, harness.accounts)
    harness.run_for(1600, [harness.other])
    assert harness.outcome is None
    harness.run_for(100, [harness.other])
    assert harness.outcome == ABANDONED


def test_heartbeats_do_not_extend_the_time_to_become_ready(harness):
    harness.run_for(5000, harness.accounts)
    assert harness.outcome is None
    harness.run_for(200, harness.accounts)
    assert harness.outcome == ABANDONED


def test_later_polls_without_the_turn_id_are_no_heartbeats(harness):
    harness.poll_presence(harness.holder)
    for sequence in range(1000, 1005):
        harness.scheduler.record_presence(harness.holder, Presence("laptop", sequence))
        harness.run_for(400, [harness.other])
    assert harness.outcome == ABANDONED


def test_polls_renew_the_lease_until_the_holder_learns_of_the_turn(harness):
    for sequence in range(1000, 1003):
        harness.scheduler.record_presence(harness.holder, Presence("laptop", sequence))
        harness.run_for(1500, [harness.other])
    assert harness.outcome is None


def test_upload_renews_the_lease(harness):
    for _ in range(3):
        harness.declare_upload("segment", 10)
        harness.run_for(1500, [harness.other])
    assert harness.outcome is None


def test_new_leader_grants_two_leases(harness):
    harness.run_for(1500, [harness.other])
    harness.change_leader()
    harness.run_for(3200, [harness.other])
    assert harness.outcome is None
    harness.run_for(200, [harness.other])
    assert harness.outcome == VOIDED


def test_submission_ends_the_lease_and_is_voided_without_a_verdict(harness):
    harness.submit_turn(harness.turn)
    harness.run_for(2000, [harness.other])
    assert harness.outcome is None
    harness.run_for(200, [harness.other])
    assert harness.outcome == VOIDED


def test_only_the_holder_of_an_open_turn_may_upload(harness):
    with pytest.raises(RequestError, match="unauthorized"):
        harness.declare_upload("segment", 10, harness.other)
    harness.declare_upload("segment", 10)
    segment_hash = create_blob("segment").hash
    expected_hashes = {segment_hash, get_partial_name(1, segment_hash)}
    assert harness.scheduler.leases.reserved_hashes == expected_hashes
    harness.run_for(2000, unready=[harness.other])
    assert not harness.scheduler.leases.reserved_hashes
    with pytest.raises(RequestError, match="turn_closed"):
        harness.declare_upload("segment", 10)


@pytest.mark.parametrize("sizes", [[1001], [1000, 1000, 1], [1] * (2 * MAX_SEGMENT_COUNT + 1)])
def test_upload_quota_is_two_submissions_and_ignores_retries(harness, sizes):
    for index, size_bytes in [*enumerate(sizes[:-1])] * 2:
        harness.declare_upload(f"segment-{index}", size_bytes)
    with pytest.raises(RequestError, match="request_too_large"):
        harness.declare_upload("last", sizes[-1])


def test_honest_turn_survives_a_slow_reconnection_after_a_leader_failure(harness):
    harness.run_for(500, harness.accounts)
    harness.change_leader()
    harness.run_for(1800, [harness.other])  # The holder's poll still waits for the failed leader.
    assert harness.outcome is None
