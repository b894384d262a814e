"""Devices that accept calls, and never take a turn."""

import itertools

import pytest

from mirelay.protocol import commands
from tests.scheduling.harness import STEP_MS, Harness

INTERVAL_MS = 500


def create_harness(idle_count):
    return Harness(idle_count, pipeline_depth=4, turn_duration_ms=4 * INTERVAL_MS)


def rejoin_queue(harness, account_ids):
    for account_id in account_ids:
        harness.apply_request(account_id, commands.LeaveQueue())
    harness.apply_planned_commands()
    for account_id in account_ids:
        harness.apply_request(account_id, commands.JoinQueue())


@pytest.mark.parametrize(("idle_count", "max_interval_count"), [(200, 2), (300, 12)])
def test_skipped_calls_do_not_exclude_a_ready_device(idle_count, max_interval_count):
    harness = create_harness(idle_count)
    idle_ids = list(harness.accounts)
    harness.run_for(16 * INTERVAL_MS, unready=idle_ids)
    ready_id = harness.add_account()
    harness.run_for(max_interval_count * INTERVAL_MS, [ready_id], idle_ids)
    assert harness.state.account_turn_ids[ready_id]


def test_calls_beyond_128_grow_by_one_draw_in_each_interval():
    harness, counts = create_harness(250), []
    for _ in range(10):
        harness.run_for(INTERVAL_MS, unready=harness.accounts)
        counts.append(len(harness.scheduler.calls.account_ids))
    increases = [after - before for before, after in itertools.pairwise(counts) if before >= 128]
    assert max(increases) == harness.state.parameters.call_count


@pytest.mark.parametrize("duration_ms", [STEP_MS, 3 * INTERVAL_MS], ids=["new", "skipped"])
def test_second_cancellation_of_a_called_ticket_defers_the_account(duration_ms):
    harness, deferrals = create_harness(1), []
    for _ in range(2):
        harness.run_for(duration_ms, unready=harness.accounts)
        rejoin_queue(harness, harness.accounts)
        deferrals.append(harness.scheduler.presence.is_deferred(harness.accounts[0]))
    assert deferrals == [False, True]


def test_assignment_ends_a_call_without_a_failure():
    harness = create_harness(1)
    (account_id,) = harness.accounts
    harness.scheduler.presence.record_failures(account_id, 1)
    harness.run_for(3 * STEP_MS, [account_id])
    assert harness.state.find_pending_turn(account_id)
    assert not harness.scheduler.presence.is_deferred(account_id)


NEWCOMER_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F26: a newcomer waits until the group is called"
)


@pytest.mark.parametrize("is_author", [True, pytest.param(False, marks=NEWCOMER_MARK)])
def test_large_idle_group_does_not_delay_a_ready_device(is_author):
    harness = create_harness(1)
    (author_id,) = harness.accounts
    harness.accept_turn(harness.assign_turn(author_id))
    idle_ids = [harness.add_account() for _ in range(600)]
    harness.run_for(6 * INTERVAL_MS, unready=idle_ids)
    harness.apply_request(author_id, commands.JoinQueue())
    harness.run_for(20 * INTERVAL_MS, [author_id if is_author else harness.add_account()], idle_ids)
    assert len(harness.state.turns) > 1
