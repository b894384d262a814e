"""Summaries follow the order of the submissions, which differs from that of the turn ids."""

import pytest

from mirelay.ledger.overview import create_ledger_overview, create_network_status
from mirelay.protocol.commands import VoidTurn
from mirelay.protocol.reasons import Reason
from tests.ledger.driver import LedgerDriver


def start_members(member_count):
    """Return the driver, and the members' keys by turn id."""
    driver = LedgerDriver.create_funded(pipeline_depth=4)
    keys = [driver.add_account() for _ in range(member_count)]
    return driver, {driver.start_turn(key): key for key in keys}


@pytest.mark.parametrize(("accepted_id", "has_gate_timeouts"), [(4, True), (1, False)])
def test_gate_timeouts_count_from_the_latest_verdict(accepted_id, has_gate_timeouts):
    driver, keys = start_members(4)
    for turn_id in reversed(keys):
        driver.submit_turn(keys[turn_id], turn_id)
        if turn_id == accepted_id:
            driver.report_gate(turn_id)
        else:
            timeout_ms = driver.state.parameters.gate_timeout_ms
            reason = Reason("no_verdict", {"timeout_ms": timeout_ms})
            driver.apply(VoidTurn(turn_id, (reason,)), elapsed_ms=timeout_ms)
    assert create_network_status(driver.state).has_gate_timeouts is has_gate_timeouts


def test_overview_keeps_the_turns_of_the_newest_versions():
    driver, keys = start_members(10)
    for turn_id in reversed(keys):
        driver.submit_turn(keys[turn_id], turn_id)
        driver.report_gate(turn_id)
        driver.report_audit(turn_id)
    open_turns = create_ledger_overview(driver.state).status.open_turns
    assert {turn.version for turn in open_turns} == set(range(3, 11))
