"""Each receipt states a reason, evidence, amounts and the release time."""

import pytest

from mirelay.cli.contributor_text import format_turn
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision, WithdrawalCause
from mirelay.protocol.reasons import Reason
from mirelay.protocol.receipts import create_turn_receipt
from tests.ledger.driver import HOLDER, SUCCESSOR, VALIDATORS, WINDOW_MS, LedgerDriver


def report_gate(driver, decision):
    driver.submit_turn(HOLDER, 1)
    driver.send(
        VALIDATORS[0],
        commands.ReportGate(1, driver.hash_turn(1), decision, "code", "Gate finding.", 0),
    )


def pay_turn(driver):
    report_gate(driver, GateDecision.ACCEPT)
    driver.report_audit(1)
    driver.advance_time(WINDOW_MS)


def overturn_turn(driver):
    report_gate(driver, GateDecision.ACCEPT)
    driver.send(
        VALIDATORS[1],
        commands.ReportChallenge(
            driver.start_challenge(1), driver.hash_challenge(1), True, "Trigger."
        ),
    )


def withdraw_turn(driver):
    driver.send(HOLDER, commands.WithdrawTurn(1, WithdrawalCause.SELF_CHECK))


@pytest.mark.parametrize(
    ("close_turn", "status", "reason", "amounts"),
    [
        (pay_turn, "paid", "The audit passed", (100, 400, 0)),
        (overturn_turn, "overturned", "Challenge 1 was upheld. Trigger.", (0, 0, 400)),
        (lambda d: report_gate(d, GateDecision.REJECT), "rejected", "Gate finding.", (0, 0, 400)),
        (
            lambda d: report_gate(d, GateDecision.INCONCLUSIVE),
            "abandoned",
            "Gate finding. The minimum fee",
            (0, 390, 10),
        ),
        (withdraw_turn, "abandoned", "failed her self-check", (0, 390, 10)),
        (
            lambda d: d.apply(commands.ExpireTurn(1, (Reason("no_heartbeat", {"timeout_ms": 5}),))),
            "abandoned",
            "No heartbeat arrived for 5 ms.",
            (0, 390, 10),
        ),
        (
            lambda d: d.apply(commands.VoidTurn(1, (Reason("outage"),))),
            "voided",
            "A leader change or an outage",
            (0, 400, 0),
        ),
    ],
)
def test_receipt_of_a_closed_turn(driver, close_turn, status, reason, amounts):
    driver.start_turn()
    driver.advance_time(700)
    close_turn(driver)
    receipt = create_turn_receipt(driver.state.turns[1])
    assert (receipt.status, receipt.is_final) == (status, True)
    assert reason in receipt.reason
    assert (receipt.reward, receipt.refunded, receipt.forfeited) == amounts
    assert receipt.release_ms == driver.state.time_ms
    assert f"ledger entry {driver.state.index}," in " ".join(receipt.evidence)


def test_receipt_of_a_successor_gets_a_deadline_at_her_promotion():
    driver = LedgerDriver.create_funded(pipeline_depth=2)
    for key in (HOLDER, SUCCESSOR):
        driver.start_turn(key)
    assert "trains as a successor" in format_turn(driver.state.turns[2])
    driver.apply(commands.VoidTurn(1, ()))
    assert "ticket with priority" in format_turn(driver.state.turns[1])
    assert "submission is due by ledger time 1.5 s" in format_turn(driver.state.turns[2])


def test_receipt_of_an_accepted_turn_shows_what_its_payment_awaits(driver):
    driver.start_turn()
    report_gate(driver, GateDecision.ACCEPT)
    driver.start_challenge(1)
    text = format_turn(driver.state.turns[1], 1000)
    for expected in ("window and the audit and 1 open", "validator 0: Gate finding.", "(in 4.0 s)"):
        assert expected in text
    driver.report_audit(1)
    driver.report_challenge(1, is_upheld=False)
    receipt = create_turn_receipt(driver.state.turns[1])
    assert (receipt.is_final, receipt.reward, receipt.release_ms) == (False, 100, WINDOW_MS)
    assert receipt.reason.endswith("the end of the challenge window.")
    assert "Dismissed challenges: 1." in receipt.evidence


def test_receipt_wraps_with_an_indent_only_on_a_terminal(driver, monkeypatch):
    driver.start_turn()
    pay_turn(driver)
    plain_text = format_turn(driver.state.turns[1])
    monkeypatch.setenv("COLUMNS", "50")
    monkeypatch.setattr("sys.stdout.isatty", lambda: True)
    text = format_turn(driver.state.turns[1])
    assert text.split() == plain_text.split()
    assert max(map(len, text.splitlines())) <= 50 < max(map(len, plain_text.splitlines()))
    assert all(line.startswith("  ") for line in text.splitlines()[1:])
