"""F1786: an accepted turn whose audit raises on every validator."""

import pytest

from mirelay.ledger.rules import administration
from mirelay.ledger.rules.administration import (
    FAILING_AUDIT_TIMEOUT_MS,
    find_reverted_unaudited_turns,
)
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import DEPOSIT, OPERATOR, WINDOW_MS, LedgerDriver, get_refusal_code
from tests.support.ledger.checkers import list_violations, run_oracle

POLL_INTERVAL_MS = 60_000


def run_leader(driver, duration_ms, *, is_audit_taken=True):
    """The validator polls, and reports no audit."""
    table, kinds = JobTable(driver.state), (JobKind.AUDIT,)
    for _ in range(duration_ms // POLL_INTERVAL_MS):
        table.record_poll(1, None, time_ms := driver.state.time_ms, kinds)
        if is_audit_taken:
            table.take_job(1, time_ms, kinds)
        driver.apply(*table.find_unauditable_turns(time_ms))
        driver.advance_time(POLL_INTERVAL_MS)


def create_driver(*, is_reverted=True):
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    if is_reverted:
        driver.send(OPERATOR, commands.RevertVersion(1, "Its audit always fails."))
    return driver


def test_reverted_turn_without_an_audit_leaves_the_backlog():
    run_leader(driver := create_driver(), 2 * FAILING_AUDIT_TIMEOUT_MS)
    assert not driver.state.unaudited_turns
    assert driver.get_settlement(1) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    assert not driver.state.tickets


@pytest.mark.parametrize(("is_reverted", "is_audit_taken"), [(False, True), (True, False)])
def test_any_other_turn_still_awaits_its_audit(is_reverted, is_audit_taken):
    driver = create_driver(is_reverted=is_reverted)
    run_leader(driver, 2 * FAILING_AUDIT_TIMEOUT_MS, is_audit_taken=is_audit_taken)
    assert len(driver.state.unaudited_turns) == 1


def test_ledger_refuses_an_early_void():
    driver = create_driver()
    time_ms = driver.state.time_ms + WINDOW_MS + FAILING_AUDIT_TIMEOUT_MS
    (command,) = find_reverted_unaudited_turns(driver.state, time_ms)
    assert get_refusal_code(driver.apply(command)) is not None
    assert len(driver.state.unaudited_turns) == 1


def test_checkers_accept_the_void():
    run_leader(driver := create_driver(), 2 * FAILING_AUDIT_TIMEOUT_MS)
    assert driver.get_settlement(1)[0] is Outcome.VOIDED
    assert list_violations(driver) == []
    run_oracle(driver)


@pytest.mark.parametrize("defect", ["early", "in_lineage", "audited"])
def test_checkers_detect_a_void_against_the_rule(defect, monkeypatch):
    driver = create_driver(is_reverted=defect != "in_lineage")
    if defect == "audited":
        driver.report_audit(1)
        driver.start_challenge(1)  # It delays the payment.
    driver.advance_time(WINDOW_MS + FAILING_AUDIT_TIMEOUT_MS - (defect == "early"))
    command = commands.VoidTurn(1, (Reason("audit_failing", {"timeout_ms": 1}),))
    monkeypatch.setattr(administration, "find_reverted_unaudited_turns", lambda *_: [command])
    driver.apply(command)
    assert list_violations(driver) == ["turn 1 closed as voided with 1 accepted versions"]
    with pytest.raises(AssertionError):
        run_oracle(driver)
