"""An idle leader appends an entry at each deadline, and only then."""

from mirelay.ledger.machine import MAX_SETTLED_TURN_COUNT
from mirelay.ledger.rules.deadlines import has_expired_deadline
from mirelay.protocol import commands
from tests.ledger.driver import HOLDER, OPERATOR, WINDOW_MS

GATE_TIMEOUT_MS = 1000


def list_tick_times(driver):
    times_ms = []
    for time_ms in range(0, 2 * WINDOW_MS, 100):
        if has_expired_deadline(driver.state, time_ms):
            driver.advance_time(time_ms - driver.state.time_ms)
            times_ms.append(time_ms)
    return times_ms


def test_refusal_has_a_tick_for_its_own_validator_and_one_for_its_timeout(driver):
    driver.submit_turn(HOLDER, turn_id := driver.start_turn())
    driver.report_gate(turn_id, commands.GateDecision.REFUSE)
    assert list_tick_times(driver) == [GATE_TIMEOUT_MS, 2 * GATE_TIMEOUT_MS]
    assert not driver.state.open_turns


def test_supported_challenge_has_a_tick_for_its_own_validator(driver):
    driver.report_first_test(driver.start_challenge(driver.complete_turn()), is_supported=True)
    assert list_tick_times(driver) == [GATE_TIMEOUT_MS]


def test_closed_network_ticks_until_its_overdue_turns_are_settled(driver):
    driver.change_parameters(max_audit_backlog=1000)
    driver.send(OPERATOR, commands.FundPool(100_000))
    key = driver.add_account(balance=100_000)
    for _ in range(MAX_SETTLED_TURN_COUNT + 1):
        driver.complete_turn(key)
    driver.send(OPERATOR, commands.CloseNetwork(""))
    overdue_ms = WINDOW_MS + GATE_TIMEOUT_MS
    assert list_tick_times(driver) == [overdue_ms, overdue_ms + 100]
    assert not driver.state.open_turns
