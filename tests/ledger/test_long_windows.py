"""A long challenge window holds many open turns, which the leader must not read in every step."""

from unittest.mock import patch

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.ledger.rules.deadlines import has_expired_deadline
from mirelay.protocol import commands, events
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver, get_events


def count_turn_reads(open_turn_count):
    driver = LedgerDriver.create_funded()
    driver.send(OPERATOR, commands.FundPool(100_000))
    for _ in range(open_turn_count):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    state = driver.state
    with patch.object(state.turns, "find_item", wraps=state.turns.find_item) as find_item:
        assert not has_expired_deadline(state, state.time_ms + 1)
        assert find_assignment_blocker(state) is None
        JobTable(state).record_poll(0, None, state.time_ms)
        driver.advance_time(1)
    return find_item.call_count


def test_step_reads_as_many_turns_with_any_number_of_open_ones():
    assert count_turn_reads(200) == count_turn_reads(50)


def test_turns_are_paid_in_the_order_of_their_ids_after_the_window_was_shortened(driver):
    for window_ms in (WINDOW_MS, WINDOW_MS // 2, WINDOW_MS // 4):
        driver.change_parameters(window_ms=window_ms)
        driver.report_audit(driver.complete_turn(driver.add_account()))
    entries = [driver.advance_time(WINDOW_MS // 4), driver.advance_time(WINDOW_MS)]
    closed_events = [get_events(entry, events.TurnClosed) for entry in entries]
    assert [[event.turn_id for event in items] for items in closed_events] == [[3], [1, 2]]
