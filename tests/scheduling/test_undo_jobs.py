"""An undo's job has the terms that the ledger expects (F1716), and stops the chain only briefly."""

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.scheduling.jobs import JobTable
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.ledger.driver import OPERATOR, LedgerDriver
from tests.support.scheduling.slots import Pipeline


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


def overtake_undo():
    """Validator 0 reports after 500 ms, while the third member awaits the gate."""
    pipeline = Pipeline(4)
    jobs = pipeline.scheduler.jobs
    pipeline.accept_turn(pipeline.turns[0])
    pipeline.set_ready(1, 2, 3)
    pipeline.apply_request(OPERATOR_KEY, commands.UndoVersion(1, "", True))
    assert jobs.take_job(0, pipeline.clock.time_ms, [JobKind.UNDO]).undo.head.version == 1
    pipeline.run_for(500, pipeline.accounts, has_validator=False)
    assert pipeline.format_slots() == "nsnn"
    pipeline.accept_turn(pipeline.turns[1])
    pipeline.submit_turn(pipeline.turns[2])
    jobs.record_undo_report(0, pipeline.clock.time_ms)
    return pipeline


def take_undo(pipeline, validator_index):
    jobs, time_ms = pipeline.scheduler.jobs, pipeline.clock.time_ms
    jobs.record_poll(validator_index, None, time_ms)
    return jobs.take_job(validator_index, time_ms, [JobKind.UNDO])


def test_overtaken_undo_is_repeated_by_its_validator_after_the_gate_while_slots_pause():
    pipeline = overtake_undo()
    assert take_undo(pipeline, 0) is None
    pipeline.report_gate(pipeline.turns[2], commands.GateDecision.ACCEPT)
    assert pipeline.format_slots() == "nnnn"
    assert take_undo(pipeline, 1) is None
    assert take_undo(pipeline, 0).undo.head.version == 3
    pipeline.apply_request(OPERATOR_KEY, commands.CancelUndo(1))
    assert pipeline.format_slots() == "nnns"


def test_pause_for_an_undo_has_a_timeout_that_starts_after_the_gate():
    pipeline = overtake_undo()
    pipeline.advance_time(1500)
    pipeline.report_gate(pipeline.turns[2], commands.GateDecision.ACCEPT)
    pipeline.advance_time(3000)
    assert pipeline.format_slots() == "nnnn"
    pipeline.advance_time(100)
    assert pipeline.format_slots() == "nnns"
