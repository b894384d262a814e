"""A challenge can train for longer than `gate_timeout_ms`, on one validator."""

import pytest

from mirelay.protocol import commands, events
from mirelay.protocol.records import UnconfirmedFinding
from mirelay.scheduling.jobs import JobTable
from tests.scheduling.harness import Harness
from tests.support.findings import HARM
from tests.support.scheduling.jobs import poll_for_job

GATE_TIMEOUT_MS, TURN_DURATION_MS, START_MS = 2000, 1000, 10_000


def open_challenge(evidence):
    """Validator 0 has gated turn 1, and may take its challenge."""
    harness = Harness(gate_timeout_ms=GATE_TIMEOUT_MS, turn_duration_ms=TURN_DURATION_MS)
    harness.accept_turn(harness.assign_turn(harness.accounts[0]))
    harness.report_audit(harness.state.turns[1])
    harness.apply_request(harness.accounts[1], commands.OpenChallenge(1, 100, evidence))
    return harness.state


@pytest.mark.parametrize(("evidence", "turn_count"), [("trigger", 32), ("", 32)])
def test_renewed_challenge_moves_only_after_its_timeout(evidence, turn_count):
    table = JobTable(open_challenge(evidence))
    assert poll_for_job(table, 0, START_MS) == "challenge-1"
    end_ms = START_MS + GATE_TIMEOUT_MS + turn_count * TURN_DURATION_MS
    for time_ms in range(START_MS, end_ms + 1, 1000):
        assert table.record_poll(0, "challenge-1", time_ms) is not None
        assert poll_for_job(table, 1, time_ms) is None
    assert poll_for_job(table, 1, end_ms + 1) == "challenge-1"


def test_challenge_of_a_silent_validator_moves_to_another():
    table = JobTable(open_challenge("trigger"))
    assert poll_for_job(table, 0, START_MS) == "challenge-1"
    assert poll_for_job(table, 1, START_MS + 4000) == "challenge-1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F881: a new leader knows no claim")
def test_new_leader_waits_for_the_validator_that_runs_the_challenge():
    table = JobTable(state := open_challenge("trigger"))
    assert poll_for_job(table, 1, state.time_ms) is None
    assert table.record_poll(0, "challenge-1", state.time_ms + 3999) is not None
    assert poll_for_job(table, 1, state.time_ms + 4000) is None


def test_very_long_challenge_leaves_one_validator_for_audits():
    table, job_ids = JobTable(open_challenge("trigger")), [None, None, None]
    for time_ms in range(START_MS, START_MS + 100 * TURN_DURATION_MS, 1000):
        for index, job_id in enumerate(job_ids):
            if job_id is None:
                job_ids[index] = poll_for_job(table, index, time_ms)
            else:
                table.record_poll(index, job_id, time_ms)
    assert None in job_ids
    # The third validator takes over once one of the two has stopped.
    table.record_poll(job_ids.index("challenge-1"), "challenge-1", time_ms + 4000)
    assert poll_for_job(table, job_ids.index(None), time_ms + 4000) == "challenge-1"


def test_very_long_confirmation_leaves_one_validator_for_audits():
    state = open_challenge("")
    state.apply_event(events.ChallengeSupported(1, 1, UnconfirmedFinding(0, HARM, state.time_ms)))
    table, job_ids = JobTable(state), [None, None, None]
    for time_ms in range(START_MS, START_MS + 100 * TURN_DURATION_MS, 1000):
        for index, job_id in enumerate(job_ids):
            if job_id is None:
                job_ids[index] = poll_for_job(table, index, time_ms)
            else:
                table.record_poll(index, job_id, time_ms)
        if time_ms <= START_MS + 32 * TURN_DURATION_MS:
            assert job_ids.count(None) >= 2
    assert job_ids.count("confirmation-challenge-1") == 2
