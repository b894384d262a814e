"""Only the loss of its segments voids a refused turn."""

import pytest

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.statement import create_receipt
from mirelay.protocol import commands, events
from mirelay.protocol.errors import RequestError
from mirelay.protocol.reasons import Reason
from tests.ledger.driver import HOLDER, LedgerDriver


def create_refused_turn():
    driver = LedgerDriver.create_funded()
    driver.submit_turn(HOLDER, turn_id := driver.start_turn())
    driver.report_gate(turn_id, commands.GateDecision.REFUSE)
    return driver, turn_id


def test_outage_refunds_the_deposit_and_issues_no_ticket():
    driver, turn_id = create_refused_turn()
    result = decide_command(driver.state, commands.VoidTurn(turn_id, (Reason("outage"),)))
    assert (result[0].outcome, result[0].refunded) == (
        "voided",
        driver.state.turns[turn_id].deposit,
    )
    assert events.TicketIssued not in map(type, result)


def test_receipt_names_no_ticket():
    driver, turn_id = create_refused_turn()
    driver.apply(commands.VoidTurn(turn_id, (Reason("outage"),)))
    receipt = create_receipt(driver.state, driver.state.turns[turn_id])
    assert receipt.status == "voided"
    assert "that entry issued" not in repr(receipt)


def test_gate_timeout_that_follows_the_refusal_is_refused():
    driver, turn_id = create_refused_turn()
    command = commands.VoidTurn(turn_id, (Reason("no_verdict", {"timeout_ms": 1}),))
    with pytest.raises(RequestError, match="cannot be voided"):
        decide_command(driver.state, command)
