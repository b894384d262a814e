"""F1788: gates stay on one validator, so they do not measure the validator that audits."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.scheduling.jobs import JobTable
from tests.scheduling.harness import Harness


@pytest.mark.parametrize(("durations_s", "expected_index"), [((40, 40), 0), ((40, 1), 1)])
def test_audits_leave_a_slow_validator_that_gets_no_gates(durations_s, expected_index):
    """The first audit of a block computes a gradient."""
    harness = Harness(0, gate_timeout_ms=600_000, max_audit_backlog=50)
    table, time_ms, turns = JobTable(harness.state), harness.state.time_ms, []

    def run_job(index, job_id, duration_s):
        nonlocal time_ms
        for _ in range(duration_s + 1):
            table.record_poll(1 - index, None, time_ms)
            table.record_poll(index, job_id, time_ms)
            time_ms += 1000
        time_ms -= 1000

    for _ in range(6):
        harness.submit_turn(turn := harness.assign_turn(harness.add_account()))
        run_job(0, f"gate-{turn.turn_id}", 1)
        harness.report_gate(turn, commands.GateDecision.ACCEPT, 0)
        turns.append(turn)
    for turn, duration_s in zip(turns[:2], durations_s, strict=True):
        run_job(1, f"audit-{turn.turn_id}", duration_s)
        harness.report_audit(turn)
    indexes = [index for index in (1, 0) if table.take_job(index, time_ms, [JobKind.AUDIT])]
    assert indexes == [expected_index]
