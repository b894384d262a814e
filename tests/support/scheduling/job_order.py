from mirelay.protocol.api import JobKind
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import LedgerDriver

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
