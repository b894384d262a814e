"""A rejoin entry can come between the entries that settle turns which are due at one time."""

import pytest

from mirelay.consensus.messages import Entry, Rejoin
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import MAX_SETTLED_TURN_COUNT
from mirelay.ledger.rules.deadlines import has_expired_deadline
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands
from mirelay.replica.entry_reader import EntryReader
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver, forge_entry


def create_split_settlement():
    """Return a driver whose last entry has left one due turn open."""
    driver = LedgerDriver.create_funded()
    driver.send(OPERATOR, commands.FundPool(100_000))
    for _ in range(MAX_SETTLED_TURN_COUNT + 1):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.advance_time(WINDOW_MS)
    assert len(driver.state.open_turns) == 1
    return driver


def create_rejoin_entry(driver, is_cold_start):
    entry = Entry(driver.state.index + 1, term=1, payload=Rejoin(0, 0, is_cold_start))
    return EntryReader(lambda start, stop: []).read_entry(entry, driver.ledger.last_entry)


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_rejoin_leaves_the_due_turns_to_the_next_entry(is_cold_start):
    driver = create_split_settlement()
    driver.entries.append(create_rejoin_entry(driver, is_cold_start))
    driver.ledger.apply_entry(driver.entries[-1])
    assert has_expired_deadline(driver.state, driver.state.time_ms)
    driver.advance_time(0)
    assert driver.state.open_turns == []
    assert verify_ledger(driver.export_lines()).ledger_hash == driver.entries[-1].hash


def test_entry_that_advances_time_must_settle_the_due_turns():
    driver = create_split_settlement()
    entry = forge_entry(create_rejoin_entry(driver, False), time_ms=driver.state.time_ms + 1)
    with pytest.raises(LedgerInvariantError, match="do not follow"):
        driver.ledger.apply_entry(entry)
