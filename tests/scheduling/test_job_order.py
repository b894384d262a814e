"""No kind of review starves another on a validator that always has an audit to do."""

import pytest

from mirelay.protocol.api import JobKind
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import WINDOW_MS, LedgerDriver

BACKLOG = 4


class SaturatedValidator:
    """A turn is accepted for each audit that it completes."""

    def __init__(self):
        self.driver = LedgerDriver.create_funded()
        self.key = self.driver.add_account(balance=1_000_000)
        self.table, self.evaluation_count = JobTable(self.driver.state), 0
        for _ in range(BACKLOG):
            self.driver.complete_turn(self.key)

    def take_job(self):
        self.driver.advance_time(10)
        self.table.record_poll(1, None, self.driver.state.time_ms)
        return self.table.take_job(1, self.driver.state.time_ms)

    def run_audits(self):
        """Return the number of audits, up to 20, before a job of another kind, and that job."""
        for count in range(20):
            if (job := self.take_job()).kind is JobKind.EVALUATION:
                self.driver.report_evaluation(job.turn.version)
                self.evaluation_count += 1
                job = self.take_job()
            if job.kind is not JobKind.AUDIT:
                return count, job.job_id
            self.driver.report_audit(job.turn.turn_id)
            self.driver.complete_turn(self.key)
        return 20, None


@pytest.fixture
def validator():
    return SaturatedValidator()


def test_challenge_and_its_confirmation_wait_only_for_earlier_audits(validator):
    challenge_id = validator.driver.start_challenge(BACKLOG)
    assert validator.run_audits() == (BACKLOG, "challenge-1")
    validator.driver.report_first_test(challenge_id, is_supported=True)
    assert validator.run_audits() == (BACKLOG, "confirmation-challenge-1")


def test_challenges_precede_all_audits_once_the_window_has_ended(validator):
    driver = validator.driver
    challenge_ids = [driver.start_challenge(1, validator.key) for _ in range(3)]
    driver.advance_time(WINDOW_MS)
    for challenge_id in challenge_ids:
        validator.table = JobTable(driver.state)  # A new leader has the same order.
        assert validator.run_audits() == (0, f"challenge-{challenge_id}")
        driver.report_first_test(challenge_id, is_supported=False)
    assert validator.evaluation_count == 0


def test_failing_challenge_does_not_starve_audits(validator):
    validator.driver.start_challenge(1)
    validator.driver.advance_time(WINDOW_MS)
    results = [validator.run_audits() for _ in range(3)]
    assert results == [(0, "challenge-1"), (BACKLOG, "challenge-1"), (BACKLOG, "challenge-1")]


def test_failing_confirmation_does_not_starve_audits(validator):
    driver = validator.driver
    driver.report_first_test(driver.start_challenge(1), is_supported=True)
    driver.advance_time(WINDOW_MS)
    assert [validator.run_audits()[0] for _ in range(2)] == [0, BACKLOG]
