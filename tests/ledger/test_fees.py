"""The price of chain time. An interval lasts 1,000 ms, and a lease 500 ms."""

import pytest

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    DEPOSIT,
    HOLDER,
    OPERATOR,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    get_refusal_code,
)


def complete_paid_turn(driver, key):
    driver.report_audit(driver.complete_turn(key))
    driver.advance_time(WINDOW_MS)


def submit_inconclusive_turn(driver, key):
    turn_id = driver.start_turn(key)
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.advance_time(1000)
    driver.submit_turn(key, turn_id)
    driver.report_gate(turn_id, GateDecision.INCONCLUSIVE)
    return driver.get_settlement(turn_id)


@pytest.mark.parametrize(
    ("held_ms", "expected_fee"), [(0, 10), (500, 50), (1000, 100), (2000, 200), (9000, DEPOSIT)]
)
def test_withdrawal_costs_the_time_for_which_another_account_waited(driver, held_ms, expected_fee):
    assert driver.withdraw_turn(held_ms=held_ms) == 10
    driver.send(SUCCESSOR, commands.JoinQueue())
    assert driver.withdraw_turn(held_ms=held_ms) == expected_fee


@pytest.mark.parametrize(("held_ms", "expected_fee"), [(501, 10), (1500, 100), (2001, 150)])
def test_expiry_costs_the_time_before_the_last_lease(driver, held_ms, expected_fee):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=held_ms)
    assert driver.get_settlement(turn_id)[3] == expected_fee


def test_time_as_a_successor_is_free():
    driver = LedgerDriver.create_funded(
        pipeline_depth=4, turn_duration_ms=4000, turn_timeout_ms=5000
    )
    keys = [driver.add_account() for _ in range(4)]
    for key in keys:
        driver.start_turn(key)
    driver.apply(commands.ExpireTurn(3, ()), elapsed_ms=1500)
    driver.send(keys[0], commands.WithdrawTurn(1))
    driver.advance_time(300)
    driver.send(keys[1], commands.WithdrawTurn(2))
    assert [driver.get_settlement(turn_id)[3] for turn_id in (1, 2, 3)] == [150, 30, 10]


def test_disrupted_turn_cannot_expire_for_a_fee(driver):
    turn_id = driver.start_turn()
    driver.apply(commands.RecordDisruption(turn_id))
    assert (
        get_refusal_code(driver.apply(commands.ExpireTurn(turn_id, ()))) is ErrorCode.STATE_CONFLICT
    )


def test_inconclusive_turns_lose_money_and_get_no_priority_but_keep_most_of_the_deposit(driver):
    assert submit_inconclusive_turn(driver, driver.add_account())[3] == 100
    complete_paid_turn(driver, HOLDER)
    settlements = [submit_inconclusive_turn(driver, HOLDER) for _ in range(3)]
    assert settlements == [(Outcome.ABANDONED, 0, DEPOSIT - fee, fee) for fee in (100, 100, 100)]
    assert HOLDER.public_key not in driver.state.tickets


def test_network_pauses_itself_when_half_of_the_verdicts_are_inconclusive(driver):
    keys = [driver.add_account(10_000) for _ in range(3)]
    for index in range(16):
        assert driver.state.pause_reason is None
        complete_paid_turn(driver, keys[index % 3])
        submit_inconclusive_turn(driver, keys[index % 3])
    entry = driver.assign_turn(HOLDER)
    assert "converged: 16 of the last 32 verdicts" in find_assignment_blocker(driver.state)
    assert get_refusal_code(entry) == "state_conflict"
    driver.send(OPERATOR, commands.SetPaused(False))
    submit_inconclusive_turn(driver, keys[0])
    assert driver.state.pause_reason is None


@pytest.mark.parametrize(
    ("account_count", "accepted_count"), [(2, 0), (20, 2)], ids=["two accounts", "a third of turns"]
)
def test_small_group_cannot_pause_the_network(driver, account_count, accepted_count):
    keys = [driver.add_account(10_000) for _ in range(account_count)]
    total_fee = 0
    for index in range(40):
        total_fee += submit_inconclusive_turn(driver, keys[index % account_count])[3]
        for _ in range(accepted_count):
            complete_paid_turn(driver, HOLDER)
    assert driver.state.pause_reason is None
    assert total_fee >= 40 * 80
