import random

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import DRAW_SIZE, Presence, QueueState
from mirelay.protocol.entries import Proposal
from mirelay.protocol.errors import RequestError
from tests.scheduling.harness import Harness


def list_seniors(harness, count=DRAW_SIZE):
    return harness.scheduler.presence.list_senior_accounts(count, harness.clock.time_ms)


def test_unregistered_account_is_refused():
    with pytest.raises(RequestError, match="unknown_account"):
        Harness().poll_presence("0" * 64)


def test_replayed_poll_is_refused():
    harness = Harness()
    harness.scheduler.record_presence(harness.accounts[0], Presence("laptop", 5))
    with pytest.raises(RequestError, match="stale_sequence"):
        harness.scheduler.record_presence(harness.accounts[0], Presence("laptop", 5))


def test_second_device_takes_over_only_after_a_silent_lease():
    harness = Harness()
    account_id = harness.accounts[0]
    harness.poll_presence(account_id)
    harness.advance_clock(1500)
    with pytest.raises(RequestError, match="account_in_use"):
        harness.poll_presence(account_id, device_id="desktop")
    harness.advance_clock(100)
    harness.poll_presence(account_id, device_id="desktop")
    with pytest.raises(RequestError, match="account_in_use"):
        harness.poll_presence(account_id)


def test_reply_follows_the_account_through_the_queue():
    harness = Harness(4)
    account_id, *other_ids = harness.accounts
    harness.run_for(100, unready=other_ids)
    assert harness.poll_presence(account_id).state is QueueState.WAITING
    harness.apply_request(other_ids[0], commands.LeaveQueue())
    harness.run_for(100, unready=[account_id])
    assert harness.poll_presence(account_id).state is QueueState.CALLED
    turn = harness.assign_turn(account_id)
    reply = harness.poll_presence(account_id)
    assert (reply.state, reply.turn) == (QueueState.ASSIGNED, turn)
    harness.apply_request(account_id, commands.WithdrawTurn(turn.turn_id))
    harness.apply_planned_commands()
    assert harness.poll_presence(account_id).state is QueueState.IDLE


def test_position_counts_only_online_tickets():
    harness = Harness(4)
    first, *_, last = harness.accounts
    harness.poll_presence(first)
    harness.advance_clock(1000)
    assert harness.poll_presence(last).position == 1
    harness.advance_clock(1000)
    assert harness.poll_presence(last).position == 0


def test_distant_ticket_polls_less_often_and_stays_online():
    harness = Harness(DRAW_SIZE + 65, turn_duration_ms=4000, turn_timeout_ms=9000)
    harness.run_for(100, unready=harness.accounts[1:4])  # Fills the calls.
    for account_id in harness.accounts:
        harness.poll_presence(account_id)
    harness.advance_clock(1000)
    first, last = harness.accounts[0], harness.accounts[-1]
    assert harness.poll_presence(first).poll_interval_ms == 1000
    assert harness.poll_presence(last).poll_interval_ms == 3000
    replies = [
        harness.scheduler.create_presence_reply(item, is_overloaded=True) for item in (first, last)
    ]
    assert [reply.poll_interval_ms for reply in replies] == [1000, 24_000]
    harness.advance_clock(4000)
    assert list_seniors(harness) == [last]


def test_ticket_polls_soon_while_a_call_slot_is_free():
    harness = Harness(4, turn_duration_ms=8000, turn_timeout_ms=9000)
    account_id, *called_ids = harness.accounts
    harness.run_for(100, unready=called_ids)
    assert harness.poll_presence(account_id).poll_interval_ms == 2000
    harness.apply_request(called_ids[0], commands.LeaveQueue())
    harness.apply_planned_commands()
    assert harness.poll_presence(account_id).poll_interval_ms == 400


def test_ranking_equals_a_sort_of_the_online_tickets():
    harness, generator = Harness(30), random.Random(0)
    tickets, presence = harness.state.tickets, harness.scheduler.presence
    for _ in range(1000):
        account_id = generator.choice(harness.accounts)
        action = generator.choice(["poll", "poll", "join", "leave", "requeue", "wait"])
        if action == "join" and account_id not in tickets:
            harness.apply_request(account_id, commands.JoinQueue())
            harness.poll_presence(account_id)
        elif action == "leave" and account_id in tickets:
            harness.apply_request(account_id, commands.LeaveQueue())
        elif action == "requeue" and account_id in tickets:
            command = commands.RequeueTicket(account_id)
            harness.ledger.apply_proposal(Proposal(harness.clock.time_ms, (command,)))
        elif action == "poll":
            harness.poll_presence(account_id)
        harness.advance_clock(100 * (action == "wait"))
        online_ids = [
            item for item in tickets if presence.find_online_device(item, harness.clock.time_ms)
        ]
        expected = sorted(online_ids, key=lambda item: tickets[item].number)[:8]
        assert list_seniors(harness, 8) == expected


@pytest.mark.parametrize("is_front_online", [True, False])
def test_new_leader_waits_for_the_front_of_the_queue(is_front_online):
    harness = Harness(12, turn_duration_ms=8000, turn_timeout_ms=9000)
    holder, front, last = harness.accounts[0], harness.accounts[1], harness.accounts[-1]
    harness.accept_turn(harness.assign_turn(holder))
    harness.change_leader()
    online_ids = [front, last] if is_front_online else [last]

    def poll_for(duration_ms):
        harness.advance_clock(duration_ms)
        for account_id in online_ids:
            harness.poll_presence(account_id)
        return list_seniors(harness, 4)

    assert poll_for(100) == online_ids[:-1]
    assert poll_for(1600) == online_ids[:1]
    assert poll_for(2000) == online_ids


def test_new_leader_first_calls_the_devices_that_were_called():
    harness = Harness(3)
    holder, waiting, called = harness.accounts
    harness.accept_turn(harness.assign_turn(holder))
    harness.change_leader()
    harness.poll_presence(waiting, has_head=False)
    harness.poll_presence(called)
    assert list_seniors(harness) == [called]
    harness.advance_clock(400)
    assert list_seniors(harness) == [waiting, called]


def test_second_device_does_not_displace_one_that_waits_between_its_polls():
    harness = Harness(4, turn_duration_ms=30_000, turn_timeout_ms=60_000)
    account_id, *other_ids = harness.accounts
    harness.run_for(100, unready=other_ids)
    assert harness.poll_presence(account_id).state is QueueState.WAITING
    harness.advance_clock(harness.state.parameters.lease_ms)
    with pytest.raises(RequestError, match="account_in_use"):
        harness.poll_presence(account_id, device_id="desktop")


def test_new_leader_keeps_a_turn_for_the_device_that_has_it():
    harness = Harness()
    turn = harness.assign_turn(account_id := harness.accounts[0])
    harness.change_leader()
    with pytest.raises(RequestError, match="account_in_use"):
        harness.scheduler.record_presence(account_id, Presence("desktop", 0))
    assert harness.poll_presence(account_id).turn == turn
    harness.change_leader()
    harness.advance_clock(harness.state.parameters.lease_ms // 2)
    harness.scheduler.record_presence(account_id, Presence("restarted", 0))
    assert harness.scheduler.create_presence_reply(account_id).turn == turn
