"""The arrival time that a replica signs for a poll excludes turns that had ended long before."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from mirelay.ledger.rules.turns import _is_refundable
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


class Follower:
    """A `CutOffPolls` with a scripted clock and leader."""

    def __init__(self, monkeypatch, tmp_path):
        self.core, self.clock = MagicMock(proposer=None), MagicMock(return_value=500_000)
        self.state = self.core.get_applied_state().ledger_state = self.core.get_ledger().state
        self.state.time_ms, self.state.rules_version = APPLIED_MS, 3
        self.state.parameters.lease_ms, self.state.find_pending_turn.return_value = LEASE_MS, None
        self.core.node.is_leader, self.path = False, tmp_path / "polls.json"
        monkeypatch.setattr(cut_off_polls, "get_monotonic_ms", self.clock)
        monkeypatch.setattr(cut_off_polls, "require_index", MagicMock())
        self.start_process()

    def start_process(self):
        self.record = PollRecord(self.path)
        self.polls = cut_off_polls.CutOffPolls(
            self.core, MagicMock(), MagicMock(), MagicMock(), self.record
        )
        self.polls._send_request = AsyncMock(return_value=True)

    async def measure_offset(self, leader_time_ms):
        self.polls._fetch_leader_time = AsyncMock(return_value=(leader_time_ms, 1))
        await self.polls._measure_offset()

    async def request_refunds(self, is_restarted):
        await self.record.save_changes()
        if is_restarted:
            self.start_process()
        self.clock.return_value += 1_000_000
        self.polls._fetch_leader_time = AsyncMock(return_value=(APPLIED_MS + 1_005_000, 1))
        await self.polls._request_refunds()
        return [call.args[1] for call in self.polls._send_request.call_args_list]


@pytest.fixture
def follower(monkeypatch, tmp_path):
    return Follower(monkeypatch, tmp_path)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("lag_ms", "seen_time_ms", "expected_ms"),
    [(0, 900_000, APPLIED_MS + 5000), (0, 80_000, 80_000), (800_000, 900_000, 900_000)],
    ids=["future", "past", "lagging-follower"],
)
async def test_poll_selects_no_turn_of_the_downtime(
    follower, is_restarted, lag_ms, seen_time_ms, expected_ms
):
    await follower.measure_offset(APPLIED_MS + lag_ms)
    follower.clock.return_value += 5000
    follower.polls._record_poll("account", seen_time_ms)
    (request,) = await follower.request_refunds(is_restarted)
    assert request.seen_time_ms == expected_ms


async def test_leader_change_does_not_delay_the_arrival_of_a_restarted_followers_poll(follower):
    await follower.measure_offset(APPLIED_MS + 60_000)  # The next leader resumes at APPLIED_MS.
    follower.clock.return_value += 5000
    follower.polls._record_poll("account", APPLIED_MS + 4000)
    (request,) = await follower.request_refunds(is_restarted=True)
    assert APPLIED_MS <= request.min_arrival_ms <= APPLIED_MS + 5000


async def test_estimate_follows_a_leader_that_resumed_from_the_last_entry(follower):
    await follower.measure_offset(APPLIED_MS + 60_000)
    await follower.measure_offset(APPLIED_MS)
    assert follower.polls._estimate_time_ms() == APPLIED_MS


async def test_estimate_of_a_paused_leader_includes_the_pause(follower):
    follower.core.proposer = MagicMock(**{"scheduler.clock.time_ms": APPLIED_MS})
    follower.core.node.quorum_contact_ms = follower.clock()
    follower.clock.return_value += 60_000
    await follower.polls._measure_offset()
    assert follower.polls._estimate_time_ms() == APPLIED_MS + 60_000


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_overflow_selects_no_time_after_its_last_poll(follower, is_restarted):
    follower.state.turns, follower.state.account_turn_ids = {}, {}
    follower.record.has_capacity = lambda _: False
    await follower.measure_offset(APPLIED_MS)
    for _ in range(2):
        follower.clock.return_value += 2500
        follower.polls._record_poll("unknown", 0)
    for turn_id, elapsed_ms in ((1, 4000), (2, 500_000)):
        turn = MagicMock(turn_id=turn_id, assigned_ms=APPLIED_MS + elapsed_ms, submission=None)
        turn.settlement.forfeited = 100
        follower.state.turns[turn_id] = turn
        follower.state.account_turn_ids[turn.account_id] = [turn_id]
    requests = await follower.request_refunds(is_restarted)
    assert [item.seen_time_ms - APPLIED_MS for item in requests] == [4000, 5000]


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


async def test_signed_refund_needs_the_leaders_time_and_names_no_future_time(monkeypatch, follower):
    monkeypatch.setattr(cut_off_polls, "find_token_time_ms", lambda *_: 900_000)
    sign_request = follower.polls._sign_request = MagicMock()
    follower.polls._attach_refund(MagicMock(), "account")
    await follower.measure_offset(APPLIED_MS)
    follower.polls._attach_refund(MagicMock(), "account")
    assert [call.args[0].seen_time_ms for call in sign_request.call_args_list] == [APPLIED_MS]


@pytest.mark.parametrize(("entry_count", "expected_id"), [(0, 3), (1, 0)], ids=["crash", "one-way"])
async def test_poll_excludes_the_turns_that_ended_while_the_follower_was_connected(
    follower, entry_count, expected_id
):
    follower.core.applied_index, follower.state.turns = 7, {1: None, 2: None}
    follower.polls._request_refunds = AsyncMock(side_effect=asyncio.CancelledError)
    with pytest.raises(asyncio.CancelledError):
        await follower.polls._request_refunds_forever()
    follower.core.applied_index += entry_count
    follower.polls._record_poll("account", APPLIED_MS)
    assert [poll.min_turn_id for *_, poll in follower.record.list_polls()] == [expected_id]


DRIFT_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F810: the estimate of a cut-off follower advances while ledger time is stopped",
)


@pytest.mark.parametrize("drift_ms", [0, pytest.param(2 * LEASE_MS, marks=DRIFT_XFAIL)])
async def test_signed_refund_is_valid_after_a_long_partition(monkeypatch, follower, drift_ms):
    await follower.measure_offset(APPLIED_MS)
    follower.clock.return_value += 120_000
    token_time_ms = APPLIED_MS + 120_000 - drift_ms - 1000  # The poll arrives 1 s later.
    monkeypatch.setattr(cut_off_polls, "find_token_time_ms", lambda *_: token_time_ms)
    sign_request = follower.polls._sign_request = MagicMock()
    follower.polls._attach_refund(MagicMock(), "account")
    turn = MagicMock(turn_id=50, assigned_ms=token_time_ms, submission=None)
    turn.settlement.forfeited, turn.settlement.time_ms = 100, token_time_ms + LEASE_MS
    follower.state.get_terms(turn).lease_ms = LEASE_MS
    assert _is_refundable(follower.state, turn, sign_request.call_args.args[0])
