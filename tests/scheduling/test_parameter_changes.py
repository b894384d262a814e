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


def test_holder_keeps_the_lease_of_its_assignment_and_is_reported_when_silent():
    harness = Harness()
    holder, other = harness.accounts
    turn = harness.assign_turn(holder)
    change_parameters(harness, lease_ms=200)
    assert harness.poll_presence(holder).poll_interval_ms == 400
    harness.run_for(800, [other])
    assert harness.scheduler.leases.find_silent_turn_id() is None
    harness.run_for(800, [other])
    assert harness.scheduler.leases.find_silent_turn_id() == turn.turn_id
    assert harness.get_outcome(turn) is None
    harness.run_for(100, [other])
    assert harness.get_outcome(turn)[0] == "abandoned"


@pytest.mark.parametrize(
    ("changes", "code"),
    [({"min_client_version": 3}, "client_outdated"), ({"deposit": 401}, "deposit_not_agreed")],
)
def test_ready_device_is_not_assigned_after_a_change_that_it_does_not_meet(changes, code):
    harness = Harness(account_count=1)
    harness.run_for(300, harness.accounts, has_validator=False)
    change_parameters(harness, **changes)
    harness.run_for(300)
    assert harness.issued_commands[commands.AssignTurn] == 0
    with pytest.raises(RequestError, match=code):
        harness.poll_presence(harness.accounts[0])
