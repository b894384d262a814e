"""Failures whose cause the leader attributes to the wrong side (docs/pipeline.md, Limits)."""

import pytest

from tests.scheduling.test_leases import VOIDED, TurnHarness
from tests.scheduling.test_outages import PollingHarness
from tests.scheduling.test_partitions import ALL_FOLLOWERS, MAJORITY_SIDE, PartitionHarness


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("F110: a leader change excuses a dropout that preceded it")
def test_dropout_before_a_leader_change_pays():
    harness = TurnHarness()
    harness.run_for(1500, [harness.other])
    harness.change_leader()
    harness.run_for(2000, [harness.other])
    assert harness.outcome[0] == "abandoned"


@mark_open_bug("F110: a gate timeout is free, even if the submission caused it")
def test_submission_that_occupies_an_online_validator_until_the_timeout_pays():
    harness = TurnHarness()
    harness.submit_turn(harness.turn)
    harness.run_for(2500, harness.accounts, has_validator=True)
    assert harness.outcome[0] == "abandoned"


@mark_open_bug("F110: an upload that delays the replicas' heartbeats excuses its sender")
def test_holder_whose_upload_delays_the_quorum_pays_for_a_stall():
    harness = TurnHarness()
    harness.declare_upload("segment", 1000)
    harness._contact_ms += 700
    harness.run_for(6000, harness.accounts)
    assert harness.outcome == ("abandoned", 100)


@mark_open_bug("F271: a bottleneck that only clients cross looks like the holder's own link")
def test_upload_that_every_replica_receives_slowly_costs_nothing():
    harness = TurnHarness()
    for _ in range(10):
        harness.declare_upload("segment", 1000)
        harness.run_for(500, harness.accounts)
    harness.run_for(500, harness.accounts)
    assert harness.outcome == VOIDED


@mark_open_bug("F273: neither a lost follower nor a client that has exited requests a refund")
def test_holder_who_joins_a_minority_after_a_lease_pays_nothing():
    harness = PartitionHarness()
    harness.run_with(200, ALL_FOLLOWERS, is_holder_polling=True)
    harness.run_with(1700, MAJORITY_SIDE, is_holder_polling=True)
    harness.run_with(2000, MAJORITY_SIDE, is_holder_polling=False)
    assert harness.outcome == VOIDED


@mark_open_bug("F278: one connected device refutes the outage of all others")
def test_outage_that_spares_one_device_costs_nothing():
    harness = PollingHarness(account_count=8)
    harness.run_step(harness.accounts)
    assert harness.finish_turn(lambda step_index: [harness.other]) == VOIDED
