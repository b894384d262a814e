"""A gate goes to the validator nearest to the leader."""

import pytest

from mirelay.protocol.api import JobKind
from mirelay.scheduling.jobs import JobTable
from tests.scheduling.harness import Harness


def create_gate():
    harness = Harness(gate_timeout_ms=60_000)
    harness.submit_turn(harness.assign_turn(harness.accounts[0]))
    return JobTable(harness.state), harness.state.time_ms


@pytest.mark.parametrize(
    ("round_trips_ms", "near_kind", "expected_index"),
    [
        ({0: 70, 1: 2}, JobKind.GATE, 1),
        ({0: 20, 1: 2}, JobKind.GATE, 0),
        ({1: 2}, JobKind.GATE, 0),
        ({0: 70, 1: 2}, JobKind.AUDIT, 0),
    ],
)
def test_far_validator_leaves_the_gate_to_a_near_one(round_trips_ms, near_kind, expected_index):
    table, time_ms = create_gate()
    table.round_trips_ms = round_trips_ms
    table.record_poll(0, None, time_ms, [JobKind.GATE])
    table.record_poll(1, None, time_ms, [near_kind])
    assert next(index for index in (0, 1) if table.take_job(index, time_ms)) == expected_index
