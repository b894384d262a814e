"""Gates and audits leave a validator that delays the chain, if another one is much faster."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.scheduling.jobs import JobTable
from tests.scheduling.harness import Harness


@pytest.mark.parametrize(
    ("durations_s", "expected_gates", "expected_audits"),
    [
        ([1, 12, 12, 1, 1, 1], [1, 1, 1, 0, 0, 0], [1, 1, 1, 0, 0]),
        ([1, 12, 12, 12, 12, 12], [1, 1, 1, 0, 0, 0], [1] * 5),
        ([1, 12, 1, 12, 1, 1], [1] * 6, [1] * 5),
    ],
    ids=["one-slow-validator", "all-slow", "isolated-slow-gates"],
)
def test_jobs_follow_gate_durations(durations_s, expected_gates, expected_audits):
    harness = Harness(gate_timeout_ms=60_000)
    table, account_id = JobTable(harness.state), harness.accounts[0]
    time_ms, gates, audits = harness.state.time_ms, [], []

    def take_job(kind):
        for index in (1, 0):
            table.record_poll(index, None, time_ms)
        return next(index for index in (1, 0) if table.take_job(index, time_ms, [kind]))

    for duration_s in durations_s:
        harness.submit_turn(turn := harness.assign_turn(account_id))
        gates.append(take_job(JobKind.GATE))
        for _ in range(duration_s):
            time_ms += 1000
            table.record_poll(gates[-1], f"gate-{turn.turn_id}", time_ms)
        harness.report_gate(turn, commands.GateDecision.ACCEPT, gates[-1])
        audits.append(take_job(JobKind.AUDIT))
        harness.report_audit(turn)  # As validator 1, which the next jobs therefore prefer.
        account_id = harness.add_account()
    assert (gates, audits[1:]) == (expected_gates, expected_audits)
