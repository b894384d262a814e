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
