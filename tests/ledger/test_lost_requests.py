"""Requests from entries that a restore has lost, sent to the ledger that replaced them."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from tests.ledger.driver import (
    CHALLENGER,
    HOLDER,
    SUCCESSOR,
    UNREGISTERED,
    LedgerDriver,
    create_submission,
    get_refusal_code,
)

SUBMISSION, OTHER_SUBMISSION = (
    create_submission(turn_id, LedgerDriver().state.head) for turn_id in (1, 2)
)


@pytest.fixture
def restored():
    """The same network as `driver`. It skips nonces, so that no request id equals a lost one."""
    restored = LedgerDriver.create_funded()
    for _ in range(100):
        restored.sign(HOLDER, commands.JoinQueue())
    return restored


@pytest.mark.parametrize("decision", GateDecision)
@pytest.mark.parametrize(
    ("key", "submission", "expected_code"),
    [
        (HOLDER, SUBMISSION, None),
        (SUCCESSOR, SUBMISSION, ErrorCode.STATE_CONFLICT),
        (HOLDER, replace(SUBMISSION, segments=OTHER_SUBMISSION.segments), ErrorCode.STATE_CONFLICT),
        (HOLDER, replace(SUBMISSION, weights_hash="1" * 64), ErrorCode.STATE_CONFLICT),
    ],
)
def test_gate_verdict_applies_only_to_its_submission(
    driver, restored, decision, key, submission, expected_code
):
    driver.submit_turn(HOLDER, driver.start_turn(HOLDER))
    lost_entry = driver.report_gate(1, decision)
    restored.start_turn(key)
    restored.send(key, submission)
    first_event = restored.apply(*lost_entry.commands).events[0]
    assert getattr(first_event, "code", None) is expected_code


def test_confirmation_applies_only_to_its_turn(driver, restored):
    for ledger, key in ((driver, HOLDER), (restored, SUCCESSOR)):
        ledger.report_first_test(
            ledger.start_challenge(ledger.complete_turn(key)), is_supported=True
        )
    lost_entry = driver.report_confirmation(1, challenge_id=1)
    assert get_refusal_code(restored.apply(*lost_entry.commands)) is ErrorCode.STATE_CONFLICT


def test_audit_applies_only_to_its_turn(driver, restored):
    lost_entry = driver.report_audit(driver.complete_turn(HOLDER))
    turn = restored.state.turns[restored.complete_turn(SUCCESSOR)]
    assert get_refusal_code(restored.apply(*lost_entry.commands)) is ErrorCode.STATE_CONFLICT
    assert restored.state.turns[1] == turn


@pytest.mark.parametrize("is_supported", [False, True])
@pytest.mark.parametrize(
    ("key", "evidence", "expected_code"),
    [
        (CHALLENGER, "", None),
        (CHALLENGER, "trigger", ErrorCode.STATE_CONFLICT),
        (SUCCESSOR, "", ErrorCode.STATE_CONFLICT),
    ],
)
def test_challenge_verdict_applies_only_to_its_challenge(
    driver, restored, is_supported, key, evidence, expected_code
):
    challenge_id = driver.start_challenge(driver.complete_turn())
    lost_entry = driver.report_first_test(challenge_id, is_supported=is_supported)
    restored.send(key, commands.OpenChallenge(restored.complete_turn(), 1000, evidence))
    first_event = restored.apply(*lost_entry.commands).events[0]
    assert getattr(first_event, "code", None) is expected_code


def test_published_redemption_credits_only_its_account(driver, restored):
    (message,) = driver.redeem_voucher(UNREGISTERED, 50).commands
    request = commands.REQUEST_DECODER.decode(message.payload)
    for copy in (request, replace(request, account_signature=None)):
        assert get_refusal_code(restored.send(HOLDER, copy)) is ErrorCode.INVALID_SIGNATURE
    restored.apply(message)
    assert restored.get_balance(UNREGISTERED) == 50
