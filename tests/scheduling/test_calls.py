from mirelay.protocol import commands
from mirelay.protocol.api import DRAW_SIZE, QueueState
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness


def list_called_accounts(harness):
    return [
        account_id
        for account_id in harness.accounts
        if harness.scheduler.create_presence_reply(account_id).state is QueueState.CALLED
    ]


def test_draw_is_random_among_the_senior_online_tickets():
    harness = Harness(2 * DRAW_SIZE, pipeline_depth=16)
    online_ids = harness.accounts[50:]
    harness.run_for(100, unready=online_ids)
    called_ids = list_called_accounts(harness)
    assert len(called_ids) == 33
    assert set(called_ids) <= set(online_ids[:DRAW_SIZE])
    assert set(called_ids) & set(online_ids[DRAW_SIZE - 50 : DRAW_SIZE])


def test_assignment_needs_the_head_a_validator_and_a_running_network():
    harness = Harness()
    harness.run_for(300, harness.accounts, has_validator=False)
    harness.run_for(300, unready=harness.accounts)
    harness.apply_request(OPERATOR_KEY, commands.SetPaused(True))
    harness.run_for(300, harness.accounts)
    assert not harness.issued_commands
    harness.apply_request(OPERATOR_KEY, commands.SetPaused(False))
    harness.run_for(300, harness.accounts)
    assert harness.issued_commands == {commands.AssignTurn: 1}


def test_device_that_stopped_polling_is_not_assigned():
    harness = Harness()
    harness.run_for(100, harness.accounts, has_validator=False)
    harness.run_for(800, has_validator=False)
    harness.run_for(3000)
    assert not harness.issued_commands


def test_expired_call_sends_the_ticket_to_the_back_for_free():
    harness = Harness()
    account_id = harness.accounts[0]
    harness.run_for(harness.state.parameters.call_timeout_ms + 200, unready=[account_id])
    assert harness.state.tickets[account_id].number == 1
    harness.run_for(400, unready=[account_id])
    assert harness.state.tickets[account_id].number == 3
    assert harness.state.balances.get_amount(account_id) == 10_000


def test_unavailable_device_gets_no_call_and_keeps_its_seniority():
    harness = Harness(4)
    account_id, other_id, *_ = harness.accounts
    harness.run_for(100, unready=[account_id])
    assert list_called_accounts(harness) == [account_id]
    harness.presence_fields[account_id] = {"is_available": False}
    harness.run_for(5000, ready=[account_id])
    assert harness.poll_presence(account_id).state is QueueState.WAITING
    assert harness.poll_presence(other_id, has_head=False).position == 0
    assert (harness.state.tickets[account_id].number, harness.issued_commands) == (1, {})
    harness.presence_fields.clear()
    assert harness.assign_turn(account_id).ticket_number == 1


def test_call_does_not_expire_while_there_is_no_free_slot():
    harness = Harness()
    harness.run_for(30_000, unready=harness.accounts, has_validator=False)
    assert not harness.issued_commands


def test_going_offline_is_not_a_missed_call():
    harness = Harness()
    for _ in range(3):
        harness.run_for(100, unready=harness.accounts)
        harness.run_for(4000)
    assert not harness.issued_commands
    assert not list_called_accounts(harness)


def test_earlier_call_is_admitted_while_it_downloads_the_head():
    harness = Harness(3, turn_duration_ms=3000)
    holder, slow, fast = harness.accounts
    turn = harness.assign_turn(holder)
    harness.run_for(100, [slow])
    harness.run_for(100, [slow, fast])
    harness.accept_turn(turn)
    harness.presence_fields[slow] = {"weights_hash": turn.parent_hash}
    harness.run_for(400, [fast], [slow])
    harness.presence_fields.clear()
    harness.run_for(100, [fast, slow])
    assert harness.state.turns[2].account_id == slow


def test_short_queue_is_called_in_the_reply_to_its_first_poll():
    harness = Harness(3, pipeline_depth=4)
    replies = [harness.poll_presence(account_id) for account_id in harness.accounts]
    assert {(reply.state, reply.head) for reply in replies} == {
        (QueueState.CALLED, harness.state.head)
    }


def test_holder_who_causes_voids_cannot_keep_the_chain():
    """The holder submits what no validator finishes."""
    harness = Harness()
    holder, other = harness.accounts
    turn = harness.assign_turn(holder)
    for expected_account_id in (other, holder):
        harness.submit_turn(turn)
        harness.run_for(2500, [other, holder])
        assert harness.get_outcome(turn) == ("voided", 0)
        turn = harness.state.turns[turn.turn_id + 1]
        assert turn.account_id == expected_account_id
    assert harness.state.tickets[other].number == 2


def test_device_is_not_assigned_above_its_own_deposit_limit():
    harness = Harness(1)
    harness.presence_fields[harness.accounts[0]] = {"max_deposit": 399}
    assert harness.assign_turn(harness.accounts[0]) is None
    harness.presence_fields[harness.accounts[0]] = {"max_deposit": 400}
    assert harness.assign_turn(harness.accounts[0]).deposit == 400
