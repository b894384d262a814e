import pytest

from mirelay.scheduling.clock import DISRUPTION_MS, MAX_STEP_MS, LedgerClock


@pytest.mark.parametrize(
    ("elapsed_ms", "expected_step_ms"),
    [(-50, 0), (0, 0), (100, 100), (MAX_STEP_MS + 1, MAX_STEP_MS), (DISRUPTION_MS, MAX_STEP_MS)],
)
def test_clock_follows_quorum_contacts_in_bounded_steps(elapsed_ms, expected_step_ms):
    clock = LedgerClock(5000, quorum_contact_ms=900_000)
    clock.advance_time(900_000 + elapsed_ms, can_commit=True)
    assert clock.time_ms == 5000 + expected_step_ms


@pytest.mark.parametrize(("elapsed_ms", "can_commit"), [(DISRUPTION_MS + 1, True), (100, False)])
def test_outage_never_counts(elapsed_ms, can_commit):
    clock = LedgerClock(0, quorum_contact_ms=0)
    clock.advance_time(100, can_commit=True)
    clock.advance_time(100 + elapsed_ms, can_commit=can_commit)
    assert clock.time_ms == 100
    clock.advance_time(150 + elapsed_ms, can_commit=True)
    assert clock.time_ms == 150
