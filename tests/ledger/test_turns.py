"""Assignment, fencing and the gate's verdict."""

from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome, Ticket
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    INITIAL_POOL,
    MAX_REWARD,
    MAX_UPLOAD_BYTES,
    OPERATOR,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    create_submission,
    get_events,
    get_refusal_code,
)


def test_assignment_names_the_parent_locks_the_deposit_and_reserves_the_reward(driver):
    turn = driver.state.turns[driver.start_turn()]
    books = driver.get_books()
    assert (turn.parent_version, turn.parent_hash) == (0, driver.state.genesis.weights_hash)
    assert (books.locked, books.reserved_rewards) == (DEPOSIT, MAX_REWARD)
    assert driver.get_balance(HOLDER) == INITIAL_BALANCE - DEPOSIT
    assert not driver.state.tickets


def test_assignment_requires_a_ticket(driver):
    entry = driver.apply(commands.AssignTurn(HOLDER.public_key, 0))
    assert get_refusal_code(entry) is ErrorCode.NOT_QUEUED


def test_assignment_requires_the_head_as_parent(driver):
    driver.complete_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    entry = driver.apply(commands.AssignTurn(SUCCESSOR.public_key, 0))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_no_turn_is_assigned_that_the_pool_cannot_pay():
    driver = LedgerDriver()
    driver.redeem_voucher(HOLDER, DEPOSIT)
    driver.send(OPERATOR, commands.FundPool(MAX_REWARD - 1))
    assert get_refusal_code(driver.assign_turn(HOLDER)) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.FundPool(1))
    assert driver.start_turn() == 1


def test_pause_stops_assignment_but_not_settlement(driver):
    turn_id = driver.start_turn()
    driver.send(OPERATOR, commands.SetPaused(True))
    driver.submit_turn(HOLDER, turn_id)
    driver.report_gate(turn_id)
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS)
    assert driver.get_settlement(turn_id)[0] is Outcome.PAID
    assert get_refusal_code(driver.assign_turn(SUCCESSOR)) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.SetPaused(False))
    assert driver.start_turn(SUCCESSOR) == 2


def test_audit_backlog_has_a_hard_bound():
    driver = LedgerDriver.create_funded(max_audit_backlog=2)
    turn_id = driver.complete_turn(HOLDER)
    driver.complete_turn(SUCCESSOR)
    assert get_refusal_code(driver.assign_turn(CHALLENGER)) is ErrorCode.STATE_CONFLICT
    driver.report_audit(turn_id)
    assert driver.start_turn(CHALLENGER) == 3


def test_no_turn_starts_that_could_exceed_max_version():
    driver = LedgerDriver.create_funded(pipeline_depth=4, max_version=2)
    driver.complete_turn(HOLDER)
    turn_id = driver.start_turn(SUCCESSOR)
    assert get_refusal_code(driver.assign_turn(CHALLENGER)) is ErrorCode.STATE_CONFLICT
    driver.send(SUCCESSOR, commands.WithdrawTurn(turn_id))
    assert driver.start_turn(CHALLENGER) == 3


def test_strict_relay_has_one_turn_at_a_time(driver):
    driver.start_turn(HOLDER)
    assert get_refusal_code(driver.assign_turn(SUCCESSOR)) is ErrorCode.STATE_CONFLICT


def test_only_the_holder_submits_or_withdraws(driver):
    turn_id = driver.start_turn(HOLDER)
    for request in (create_submission(turn_id, driver.state.head), commands.WithdrawTurn(turn_id)):
        assert get_refusal_code(driver.send(SUCCESSOR, request)) is ErrorCode.UNAUTHORIZED
    assert get_refusal_code(driver.submit_turn(HOLDER, turn_id + 1)) is ErrorCode.NOT_FOUND


def test_refused_submission_costs_nothing_and_can_be_repeated(driver):
    turn_id = driver.start_turn()
    entry = driver.submit_turn(HOLDER, turn_id, MAX_UPLOAD_BYTES + 1)
    assert get_refusal_code(entry) is ErrorCode.REQUEST_TOO_LARGE
    assert get_events(driver.submit_turn(HOLDER, turn_id, MAX_UPLOAD_BYTES), events.TurnSubmitted)


def test_submitted_turn_cannot_be_replaced_withdrawn_or_expired(driver):
    turn_id = driver.start_turn()
    driver.submit_turn(HOLDER, turn_id)
    for entry in (
        driver.submit_turn(HOLDER, turn_id, 200),
        driver.send(HOLDER, commands.WithdrawTurn(turn_id)),
        driver.apply(commands.ExpireTurn(turn_id, ())),
    ):
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_gate_requires_a_submission(driver):
    assert get_refusal_code(driver.report_gate(driver.start_turn())) is ErrorCode.STATE_CONFLICT


def test_promise_2_late_holder_is_fenced_and_the_replacement_is_the_only_child(driver):
    late_id = driver.start_turn(HOLDER)
    driver.apply(commands.ExpireTurn(late_id, ()))
    replacement_id = driver.start_turn(SUCCESSOR)
    assert get_refusal_code(driver.submit_turn(HOLDER, late_id)) is ErrorCode.TURN_CLOSED
    driver.submit_turn(SUCCESSOR, replacement_id)
    assert get_refusal_code(driver.report_gate(late_id)) is ErrorCode.TURN_CLOSED
    driver.report_gate(replacement_id)
    assert [version.turn_id for version in driver.state.versions] == [None, replacement_id]


def test_promise_2_acceptance_is_irrevocable(driver):
    turn_id = driver.complete_turn()
    for entry in (
        driver.report_gate(turn_id),
        driver.report_gate(turn_id, GateDecision.REJECT),
        driver.apply(commands.VoidTurn(turn_id, ())),
        driver.apply(commands.ExpireTurn(turn_id, ())),
    ):
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_promise_5_rejected_turn_earns_nothing_and_forfeits_its_deposit(driver):
    turn_id = driver.start_turn()
    driver.submit_turn(HOLDER, turn_id)
    driver.report_gate(turn_id, GateDecision.REJECT)
    books = driver.get_books()
    assert driver.get_settlement(turn_id) == (Outcome.REJECTED, 0, 0, DEPOSIT)
    assert (books.forfeited_pool, books.reward_pool, books.locked) == (DEPOSIT, INITIAL_POOL, 0)
    assert driver.state.head.version == 0


def test_withdrawal_and_expiry_cost_nothing(driver):
    driver.send(HOLDER, commands.WithdrawTurn(driver.start_turn(HOLDER)))
    driver.apply(commands.ExpireTurn(driver.start_turn(SUCCESSOR), ()))
    assert driver.get_settlement(1) == (Outcome.ABANDONED, 0, DEPOSIT, 0)
    assert driver.get_settlement(2) == (Outcome.ABANDONED, 0, DEPOSIT, 0)
    assert not driver.state.tickets


def test_voided_turn_is_refunded_and_keeps_the_front_of_the_queue(driver):
    turn_id = driver.start_turn()
    driver.submit_turn(HOLDER, turn_id)
    driver.apply(commands.VoidTurn(turn_id, ()))
    assert driver.get_settlement(turn_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    assert driver.get_balance(HOLDER) == INITIAL_BALANCE
    assert driver.state.tickets[HOLDER.public_key] == Ticket(1)
