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


class GateHarness(Harness):
    """Validator 0 is the nearer one. Its first ten gates take 200 ms, with a version a second."""

    def __init__(self):
        super().__init__(0, gate_timeout_ms=60_000)
        self.table = JobTable(self.state)
        self.table.round_trips_ms = {0: 1, 1: 70}
        for _ in range(10):
            assert self.run_gate({0: 200, 1: 200}) == ([0], 200)

    def run_gate(self, durations_ms):
        """Return the validators that ran the gate, and the time until its first verdict."""
        self.advance_clock(700)
        self.submit_turn(turn := self.assign_turn(self.add_account()))
        start_ms, end_times_ms = self.clock.time_ms, {}
        while all(self.clock.time_ms < item for item in end_times_ms.values()):
            time_ms = self.clock.time_ms
            for index in durations_ms:
                job_id = f"gate-{turn.turn_id}" if index in end_times_ms else None
                self.table.record_poll(index, job_id, time_ms, [JobKind.GATE])
            for index in durations_ms.keys() - end_times_ms:
                if self.table.take_job(index, time_ms, [JobKind.GATE]):
                    end_times_ms[index] = time_ms + durations_ms[index]
            self.advance_clock(100)
        winner_index = min(end_times_ms, key=end_times_ms.get)
        self.report_gate(turn, commands.GateDecision.ACCEPT, winner_index)
        self.report_audit(turn)
        self.table.record_poll(winner_index, None, self.clock.time_ms)
        return list(end_times_ms), self.clock.time_ms - start_ms


def test_late_gate_also_runs_on_a_second_validator_which_then_keeps_the_gates():
    harness = GateHarness()
    results = [harness.run_gate({0: 2000, 1: 200}) for _ in range(4)]
    assert results == [([0, 1], 700), ([0, 1], 700), ([1], 200), ([1], 200)]


def test_one_late_gate_does_not_move_the_gates():
    harness = GateHarness()
    results = [harness.run_gate({0: duration_ms, 1: 200}) for duration_ms in (2000, 200, 200)]
    assert results == [([0, 1], 700), ([0], 200), ([0], 200)]


def test_first_validator_still_completes_a_late_gate():
    assert GateHarness().run_gate({0: 600, 1: 2000}) == ([0, 1], 600)
