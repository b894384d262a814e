"""Contributors who use streams, commitments or calls to delay the chain."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import DRAW_SIZE
from mirelay.protocol.network import StandbyPolicy
from mirelay.protocol.records import TurnRole
from mirelay.scheduling import presence
from tests.scheduling.harness import Harness


def create_harness(account_count, **parameters):
    """The grace period of a call is 300 ms, and a quarter of the slack is 500 ms."""
    return Harness(account_count, turn_duration_ms=3000, **parameters)


@pytest.mark.parametrize("is_stream_replaced", [False, True])
def test_complete_stream_without_a_submission_only_delays_the_standby(is_stream_replaced):
    harness = create_harness(2, standby_policy=StandbyPolicy.ALWAYS)
    holder, successor = harness.accounts
    turn = harness.assign_turn(holder)
    harness.upload_segment(turn, "early", is_final=True)
    for step_index in range(8):
        assert step_index > 5 or harness.list_roles() == [TurnRole.HOLDER]
        if is_stream_replaced:
            harness.upload_segment(turn, f"early-{step_index}", is_final=True)
        harness.run_for(100, harness.accounts)
        # A provisional device reports the hash of the stream, and any other that of the head.
        reply = harness.poll_presence(successor)
        weights_hash = reply.provisional_stream_id and reply.streams[0].weights_hash
        harness.presence_fields[successor] = {"weights_hash": weights_hash or reply.head_hash}
    assert harness.list_roles() == [TurnRole.HOLDER, TurnRole.STANDBY]


def test_promoted_commitment_without_a_submission_only_delays_the_standby():
    harness = create_harness(3, standby_policy=StandbyPolicy.ALWAYS)
    holder, standby, other = harness.accounts
    harness.assign_turn(holder)
    commitment = commands.CommitResult(harness.assign_turn(standby).turn_id, "0" * 64)
    harness.apply_request(standby, commitment)
    harness.run_for(3000, [holder, standby])
    harness.apply_request(holder, commands.WithdrawTurn(1))
    harness.run_for(700, [standby, other])
    assert harness.list_roles() == [TurnRole.HOLDER, TurnRole.STANDBY]


def test_reported_download_keeps_others_out_for_one_turn_at_most():
    harness = create_harness(3, call_timeout_ms=4000)
    *cheaters, honest = harness.accounts
    harness.presence_fields = {account_id: {"ready_in_ms": 500} for account_id in cheaters}
    harness.run_for(100, unready=cheaters)
    harness.run_for(3200, [honest], cheaters)
    assert harness.state.find_pending_turn(honest) is not None


def test_device_that_is_ready_only_between_assignments_loses_its_call_and_its_seniority():
    harness = create_harness(2, call_count=1, call_timeout_ms=4000, max_audit_backlog=10)
    honest, cheater = harness.accounts
    turn, ticket = harness.assign_turn(honest), harness.state.tickets[cheater]
    for turn_index in range(6):
        assert turn is not None
        assert harness.state.tickets[cheater] == ticket
        harness.run_for(200, harness.accounts)
        harness.accept_turn(turn)
        harness.apply_request(honest, commands.JoinQueue(nonce=str(turn_index)))
        harness.run_for(600, [honest], [cheater])
        turn = harness.state.find_pending_turn(honest)
    assert harness.state.tickets[cheater].number > ticket.number


@pytest.mark.parametrize(("later_turn_count", "has_priority"), [(16, True), (17, False)])
def test_priority_cannot_be_saved_for_later(later_turn_count, has_priority):
    harness = create_harness(2, standby_policy=StandbyPolicy.ALWAYS, max_audit_backlog=20)
    honest, cheater = harness.accounts
    turn, standby_turn = harness.assign_turn(honest), harness.assign_turn(cheater)
    harness.accept_turn(turn)
    harness.apply_request(cheater, commands.WithdrawTurn(standby_turn.turn_id))
    harness.advance_clock(2100)  # She goes offline.
    for turn_index in range(later_turn_count):
        harness.apply_request(honest, commands.JoinQueue(nonce=str(turn_index)))
        harness.accept_turn(harness.assign_turn(honest))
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
    harness = create_harness(DRAW_SIZE + 129, call_count=64)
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


def test_deferral_starts_at_the_second_abandoned_call_and_doubles(monkeypatch):
    monkeypatch.setattr(presence, "_DEFERRAL_TURN_COUNT", 2)
    harness = create_harness(2, max_audit_backlog=20)
    senior, junior = harness.accounts
    for expected_turn_count in (0, 2, 4):
        for _ in range(2):
            abandon_calls(harness, [senior])
        turn_count = 0
        while harness.scheduler.presence.find_rank_number(senior) != 1:
            harness.accept_turn(harness.assign_turn(junior))
            harness.apply_request(junior, commands.JoinQueue(nonce=str(harness.state.index)))
            harness.advance_clock(900)  # Her last poll is now too old for an assignment.
            turn_count += 1
        assert turn_count == expected_turn_count


def test_deferred_ticket_is_called_in_a_short_queue_and_a_turn_ends_its_deferral():
    harness = create_harness(2)
    senior, junior = harness.accounts
    for _ in range(4):
        abandon_calls(harness, [senior])
    harness.poll_presence(junior, has_head=False)
    assert harness.poll_presence(senior).position == 1
    harness.presence_fields.clear()
    turn = harness.assign_turn(senior)
    harness.run_for(2000)
    assert harness.get_outcome(turn) == ("voided", 0)
    assert harness.scheduler.presence.find_rank_number(senior) == 1
