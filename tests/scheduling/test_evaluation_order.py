"""The published quality advances on a validator that always has an audit to do."""

import pytest

from mirelay.protocol.api import JobKind
from tests.support.scheduling.job_order import BACKLOG, SaturatedValidator


@pytest.mark.parametrize("backlog", [BACKLOG, 24])
def test_evaluation_waits_only_for_earlier_audits(backlog):
    validator = SaturatedValidator()
    driver, evaluated_versions = validator.driver, []
    driver.change_parameters(max_audit_backlog=64)
    for _ in range(backlog - BACKLOG):
        driver.complete_turn(validator.key)
    while driver.state.head.version < 100:
        if (job := validator.take_job()).kind is JobKind.EVALUATION:
            driver.report_evaluation(job.turn.version)
            evaluated_versions.append(job.turn.version)
        else:
            driver.report_audit(job.turn.turn_id)
            driver.complete_turn(validator.key)
    assert max(evaluated_versions, default=0) >= 100 - 16 - backlog
