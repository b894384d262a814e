"""Turns that an undo or a deferral interrupts."""

import pytest

from mirelay.ledger.rules.turns import find_submission_blocker
from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import TurnState
from tests.ledger.driver import DEPOSIT, HOLDER, OPERATOR, SUCCESSOR, LedgerDriver, get_refusal_code


@pytest.mark.parametrize(("max_version", "expected_count"), [(5, 2), (4, 1)])
def test_inverse_voids_the_turns_that_would_exceed_max_version(max_version, expected_count):
    driver = LedgerDriver.create_funded(pipeline_depth=2, max_version=max_version)
    for _ in range(2):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    turn_ids = [driver.start_turn(key) for key in (HOLDER, SUCCESSOR)]
    driver.undo_version(1)
    driver.report_undo()
    assert [turn.turn_id for turn in driver.state.pending_turns] == turn_ids[:expected_count]
    for turn_id in turn_ids[expected_count:]:
        assert driver.get_settlement(turn_id) == ("voided", 0, DEPOSIT, 0)
        assert "max_version=4" in driver.state.turns[turn_id].settlement.explanation
        assert SUCCESSOR.public_key in driver.state.tickets


def test_request_for_a_deferred_turn_is_told_that_it_ended():
    driver = LedgerDriver.create_funded()
    _, turn = driver.withdraw_turn(), driver.withdraw_turn()
    assert turn.state is TurnState.DEFERRED
    assert get_refusal_code(driver.submit_turn(HOLDER, turn.turn_id)) is ErrorCode.TURN_CLOSED


def test_leader_can_void_a_turn_in_training():
    driver = LedgerDriver.create_funded()
    driver.apply(commands.VoidTurn(turn_id := driver.start_turn(), (Reason("outage"),)))
    assert driver.get_settlement(turn_id) == ("voided", 0, DEPOSIT, 0)


def test_undo_of_an_overturn_can_be_postponed_without_losing_later_turns():
    driver = LedgerDriver.create_funded()
    for _ in range(2):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.overturn_turn(1)
    driver.send(OPERATOR, commands.CancelUndo(1))
    assert find_submission_blocker(driver.state) is None
    driver.complete_turn(driver.add_account())
    driver.undo_version(1)
    driver.report_undo()
    assert driver.state.head.inverted_version == 1
    assert driver.state.is_in_lineage(2) and driver.state.is_in_lineage(3)


def test_undo_that_no_validator_completes_does_not_block_submissions_for_ever():
    driver = LedgerDriver.create_funded()
    for _ in range(2):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.overturn_turn(1)
    driver.advance_time(10**10)
    assert find_submission_blocker(driver.state) is None
