"""Roles, commitments, spot checks and the standby fee."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import StandbyPolicy
from mirelay.protocol.records import Outcome, Ticket, TurnRole
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    OPERATOR,
    STANDBY,
    WINDOW_MS,
    LedgerDriver,
    compute_hash,
    create_genesis,
    create_submission,
    get_refusal_code,
)

STANDBY_FEE = 20


@pytest.fixture
def driver():
    """Turn 1 is the holder's, and turn 2 the standby's."""
    driver = LedgerDriver.create_funded(standby_policy=StandbyPolicy.ALWAYS)
    start_both_turns(driver)
    return driver


def start_both_turns(driver, standby=STANDBY):
    return driver.start_turn(HOLDER), driver.start_turn(standby)


def accept_holder(driver, turn_id=1, elapsed_ms=1000):
    driver.advance_time(elapsed_ms)
    driver.submit_turn(HOLDER, turn_id)
    driver.report_gate(turn_id)


def resolve_standby(driver, turn_id=2, elapsed_ms=1000, *, is_spot_checked=False):
    accept_holder(driver, turn_id - 1, elapsed_ms)
    driver.commit_result(STANDBY, turn_id)
    driver.apply(commands.ResolveCommitment(turn_id, is_spot_checked))


def pay_next_turn(driver):
    """Return the reward of a new turn of the standby."""
    turn_id = driver.complete_turn(STANDBY)
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS - 1)
    assert driver.get_settlement(turn_id) is None
    driver.advance_time(1)
    return driver.state.turns[turn_id].settlement.reward


def test_second_standby_is_refused(driver):
    assert get_refusal_code(driver.assign_turn(CHALLENGER)) is ErrorCode.STATE_CONFLICT


def test_standby_cannot_submit_or_commit_twice(driver):
    assert get_refusal_code(driver.submit_turn(STANDBY, 2)) is ErrorCode.STATE_CONFLICT
    accept_holder(driver)
    assert get_refusal_code(driver.submit_turn(STANDBY, 2)) is ErrorCode.STATE_CONFLICT
    driver.commit_result(STANDBY, 2)
    assert get_refusal_code(driver.commit_result(STANDBY, 2)) is ErrorCode.STATE_CONFLICT


def test_promoted_standby_submits_the_committed_result_after_a_slow_gate(driver):
    driver.commit_result(STANDBY, 2)
    driver.advance_time(2000)
    driver.submit_turn(HOLDER, 1)
    driver.advance_time(1000)
    driver.report_gate(1, GateDecision.REJECT)
    turn = driver.state.turns[2]
    assert (turn.role, turn.deadline_ms) == (TurnRole.HOLDER, 4000)
    other_submission = replace(create_submission(2), weights_hash=compute_hash("other"))
    assert get_refusal_code(driver.send(STANDBY, other_submission)) is ErrorCode.HASH_MISMATCH
    driver.submit_turn(STANDBY, 2)
    driver.report_gate(2)
    assert (driver.state.head.version, driver.state.head.turn_id) == (1, 2)


def test_promoted_standby_pays_only_for_the_chain_time_since_her_promotion(driver):
    driver.commit_result(STANDBY, 2)
    driver.advance_time(2000)
    driver.apply(commands.ExpireTurn(1, ()))
    driver.send(STANDBY, commands.WithdrawTurn(2))
    assert driver.get_settlement(2) == (Outcome.ABANDONED, 0, DEPOSIT - 10, 10)


def test_expiry_of_a_standby_costs_the_reduced_fee(driver):
    driver.advance_time(2001)
    driver.apply(commands.ExpireTurn(2, ()))
    assert driver.get_settlement(2) == (Outcome.ABANDONED, 0, DEPOSIT - 10, 10)
    assert STANDBY.public_key not in driver.state.tickets


def test_superseded_turn_does_not_block_assignments_and_has_a_short_deadline(driver):
    accept_holder(driver)
    assert start_both_turns(driver, CHALLENGER) == (3, 4)
    assert [turn.role for turn in driver.state.pending_turns] == ["holder", "standby"]
    assert get_refusal_code(driver.send(STANDBY, commands.JoinQueue())) is ErrorCode.ALREADY_QUEUED
    driver.advance_time(501)
    assert get_refusal_code(driver.commit_result(STANDBY, 2)) is ErrorCode.DEADLINE_PASSED


@pytest.mark.parametrize(("elapsed_ms", "fee"), [(250, 5), (1000, 20), (1900, 20)])
def test_next_reward_includes_the_fee_pro_rata_and_once(driver, elapsed_ms, fee):
    resolve_standby(driver, elapsed_ms=elapsed_ms)
    assert driver.get_settlement(2) == (Outcome.SUPERSEDED, 0, DEPOSIT, 0)
    assert driver.state.tickets[STANDBY.public_key] == Ticket(2, has_priority=True)
    assert [pay_next_turn(driver), pay_next_turn(driver)] == [100 + fee, 100]
    assert driver.get_balance(STANDBY) == INITIAL_BALANCE + 200 + fee


@pytest.mark.parametrize(
    ("event", "fee"), [("voided", 20), ("expired", 20), ("superseded", 40), ("rejected", 0)]
)
def test_fee_is_lost_only_with_a_deposit(driver, event, fee):
    resolve_standby(driver)
    if event == "superseded":
        resolve_standby(driver, start_both_turns(driver)[1])
    elif event == "rejected":
        driver.submit_turn(STANDBY, driver.start_turn(STANDBY))
        driver.report_gate(3, GateDecision.REJECT)
    else:
        command_type = commands.VoidTurn if event == "voided" else commands.ExpireTurn
        driver.apply(command_type(driver.start_turn(STANDBY), ""))
    assert pay_next_turn(driver) == 100 + fee


def test_fee_that_the_pool_cannot_pay_remains_owed():
    driver = LedgerDriver(standby_policy=StandbyPolicy.ALWAYS)
    driver.send(OPERATOR, commands.FundPool(205))
    for key in (HOLDER, STANDBY):
        driver.redeem_voucher(key, INITIAL_BALANCE)
    resolve_standby(driver, start_both_turns(driver)[1])
    assert pay_next_turn(driver) == 105
    driver.send(OPERATOR, commands.FundPool(1000))
    assert pay_next_turn(driver) == 115


@pytest.mark.parametrize(
    ("elapsed_ms", "outcome", "forfeited"),
    [(749, Outcome.SUPERSEDED, 0), (750, Outcome.ABANDONED, 10)],
)
def test_standby_without_a_commitment_earns_no_fee(driver, elapsed_ms, outcome, forfeited):
    accept_holder(driver, elapsed_ms=elapsed_ms)
    assert get_refusal_code(driver.apply(commands.ResolveCommitment(2, False)))
    driver.send(STANDBY, commands.WithdrawTurn(2))
    assert driver.get_settlement(2) == (outcome, 0, DEPOSIT - forfeited, forfeited)
    assert driver.state.tickets[STANDBY.public_key].has_priority
    assert driver.state.owed_fees == {}


def test_no_ticket_is_issued_that_the_balance_cannot_cover(driver):
    driver.send(STANDBY, commands.WithdrawCredits(INITIAL_BALANCE - DEPOSIT - 9, ""))
    accept_holder(driver)
    driver.send(STANDBY, commands.WithdrawTurn(2))
    assert driver.get_balance(STANDBY) == DEPOSIT - 1
    assert STANDBY.public_key not in driver.state.tickets


@pytest.mark.parametrize("decision", GateDecision)
def test_spot_check_never_creates_a_version(driver, decision):
    resolve_standby(driver, is_spot_checked=True)
    driver.submit_turn(STANDBY, 2)
    driver.report_gate(2, decision)
    assert driver.state.head.version == 1
    if decision is GateDecision.REJECT:
        assert driver.get_settlement(2) == (Outcome.REJECTED, 0, 0, DEPOSIT)
        assert driver.state.owed_fees == {}
    else:
        assert driver.get_settlement(2) == (Outcome.SUPERSEDED, 0, DEPOSIT, 0)
        assert driver.state.owed_fees == {STANDBY.public_key: STANDBY_FEE}


def test_earlier_disruption_does_not_excuse_a_false_commitment(driver):
    driver.apply(commands.RecordDisruption(2))
    driver.commit_result(STANDBY, 2)
    accept_holder(driver)
    withdrawal = commands.WithdrawTurn(2, commands.WithdrawalCause.OUT_OF_TIME)
    assert get_refusal_code(driver.send(STANDBY, withdrawal)) is ErrorCode.STATE_CONFLICT
    driver.apply(commands.ResolveCommitment(2, is_spot_checked=True))
    driver.send(STANDBY, withdrawal)
    assert driver.get_settlement(2) == (Outcome.ABANDONED, 0, 200, 200)
    assert driver.state.owed_fees == {}


def test_disrupted_spot_check_costs_neither_deposit_nor_fee(driver):
    resolve_standby(driver, is_spot_checked=True)
    driver.apply(commands.RecordDisruption(2))
    assert get_refusal_code(driver.apply(commands.ExpireTurn(2, ()))) is ErrorCode.STATE_CONFLICT
    driver.apply(commands.VoidTurn(2, ()))
    assert driver.get_settlement(2) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    assert pay_next_turn(driver) == 100 + STANDBY_FEE


@pytest.mark.parametrize(("standby_fee", "deposit"), [(1, 400), (20, 400), (500, 100)])
def test_false_commitment_loses_money_in_expectation(standby_fee, deposit):
    parameters = create_genesis(deposit=deposit).parameters
    probability = parameters.compute_spot_check_probability(standby_fee)
    assert (1 - probability) * standby_fee < probability * parameters.missed_spot_check_fee


@pytest.mark.parametrize("name", ["turn_timeout_ms", "gate_timeout_ms"])
def test_committed_standby_outlasts_a_holder_with_longer_timeouts(name):
    driver = LedgerDriver.create_funded(standby_policy=StandbyPolicy.ALWAYS, **{name: 600_000})
    holder_turn = driver.state.turns[driver.start_turn(HOLDER)]
    terms = driver.state.parameters
    driver.send(OPERATOR, commands.ChangeParameters(1, replace(terms, **{name: 2000}), ""))
    turn_id = driver.start_turn(STANDBY)
    assert driver.state.turns[turn_id].parameters_revision == 1
    driver.commit_result(STANDBY, turn_id)
    assert driver.state.turns[turn_id].deadline_ms > holder_turn.deadline_ms + terms.gate_timeout_ms


def test_standby_that_expires_with_the_holder_pays_the_reduced_fee(driver):
    expiries = [commands.ExpireTurn(turn_id, ()) for turn_id in (1, 2)]
    driver.apply(*expiries, elapsed_ms=driver.state.parameters.lease_ms + 1)
    assert [driver.state.turns[turn_id].settlement.forfeited for turn_id in (1, 2)] == [100, 10]


@pytest.mark.parametrize(("excess_ms", "expected_fee"), [(0, 10), (1, 100)])
def test_promoted_standby_pays_the_full_fee_only_after_a_heartbeat_as_holder(
    driver, excess_ms, expected_fee
):
    terms = driver.state.parameters
    driver.apply(commands.ExpireTurn(1, ()))
    elapsed_ms = terms.lease_ms + terms.heartbeat_interval_ms + excess_ms
    driver.apply(commands.ExpireTurn(2, ()), elapsed_ms=elapsed_ms)
    assert driver.state.turns[2].settlement.forfeited == expected_fee
