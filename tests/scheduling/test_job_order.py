"""No kind of review starves another on a validator that always has an audit to do."""

import pytest

from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import WINDOW_MS
from tests.support.scheduling.job_order import BACKLOG, SaturatedValidator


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
