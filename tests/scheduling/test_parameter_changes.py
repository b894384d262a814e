"""The leader's soft state across a change of the parameters."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness


def change_parameters(harness, **changes):
    parameters = replace(harness.state.parameters, **changes)
    harness.apply_request(OPERATOR_KEY, commands.ChangeParameters(1, parameters, ""))


def test_holder_keeps_the_lease_of_its_assignment():
    harness = Harness()
    holder, other = harness.accounts
    turn = harness.assign_turn(holder)
    change_parameters(harness, lease_ms=200)
    assert harness.poll_presence(holder).poll_interval_ms == 400
    harness.run_for(800, [other])
    harness.run_for(800, [other])
    assert harness.get_outcome(turn) is None
    harness.run_for(100, [other])
    assert harness.get_outcome(turn)[0] == "abandoned"


@pytest.mark.parametrize(
    ("changes", "code"),
    [({"min_client_version": 99}, "client_outdated"), ({"deposit": 401}, "deposit_not_agreed")],
)
def test_ready_device_is_not_assigned_after_a_change_that_it_does_not_meet(changes, code):
    harness = Harness(account_count=1)
    harness.run_for(300, harness.accounts, has_validator=False)
    change_parameters(harness, **changes)
    harness.run_for(300)
    assert harness.issued_commands[commands.AssignTurn] == 0
    with pytest.raises(RequestError, match=code):
        harness.poll_presence(harness.accounts[0])


def test_devices_return_soon_after_a_huge_lease_is_corrected():
    harness = Harness(lease_ms=10**12)
    waiting_id, vanished_id = harness.accounts
    replies = [harness.poll_presence(item, has_head=False) for item in harness.accounts]
    assert max(reply.poll_interval_ms for reply in replies) <= 30_000
    change_parameters(harness, lease_ms=1600)
    harness.advance_clock(150_000)
    assert harness.scheduler.presence.find_online_device(vanished_id, harness.clock.time_ms) is None
    assert harness.assign_turn(waiting_id) is not None


def test_new_leader_calls_a_device_despite_a_huge_lease():
    harness = Harness(lease_ms=10**12)
    harness.accept_turn(harness.assign_turn(harness.accounts[0]))
    account_ids = [harness.add_account() for _ in range(300)]
    harness.change_leader()
    harness.run_for(125_000, account_ids[-1:])
    assert harness.state.account_turn_ids[account_ids[-1]]
