"""The gate can accept a share of a delta."""

import pytest

from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.receipts import create_turn_receipt
from tests.ledger.driver import VALIDATORS, WINDOW_MS, LedgerDriver
from tests.support.findings import HARM


@pytest.fixture
def driver():
    driver = LedgerDriver.create_funded()
    key = driver.add_account()
    driver.assign_turn(key)
    driver.submit_turn(key, 1)
    return driver


def test_scaled_turn_becomes_the_head_and_is_paid(driver):
    driver.report_gate(1, scale_percent=25)
    head, turn = driver.state.head, driver.state.turns[1]
    assert head.scale_percent == turn.scale_percent == 25
    assert turn.version_hash == head.weights_hash != head.submitted_hash
    assert head.submitted_hash == turn.submission.weights_hash
    assert "25%" in create_turn_receipt(turn).summary
    driver.report_audit(1)
    driver.advance_time(WINDOW_MS)
    receipt = create_turn_receipt(driver.state.turns[1])
    assert receipt.status == "paid" and "25%" in " ".join(receipt.evidence)
    assert verify_ledger(driver.export_lines()).weights_hash == head.weights_hash


def test_unscaled_version_stores_no_scale(driver):
    driver.report_gate(1)
    assert b'"scale_percent"' not in driver.ledger.last_entry.body.replace(b'\\"', b"")
    assert driver.state.head.weights_hash == driver.state.turns[1].submission.weights_hash


@pytest.mark.parametrize(
    "fields",
    [(None, 50, None), (HARM, 50, "a" * 64), (None, 100, "a" * 64), (None, 0, "a" * 64)],
)
def test_inconsistent_scale_is_refused(driver, fields):
    (event,) = driver.send(
        VALIDATORS[0], commands.ReportGate(1, driver.hash_turn(1), *fields)
    ).events
    assert event.code is ErrorCode.MALFORMED_REQUEST
