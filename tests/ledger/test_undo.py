"""An undo removes one turn, and keeps the training of all others."""

import pytest

from mirelay.ledger.pages import create_version_page
from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    HOLDER,
    OPERATOR,
    SUCCESSOR,
    VALIDATORS,
    WINDOW_MS,
    LedgerDriver,
    get_refusal_code,
)
from tests.support.findings import HARM


@pytest.fixture
def driver():
    """Turns 1 to 4 are versions 1 to 4."""
    driver = LedgerDriver.create_funded(pipeline_depth=2)
    for _ in range(4):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    return driver


def test_overturn_keeps_the_training_and_the_pay_of_later_turns(driver):
    pending_id = driver.start_turn()
    driver.overturn_turn(2)
    report = driver.create_undo_report()
    driver.send(VALIDATORS[0], report)
    head = driver.state.head
    assert (head.version, head.parent_version, head.inverted_version) == (5, 4, 2)
    assert (head.segments, head.weights_hash) == (report.segments, report.weights_hash)
    assert driver.state.is_in_lineage(3) and driver.state.is_in_lineage(4)
    driver.submit_turn(HOLDER, pending_id)
    driver.report_gate(pending_id)
    assert driver.state.turns[pending_id].version == 6
    driver.advance_time(WINDOW_MS)
    outcomes = [driver.get_settlement(turn_id)[0] for turn_id in range(1, 5)]
    assert outcomes == [Outcome.PAID, Outcome.OVERTURNED, Outcome.PAID, Outcome.PAID]
    pages = [create_version_page(driver.state, version) for version in (2, 3, 5)]
    assert [page.undone_by for page in pages] == [pages[2].revert, None, None]
    assert (pages[2].revert.undo.version, pages[2].revert.percent) == (2, 100)


@pytest.mark.parametrize(("evidence", "version"), [("", 5), ("trigger", 4)])
def test_only_an_overturn_without_evidence_permits_a_partial_inverse(driver, evidence, version):
    challenge_id = driver.start_challenge(2)
    driver.start_challenge(2, SUCCESSOR, evidence)
    driver.report_challenge(challenge_id, is_upheld=True)
    driver.report_undo(percent=50)
    assert driver.state.head.version == version


def test_operator_subtracts_only_the_rest_of_a_partial_inverse(driver):
    driver.advance_time(WINDOW_MS)
    books = driver.get_books()
    driver.undo_version(2, is_whole=False)
    driver.report_undo(percent=25)
    driver.undo_version(2)
    assert get_refusal_code(driver.report_undo(percent=100)) is ErrorCode.STATE_CONFLICT
    driver.report_undo(percent=75)
    assert (driver.state.head.version, driver.get_books()) == (6, books)
    for version in (2, 5, 7):  # Undone, an inverse, and beyond the head.
        assert get_refusal_code(driver.undo_version(version)) is ErrorCode.STATE_CONFLICT


def test_promise_2_inverse_shares_its_parent_with_no_submission_and_no_other_inverse(driver):
    turn_id = driver.start_turn()
    driver.undo_version(2)
    early_report = driver.create_undo_report()
    driver.send(OPERATOR, commands.CancelUndo(2))
    driver.submit_turn(HOLDER, turn_id)
    driver.undo_version(2)
    assert get_refusal_code(driver.send(VALIDATORS[0], early_report)) is ErrorCode.STATE_CONFLICT
    driver.report_gate(turn_id)
    assert get_refusal_code(driver.send(VALIDATORS[0], early_report)) is ErrorCode.STATE_CONFLICT
    driver.apply(*(driver.sign(key, driver.create_undo_report()) for key in VALIDATORS))
    assert [item.parent_version for item in driver.state.versions[5:]] == [4, 5]


def test_failed_check_restores_the_parent_and_keeps_older_undos(driver):
    for version in (1, 3):
        driver.undo_version(version)
    driver.report_undo(finding=HARM)
    assert (driver.state.head.restored_version, [*driver.state.pending_undos]) == (2, [1])


@pytest.mark.parametrize(
    ("is_overturned", "reverted_version", "pending_versions"),
    [(False, 2, []), (False, 4, [2]), (False, 5, []), (True, 5, [2])],
)
def test_revert_of_an_inverse_repeats_its_undo(
    driver, is_overturned, reverted_version, pending_versions
):
    (driver.overturn_turn if is_overturned else driver.undo_version)(2)
    driver.report_undo()
    driver.send(OPERATOR, commands.RevertVersion(reverted_version, ""))
    assert [*driver.state.pending_undos] == pending_versions
    assert not pending_versions or find_due_undo(driver.state)[1].max_percent == 100


def test_only_a_revert_ends_the_undo_of_an_overturn_also_in_a_closed_network(driver):
    driver.send(OPERATOR, commands.CloseNetwork(""))
    driver.overturn_turn(2)
    for request in (commands.CancelUndo(2), commands.UndoVersion(3, "")):
        assert get_refusal_code(driver.send(OPERATOR, request)) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.RevertVersion(2, ""))
    assert (driver.state.head.restored_version, driver.state.pending_undos) == (1, {})


@pytest.mark.parametrize(("is_whole", "is_completed"), [(True, True), (True, False), (False, True)])
def test_restore_is_ruled_out_while_an_older_turn_would_change_it(driver, is_whole, is_completed):
    driver.undo_version(1, is_whole=is_whole)
    if is_completed:
        driver.report_undo()
    driver.undo_version(3)
    assert find_due_undo(driver.state)[1].can_restore == (not is_whole)


@pytest.mark.parametrize("finding", [None, HARM])
def test_verdict_of_a_cancelled_undo_does_not_answer_a_partial_one(driver, finding):
    driver.undo_version(2)
    report = driver.create_undo_report(finding=finding)
    driver.send(OPERATOR, commands.CancelUndo(2))
    driver.undo_version(2, is_whole=False)
    assert get_refusal_code(driver.send(VALIDATORS[0], report)) is ErrorCode.STATE_CONFLICT


def test_restore_does_not_answer_an_undo_that_can_no_longer_restore(driver):
    driver.undo_version(3)
    report = driver.create_undo_report(finding=HARM)
    driver.undo_version(1)
    assert get_refusal_code(driver.send(VALIDATORS[0], report)) is ErrorCode.STATE_CONFLICT


def test_partial_undo_of_the_head_awaits_a_validator(driver):
    driver.undo_version(4, is_whole=False)
    driver.report_undo(percent=25)
    assert (driver.state.head.version, driver.state.head.inverted_version) == (5, 4)


def test_revert_keeps_an_overturned_turn_out_that_partial_undos_had_removed(driver):
    driver.undo_version(2, is_whole=False)
    driver.report_undo(percent=100)
    driver.report_challenge(driver.start_challenge(2, evidence="trigger"), is_upheld=True)
    assert not driver.state.pending_undos
    driver.send(OPERATOR, commands.RevertVersion(4, ""))
    assert find_due_undo(driver.state)[1].min_percent == 100


def test_only_the_operator_requests_and_only_a_validator_reports(driver):
    entry = driver.send(HOLDER, commands.UndoVersion(2, ""))
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
    driver.undo_version(2)
    entry = driver.send(HOLDER, driver.create_undo_report())
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
    assert get_refusal_code(driver.report_undo(segments=())) is ErrorCode.MALFORMED_REQUEST
