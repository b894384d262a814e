"""A change of parameters does not affect the jobs of an open turn."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.scheduling.jobs import JobTable
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness
from tests.support.scheduling.jobs import poll_for_job


def accept_turn_before_change(**changes):
    harness = Harness(gate_timeout_ms=2000)
    harness.accept_turn(harness.assign_turn(harness.accounts[0]))
    parameters = replace(harness.state.parameters, **changes)
    harness.apply_request(OPERATOR_KEY, commands.ChangeParameters(1, parameters, "Test"))
    return harness


@pytest.mark.parametrize("gate_timeout_ms", [1000, 60_000])
def test_job_keeps_the_timeout_of_its_turn(gate_timeout_ms):
    table = JobTable(accept_turn_before_change(gate_timeout_ms=gate_timeout_ms).state)
    assert poll_for_job(table, 1, 0) == "audit-1"
    assert table.record_poll(1, "audit-1", 2000) is not None
    assert table.record_poll(1, "audit-1", 2001) is None


def test_challenge_is_reserved_for_half_of_the_timeout_of_its_turn():
    harness = accept_turn_before_change(gate_timeout_ms=60_000)
    harness.report_audit(harness.state.turns[1])
    harness.apply_request(harness.accounts[1], commands.OpenChallenge(1, 100))
    table = JobTable(harness.state)
    table.record_poll(2, None, 0)
    assert [poll_for_job(table, 0, time_ms) for time_ms in (999, 1000)] == [None, "challenge-1"]


def test_member_keeps_the_slot_and_the_lease_of_its_turn():
    harness = Harness(pipeline_depth=2, slot_ms=4000, lease_ms=4000)
    harness.presence_fields = {item: {"progress": 1} for item in harness.accounts}
    harness.run_for(1500, harness.accounts)
    senior, junior = harness.state.pending_turns
    parameters = replace(harness.state.parameters, slot_ms=500, lease_ms=400)
    harness.apply_request(OPERATOR_KEY, commands.ChangeParameters(1, parameters, "Test"))
    harness.run_for(100, harness.accounts)
    harness.run_for(1400, [junior.account_id])
    slots, presence = harness.scheduler.slots, harness.scheduler.presence
    assert (slots.can_submit(senior.turn_id), slots.can_submit(junior.turn_id)) == (True, False)
    assert presence.find_online_device(senior.account_id, harness.clock.time_ms)
