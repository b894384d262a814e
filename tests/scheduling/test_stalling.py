"""Contributors who use calls or turns to delay the chain."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import DRAW_SIZE
from tests.scheduling.harness import Harness
from tests.scheduling.relay_model import RelayModel, Workload
from tests.support.known_bugs import expect_failure


def create_harness(account_count, **parameters):
    """The grace period of a call is 300 ms."""
    return Harness(account_count, turn_duration_ms=3000, **parameters)


@pytest.mark.slow
@pytest.mark.parametrize(("training_ms", "min_version"), [(45_000, 10), (180_000, 7)])
def test_hundred_devices_that_never_download_only_delay_the_start(training_ms, min_version):
    workload = Workload({"honest": 3, "idle": 100}, training_range_ms=(training_ms, training_ms))
    model = RelayModel(workload, seed=0)
    interval_ms = model.state.parameters.interval_ms
    model.run_until(16 * interval_ms)
    assert model.state.head.version >= min_version


@pytest.mark.slow
@pytest.mark.parametrize(
    ("behavior", "share", "min_rate_share"),
    [("vanish", 0.5, 0.85), ("liar", 1, 0.75), ("staller", 1, 0.75), ("spoiler", 1, 0.75)],
)
def test_hostile_new_accounts_leave_most_of_the_rate(behavior, share, min_rate_share):
    workload = Workload({"newcomer": 40}, newcomer_shares={"honest": 1, behavior: share})
    model = RelayModel(workload, seed=0)
    interval_ms = model.state.parameters.interval_ms
    model.run_until(20 * interval_ms)
    first_version = model.state.head.version
    model.run_until(80 * interval_ms)
    assert model.state.head.version - first_version >= 60 * min_rate_share
    assert model.state.balances.compute_books().forfeited_pool == 0


@pytest.mark.slow
@expect_failure("F1084: slots pause during the gate of each refused submission")
def test_spoilers_leave_most_of_a_rate_that_the_handoff_limits():
    def count_versions(shares):
        workload = Workload(
            {"newcomer": 40},
            turn_ms=30_000,
            training_range_ms=(30_000, 30_000),
            gate_ms=10_000,
            delta_mbit=40,
            snapshot_mbit=400,
            newcomer_shares=shares,
        )
        model = RelayModel(workload, seed=0)
        model.run_until(600_000)
        return model.state.head.version

    assert count_versions({"honest": 1, "spoiler": 1}) >= 0.75 * count_versions({"honest": 1})


def test_deferral_for_dropouts_survives_a_leader_change():
    harness = Harness(2)
    dropout, other = harness.accounts
    for _ in range(2):
        harness.apply_request(dropout, commands.WithdrawTurn(harness.assign_turn(dropout).turn_id))
        harness.apply_request(dropout, commands.JoinQueue())
    harness.change_leader()
    presence = harness.scheduler.presence
    assert (presence.is_deferred(dropout), presence.is_deferred(other)) == (True, False)


def test_devices_that_are_ready_only_between_assignments_lose_their_calls_and_their_seniority():
    harness = Harness(4)
    honest, *cheaters = harness.accounts
    turn = harness.assign_turn(honest)
    harness.run_for(200, harness.accounts)
    harness.accept_turn(turn)
    harness.apply_request(honest, commands.JoinQueue())
    harness.run_for(600, [honest], cheaters)
    assert harness.state.find_pending_turn(honest) is not None
    harness.run_for(200, harness.accounts)
    harness.run_for(harness.state.parameters.call_timeout_ms, [honest], cheaters)
    assert min(harness.state.tickets[item].number for item in cheaters) > 5


def abandon_calls(harness, group_ids, ready_ids=()):
    """Every device of the group is available until it is called."""
    harness.presence_fields = {
        account_id: {"is_available": account_id not in harness.scheduler.calls}
        for account_id in group_ids
    }
    harness.run_for(100, ready_ids, group_ids)


def test_group_that_goes_offline_when_called_cannot_fill_the_draw():
    harness = create_harness(DRAW_SIZE + 129, pipeline_depth=16)
    *group_ids, honest = harness.accounts
    tickets = dict(harness.state.tickets.items())
    for _ in range(40):
        abandon_calls(harness, group_ids, [honest])
        if harness.state.turns:
            break
    assert harness.state.find_pending_turn(honest) is not None
    for account_id in group_ids:
        assert harness.state.tickets[account_id] == tickets[account_id]
        assert harness.state.balances.get_amount(account_id) == 10_000


@pytest.mark.parametrize(("failure_count", "expected_turn_count"), [(1, 0), (2, 3), (3, 15)])
def test_deferral_starts_at_the_second_abandoned_call_and_grows(failure_count, expected_turn_count):
    harness = create_harness(2, max_audit_backlog=20)
    senior, junior = harness.accounts
    for _ in range(2 * failure_count):
        abandon_calls(harness, [senior])
    while harness.scheduler.presence.find_rank_number(senior) != 1:
        harness.accept_turn(harness.assign_turn(junior))
        harness.apply_request(junior, commands.JoinQueue())
    assert len(harness.state.turns) == expected_turn_count


def test_deferred_ticket_is_called_for_an_idle_chain_and_its_assignment_ends_the_deferral():
    harness = create_harness(1)
    (account_id,) = harness.accounts
    for _ in range(4):
        abandon_calls(harness, [account_id])
    harness.presence_fields.clear()
    assert harness.scheduler.presence.is_deferred(account_id)
    assert harness.assign_turn(account_id) is not None
    harness.run_for(100)
    assert not harness.scheduler.presence.is_deferred(account_id)
