from mirelay.cli.contributor_text import format_turn
from mirelay.ledger.statement import create_statement
from mirelay.protocol.commands import GateDecision
from tests.ledger.driver import LedgerDriver


def test_receipt_of_a_refused_turn_announces_the_fee_and_no_reward():
    driver = LedgerDriver.create_funded()
    key = driver.add_account()
    driver.submit_turn(key, turn_id := driver.start_turn(key))
    driver.report_gate(turn_id, GateDecision.REFUSE)
    (receipt,) = create_statement(driver.state, key.public_key).recent_receipts
    fee = driver.state.parameters.withdrawal_fee
    assert (receipt.is_final, receipt.reward) == (False, 0)
    assert (receipt.refunded, receipt.forfeited) == (receipt.deposit - fee, fee)
    text = format_turn(driver.state.turns[turn_id])
    assert "no reward" in text and "less a fee" in text and "challenge window" not in text
