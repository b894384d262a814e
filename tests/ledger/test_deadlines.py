"""An idle leader appends an entry at each deadline, and only then."""

from mirelay.ledger.rules.deadlines import has_expired_deadline
from tests.ledger.driver import WINDOW_MS

GATE_TIMEOUT_MS = 1000


def list_tick_times(driver):
    times_ms = []
    for time_ms in range(0, 2 * WINDOW_MS, 100):
        if has_expired_deadline(driver.state, time_ms):
            driver.advance_time(time_ms - driver.state.time_ms)
            times_ms.append(time_ms)
    return times_ms


def test_delayed_deposit_has_a_tick(driver):
    driver.withdraw_turn()
    assert list_tick_times(driver) == []
    release_ms = driver.withdraw_turn().release_ms
    assert list_tick_times(driver) == [release_ms]
    assert not driver.state.open_turns


def test_supported_challenge_has_a_tick_for_its_own_validator(driver):
    driver.report_first_test(driver.start_challenge(driver.complete_turn()), is_supported=True)
    assert list_tick_times(driver) == [GATE_TIMEOUT_MS]
