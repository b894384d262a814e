"""Contributors who use calls or turns to delay the chain."""

import statistics

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import DRAW_SIZE
from mirelay.protocol.entries import Proposal
from tests.scheduling.harness import Harness
from tests.scheduling.relay_model import RelayModel, Workload


def create_harness(account_count, **parameters):
    """The grace period of a call is 300 ms."""
    return Harness(account_count, turn_duration_ms=3000, **parameters)


def test_hundred_devices_that_never_download_only_delay_the_start():
    model = RelayModel(Workload({"honest": 3, "idle": 100}), seed=0)
    interval_ms = model.state.parameters.interval_ms
    model.run_until(16 * interval_ms)
    assert model.state.head.version >= 10


def test_consecutive_stallers_cost_under_two_intervals_each_and_then_yield_to_a_proven_account():
    harness = Harness(DRAW_SIZE + 20, pipeline_depth=2, turn_duration_ms=4000, turn_timeout_ms=6000)
    honest, *stallers = harness.accounts
    harness.accept_turn(harness.assign_turn(honest))
    harness.run_for(500, stallers)
    harness.apply_request(honest, commands.JoinQueue())
    while harness.state.find_pending_turn(honest) is None:
        assert len(harness.state.turns) < 7
        harness.run_for(100, harness.accounts)
        harness.run_for(400)
    for staller_turn in (harness.state.turns[2], harness.state.turns[3]):
        assert staller_turn.deadline_ms - staller_turn.promoted_ms <= 4000
        assert staller_turn.settlement.forfeited >= 75
        assert harness.scheduler.presence.is_deferred(staller_turn.account_id)


def test_stalling_first_time_accounts_cost_two_intervals_at_most_and_usually_under_one():
    workload = Workload({"newcomer": 12}, newcomer_shares={"honest": 1, "liar": 1})
    model = RelayModel(workload, seed=0)
    interval_ms = model.state.parameters.interval_ms
    model.run_until(20 * interval_ms)
    stalls = [turn for turn in model.state.turns.values() if turn.settlement and not turn.version]
    durations_ms = [turn.deadline_ms - turn.promoted_ms for turn in stalls]
    assert max(durations_ms) <= 2 * interval_ms
    assert statistics.median(durations_ms) < 0.7 * interval_ms
    assert {turn.settlement.forfeited for turn in stalls} == {100}
    assert all(model.scheduler.presence.is_deferred(turn.account_id) for turn in stalls[:2])


@pytest.mark.parametrize(("ticket_count", "is_assigned"), [(60, False), (12, True)])
def test_frequent_stalls_exclude_high_latencies_only_if_other_tickets_wait(
    ticket_count, is_assigned
):
    shares = {"honest": 1, "liar": 1}
    workload = Workload({"newcomer": ticket_count}, liar_latency_ms=45_000, newcomer_shares=shares)
    model = RelayModel(workload, seed=0)
    model.run_until(22 * model.state.parameters.interval_ms)
    latencies_ms = [turn.latency_ms for turn in model.state.turns.values() if turn.turn_id > 8]
    assert len(latencies_ms) > 4
    assert (45_000 in latencies_ms) == is_assigned


@pytest.mark.parametrize(("latency_ms", "is_assigned"), [(3000, True), (3001, False)])
def test_device_that_needs_too_much_time_waits_for_an_empty_pipeline(latency_ms, is_assigned):
    harness = Harness(2, pipeline_depth=2, turn_duration_ms=4000, turn_timeout_ms=6000)
    holder, slow = harness.accounts
    turn = harness.assign_turn(holder)
    harness.presence_fields[slow] = {"latency_ms": latency_ms}
    harness.run_for(500, [holder, slow])
    assert (harness.state.find_pending_turn(slow) is not None) == is_assigned
    harness.accept_turn(turn)
    harness.run_for(500, [slow])
    slow_turn = harness.state.find_pending_turn(slow)
    assert (slow_turn.ticket_number, slow_turn.latency_ms) == (2, latency_ms)


@pytest.mark.parametrize(("held_ms", "is_deferred"), [(2500, False), (4900, True)])
def test_refused_submission_near_the_deadline_counts_as_a_stall(held_ms, is_deferred):
    harness = Harness(1)
    turn = harness.assign_turn(harness.accounts[0])
    harness.run_for(held_ms, harness.accounts)
    harness.submit_turn(turn)
    harness.report_gate(turn, commands.GateDecision.REFUSE)
    harness.run_for(100)
    assert harness.scheduler.presence.is_deferred(turn.account_id) == is_deferred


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


@pytest.mark.parametrize(("later_turn_count", "has_priority"), [(16, True), (17, False)])
def test_priority_cannot_be_saved_for_later(later_turn_count, has_priority):
    harness = create_harness(4, max_audit_backlog=20)
    honest, cheater, *_ = harness.accounts
    command = commands.VoidTurn(harness.assign_turn(cheater).turn_id, ())
    harness.ledger.apply_proposal(Proposal(harness.clock.time_ms, (command,)))
    harness.advance_clock(2100)  # The device goes offline.
    for turn_index in range(later_turn_count):
        harness.accept_turn(harness.assign_turn(honest))
        harness.apply_request(honest, commands.JoinQueue(nonce=str(turn_index)))
    harness.poll_presence(cheater)
    assert (cheater in harness.scheduler.calls) == has_priority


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


def test_deferred_ticket_is_called_for_an_idle_chain_and_an_accepted_turn_ends_its_deferral():
    harness = create_harness(1)
    (account_id,) = harness.accounts
    for _ in range(4):
        abandon_calls(harness, [account_id])
    harness.presence_fields.clear()
    turn = harness.assign_turn(account_id)
    harness.run_for(100, [account_id])
    assert harness.scheduler.presence.is_deferred(account_id)
    harness.accept_turn(turn)
    harness.run_for(100)
    assert not harness.scheduler.presence.is_deferred(account_id)
