"""The job of an undo always has the terms that the ledger expects of its verdict (F1716)."""

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import OPERATOR, LedgerDriver


def test_repeated_job_gets_the_changed_terms():
    driver = LedgerDriver.create_funded()
    for _ in range(3):
        driver.complete_turn(driver.add_account())
    driver.undo_version(2)
    table = JobTable(driver.state)
    assert table.take_job(0, 0, [JobKind.UNDO])
    driver.send(OPERATOR, commands.UndoVersion(1, ""))
    table.record_poll(0, None, 1)
    job = table.take_job(0, 1, [JobKind.UNDO])
    driver.report_undo(subject_hash=compute_subject_hash(job.turn, job.undo))
    assert driver.state.head.inverted_version == 2


def test_failed_undo_goes_to_another_validator():
    """F2145: one that stays online without taking it delays the undo only for the reservation."""
    driver = LedgerDriver.create_funded()
    for _ in range(3):
        driver.complete_turn(driver.add_account())
    driver.undo_version(2)
    table = JobTable(driver.state)

    def poll_job(validator_index, time_ms=0):
        table.record_poll(validator_index, None, time_ms)
        return table.take_job(validator_index, time_ms, [JobKind.UNDO]) is not None

    assert [poll_job(0), poll_job(0), poll_job(1)] == [True, True, False]
    assert [poll_job(index) for index in (0, 1, 1, 1)] == [False, True, True, True]
    assert not poll_job(1)
    table.record_poll(0, None, time_ms := driver.state.parameters.gate_timeout_ms // 2)
    assert poll_job(1, time_ms)
