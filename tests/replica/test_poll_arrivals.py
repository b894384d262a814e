"""The arrival time that a replica signs for a poll excludes turns that had ended long before."""

from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from mirelay.replica.disk.poll_record import PollRecord
from mirelay.replica.routes import cut_off_polls

LEASE_MS, APPLIED_MS = 3000, 100_000


@pytest.mark.parametrize(
    ("ledger_elapsed_ms", "expected_ms"),
    [(7000, APPLIED_MS), (70_000, APPLIED_MS + 20_000)],
    ids=["majority-outage", "lagging-follower"],
)
async def test_arrival_is_the_higher_of_two_lower_bounds(
    monkeypatch, tmp_path, ledger_elapsed_ms, expected_ms
):
    core, session, clock = MagicMock(), MagicMock(), MagicMock(return_value=500_000)
    state = core.get_applied_state().ledger_state = core.get_ledger().state
    state.time_ms, state.rules_version, state.parameters.lease_ms = APPLIED_MS, 3, LEASE_MS
    monkeypatch.setattr(cut_off_polls, "get_monotonic_ms", clock)
    record = PollRecord(tmp_path / "polls.json")
    polls = cut_off_polls.CutOffPolls(core, session, MagicMock(), MagicMock(), record)
    polls._record_poll("account", 80_000)

    clock.return_value += 50_000
    status = msgspec.defstruct("Status", ["time_ms"])(APPLIED_MS + ledger_elapsed_ms)
    monkeypatch.setattr(cut_off_polls, "_SCHEDULER_DECODER", MagicMock(decode=lambda _: status))
    session.get.return_value.__aenter__.return_value = AsyncMock()
    monkeypatch.setattr(polls, "_send_request", send_request := AsyncMock(return_value=True))
    await polls._request_refunds()
    assert send_request.call_args.args[1].min_arrival_ms == expected_ms


@pytest.mark.parametrize(
    ("is_restarted", "seen_time_ms", "expected_ms"),
    [(True, 900_000, APPLIED_MS + 5000), (True, 80_000, 80_000), (False, 900_000, 900_000)],
    ids=["future", "past", "possibly-lagging-follower"],
)
async def test_poll_from_before_a_restart_selects_no_turn_of_the_downtime(
    monkeypatch, tmp_path, is_restarted, seen_time_ms, expected_ms
):
    core, session, clock = MagicMock(), MagicMock(), MagicMock(return_value=500_000)
    state = core.get_applied_state().ledger_state = core.get_ledger().state
    state.time_ms, state.rules_version, state.parameters.lease_ms = APPLIED_MS, 3, LEASE_MS
    state.find_pending_turn.return_value = None
    monkeypatch.setattr(cut_off_polls, "get_monotonic_ms", clock)
    record = PollRecord(path := tmp_path / "polls.json")
    polls = cut_off_polls.CutOffPolls(core, session, MagicMock(), MagicMock(), record)
    polls._observe_ledger()
    clock.return_value += 5000
    polls._record_poll("account", seen_time_ms)
    await record.save_changes()
    if is_restarted:
        polls = cut_off_polls.CutOffPolls(core, session, MagicMock(), MagicMock(), PollRecord(path))

    clock.return_value += 1_000_000
    status = msgspec.defstruct("Status", ["time_ms"])(APPLIED_MS + 1_005_000)
    monkeypatch.setattr(cut_off_polls, "_SCHEDULER_DECODER", MagicMock(decode=lambda _: status))
    session.get.return_value.__aenter__.return_value = AsyncMock()
    monkeypatch.setattr(polls, "_send_request", send_request := AsyncMock(return_value=True))
    await polls._request_refunds()
    assert send_request.call_args.args[1].seen_time_ms == expected_ms
