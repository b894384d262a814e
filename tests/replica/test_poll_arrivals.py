"""The arrival time that a replica signs for a poll excludes turns that had ended long before."""

from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from mirelay.protocol.errors import RequestError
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
    for state.index in (7, 8):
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


@pytest.mark.parametrize(
    ("is_serving", "duration_ms", "expected_counts"),
    [(False, 1499, (0, 0)), (True, 1499, (1, 0)), (False, 1500, (1, 1)), (True, 1500, (1, 1))],
    ids=["start", "election", "long-recovery", "partition"],
)
async def test_short_start_or_election_gives_a_staller_no_lasting_refund(
    monkeypatch, is_serving, duration_ms, expected_counts
):
    core, clock = MagicMock(is_serving=is_serving), MagicMock(return_value=500_000)
    core.node.leader_id, core.get_applied_state().ledger_state.parameters.lease_ms = None, LEASE_MS
    monkeypatch.setattr(cut_off_polls, "get_monotonic_ms", clock)
    monkeypatch.setattr(cut_off_polls, "read_body", AsyncMock())
    monkeypatch.setattr(cut_off_polls, "admit_message", lambda *_: (MagicMock(), MagicMock()))
    polls = cut_off_polls.CutOffPolls(core, *(MagicMock() for _ in range(4)))
    polls._record_poll, polls._attach_refund = MagicMock(), MagicMock()
    clock.return_value += duration_ms
    with pytest.raises(RequestError):
        await polls.refuse_poll(MagicMock(method="POST", path="/v1/presence"))
    assert (polls._record_poll.call_count, polls._attach_refund.call_count) == expected_counts


def test_signed_refund_needs_a_new_entry_and_names_no_future_time(monkeypatch):
    core, request = MagicMock(), MagicMock()
    state = core.get_applied_state().ledger_state
    state.time_ms, state.rules_version = APPLIED_MS, 3
    monkeypatch.setattr(cut_off_polls, "get_monotonic_ms", lambda: 500_000)
    monkeypatch.setattr(cut_off_polls, "find_token_time_ms", lambda *_: 900_000)
    polls = cut_off_polls.CutOffPolls(core, *(MagicMock() for _ in range(4)))
    polls._sign_request = MagicMock()
    for state.index in (7, 8):
        polls._observe_ledger()
        polls._attach_refund(request, "account")
    assert [call.args[0].seen_time_ms for call in polls._sign_request.mock_calls if call.args] == [
        APPLIED_MS
    ]
