"""The price of chain time. A turn lasts 1,000 ms, and overtime starts after 1,250 ms."""

import pytest

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome
from tests.ledger.driver import DEPOSIT, HOLDER, OPERATOR, WINDOW_MS, get_refusal_code


def complete_paid_turn(driver, key):
    driver.report_audit(driver.complete_turn(key))
    driver.advance_time(WINDOW_MS)


def submit_inconclusive_turn(driver, key):
    turn_id = driver.start_turn(key)
    driver.submit_turn(key, turn_id)
    driver.report_gate(turn_id, GateDecision.INCONCLUSIVE)
    return driver.get_settlement(turn_id)


@pytest.mark.parametrize(
    ("held_ms", "expected_fee"), [(0, 10), (1250, 10), (1251, 100), (2000, 175), (9000, DEPOSIT)]
)
def test_withdrawal_is_cheap_only_without_overtime(driver, held_ms, expected_fee):
    assert driver.withdraw_turn(held_ms=held_ms) == expected_fee


@pytest.mark.parametrize(("held_ms", "expected_fee"), [(500, 100), (1750, 100), (2001, 125)])
def test_expiry_costs_one_turn_plus_the_overtime_before_the_last_lease(
    driver, held_ms, expected_fee
):
    turn_id = driver.start_turn()
    driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=held_ms)
    assert driver.get_settlement(turn_id)[3] == expected_fee


def test_repeated_withdrawals_pay_for_their_time_until_a_turn_is_accepted(driver):
    fees = [driver.withdraw_turn(held_ms=held_ms) for held_ms in (1000, 1000, 500, 0)]
    assert fees == [10, 100, 50, 10]
    driver.apply(commands.VoidTurn(driver.start_turn(), ()))
    assert driver.withdraw_turn() == 100
    complete_paid_turn(driver, HOLDER)
    assert driver.withdraw_turn() == 10


def test_new_accounts_share_one_quota_which_does_not_affect_an_established_account(driver):
    complete_paid_turn(driver, HOLDER)
    fees = [driver.withdraw_turn(driver.add_account()) for _ in range(34)]
    assert fees == ([10] * 2 + [100] * 15) * 2
    driver.withdraw_turn(driver.add_account())
    assert driver.withdraw_turn(HOLDER) == 10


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
    assert settlements == [(Outcome.ABANDONED, 0, DEPOSIT - fee, fee) for fee in (10, 100, 100)]
    assert not driver.state.tickets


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
