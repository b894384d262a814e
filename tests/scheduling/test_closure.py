"""A closed network voids unaudited turns only after all validators have stopped."""

import pytest

from mirelay.ledger.machine import MAX_SETTLED_TURN_COUNT
from mirelay.protocol import commands
from mirelay.protocol.records import Outcome
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import DEPOSIT, MAX_REWARD, OPERATOR, WINDOW_MS, LedgerDriver


def close_with_backlog(turn_count):
    driver = LedgerDriver.create_funded(max_audit_backlog=1000)
    driver.send(OPERATOR, commands.FundPool(100_000))
    key = driver.add_account(balance=100_000)
    for _ in range(turn_count):
        driver.complete_turn(key)
    driver.send(OPERATOR, commands.CloseNetwork(""))
    return driver, JobTable(driver.state)


def run_leader(driver, table, elapsed_ms=1000):
    void_commands = table.find_unattended_turns(driver.state.time_ms + elapsed_ms)
    driver.apply(*void_commands, elapsed_ms=elapsed_ms)


@pytest.mark.parametrize("is_polling", [True, False])
def test_slow_validator_still_pays_every_accepted_turn(is_polling):
    driver, table = close_with_backlog(2)
    for turn_id in (1, 2):
        for _ in range(100):
            if is_polling:
                table.record_poll(1, None, driver.state.time_ms)
            else:  # It reports that it waits for a rotated dataset.
                table.record_contact(driver.state.time_ms)
            run_leader(driver, table)
        driver.report_audit(turn_id)
        assert driver.get_settlement(turn_id) == (Outcome.PAID, MAX_REWARD, DEPOSIT, 0)


def test_every_deposit_returns_after_the_validators_have_stopped():
    driver, table = close_with_backlog(MAX_SETTLED_TURN_COUNT + 1)
    run_leader(driver, table, WINDOW_MS)
    assert len(driver.state.open_turns) == MAX_SETTLED_TURN_COUNT + 1
    for _ in range(30):
        run_leader(driver, table)
    assert not driver.state.open_turns
    assert driver.get_settlement(1) == (Outcome.VOIDED, 0, DEPOSIT, 0)


def test_open_network_voids_no_accepted_turn():
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    assert JobTable(driver.state).find_unattended_turns(1000 * WINDOW_MS) == []
