"""Each receipt states a reason, evidence, amounts and the release time."""

import pytest

from mirelay.cli.contributor_text import format_turn
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision, WithdrawalCause
from mirelay.protocol.reasons import Reason
from mirelay.protocol.receipts import create_turn_receipt
from tests.ledger.driver import HOLDER, VALIDATORS, WINDOW_MS


def report_gate(driver, decision):
    driver.submit_turn(HOLDER, 1)
    driver.report_gate(1, decision)


def pay_turn(driver):
    report_gate(driver, GateDecision.ACCEPT)
    driver.report_audit(1)
    driver.advance_time(WINDOW_MS)


def overturn_turn(driver):
    report_gate(driver, GateDecision.ACCEPT)
    driver.overturn_turn(1)


def refuse_turn(driver):
    report_gate(driver, GateDecision.REFUSE)


def withdraw_turn(driver):
    driver.send(HOLDER, commands.WithdrawTurn(1, WithdrawalCause.SELF_CHECK))


@pytest.mark.parametrize(
    ("close_turn", "status", "reason", "amounts"),
    [
        (pay_turn, "paid", "The turn was accepted", (100, 400, 0)),
        (overturn_turn, "overturned", "Challenge 1 was upheld. Validator 1 confirmed", (0, 0, 400)),
        (lambda d: report_gate(d, GateDecision.REJECT), "rejected", "a norm of 9", (0, 0, 400)),
        (refuse_turn, "abandoned", "held-out examples", (0, 400, 0)),
        (withdraw_turn, "abandoned", "failed the self-check", (0, 400, 0)),
        (
            lambda d: d.apply(commands.ExpireTurn(1, (Reason("no_heartbeat", {"timeout_ms": 5}),))),
            "abandoned",
            "No heartbeat arrived for 5 ms.",
            (0, 400, 0),
        ),
        (
            lambda d: d.void_turn(1),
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
    assert receipt.summary.startswith("Your ") and receipt.advice
    assert str(receipt.reward or receipt.forfeited or "nothing") in receipt.summary
    assert (receipt.reward, receipt.refunded, receipt.forfeited) == amounts
    assert receipt.release_ms == driver.state.time_ms
    assert f"ledger entry {driver.state.index}," in " ".join(receipt.evidence)


def test_receipt_of_a_deferred_turn_announces_the_whole_deposit_and_its_time(driver):
    driver.withdraw_turn()
    receipt = create_turn_receipt(turn := driver.withdraw_turn())
    assert (receipt.is_final, receipt.reward, receipt.refunded) == (False, 0, 400)
    text = format_turn(turn, 0)
    assert "2 unsuccessful turns in a row" in text and "(in 1.0 s)" in text
    assert "challenge window" not in text


def test_receipt_of_an_accepted_turn_shows_what_its_payment_awaits(driver):
    driver.start_turn()
    report_gate(driver, GateDecision.ACCEPT)
    driver.start_challenge(1)
    text = format_turn(driver.state.turns[1], 1000)
    for expected in ("window and the audit and 1 open", "version 1 by validator 0", "(in 4.0 s)"):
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


def test_receipt_starts_with_a_plain_sentence_that_names_the_class(driver):
    driver.submit_turn(HOLDER, driver.start_turn())
    finding = Reason("group_harm", {"class_name": "cat", "value": "1.2", "limit": "0.4"})
    driver.send(VALIDATORS[0], commands.ReportGate(1, driver.hash_turn(1), finding))
    first_line, *lines, last_line = format_turn(driver.state.turns[1]).splitlines()
    assert first_line == (
        "Turn 1 abandoned: Your training was not used because in a test it made the model worse "
        'at "cat", and it cost you nothing.'
    )
    assert 'class "cat" rose by 1.2, and the limit is 0.4.' in "".join(lines)
    assert last_line.startswith('  Next:     Check that your examples of "cat"')
