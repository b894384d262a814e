"""The arrival time that a replica signs for a poll excludes turns that had ended long before."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from mirelay.ledger.rules.turns import _is_refundable
from mirelay.protocol.api import CLOCK_HEADER, PRIORITY_HEADER
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.replica.disk.poll_record import PollRecord
from mirelay.replica.routes import cut_off_polls, shared_clock
from mirelay.replica.routes.priority_tokens import create_token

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
    polls = cut_off_polls.CutOffPolls(core, session, MagicMock(), MagicMock(), record, AsyncMock())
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
            self.core, MagicMock(), MagicMock(), MagicMock(), self.record, AsyncMock()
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
    polls = cut_off_polls.CutOffPolls(core, *(MagicMock() for _ in range(5)))
    polls._record_poll, polls._attach_refund = MagicMock(), MagicMock()
    clock.return_value += duration_ms
    with pytest.raises(RequestError):
        await polls.refuse_poll(MagicMock(method="POST", path="/v1/presence"))
    assert (polls._record_poll.call_count, polls._attach_refund.call_count) == expected_counts


async def test_signed_refund_needs_the_leaders_time_and_names_no_future_time(monkeypatch, follower):
    monkeypatch.setattr(cut_off_polls, "find_token_time_ms", lambda *_: 900_000)
    sign_request = follower.polls._sign_request = MagicMock()
    request = MagicMock(headers={PRIORITY_HEADER: "token"})
    follower.polls._attach_refund(request, "account")
    await follower.measure_offset(APPLIED_MS)
    follower.polls._attach_refund(request, "account")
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


class Partition:
    """A follower that is cut off at ledger time `APPLIED_MS`, and the clocks of the majority."""

    def __init__(self, monkeypatch, follower):
        self.follower, self.key = follower, SigningKey(bytes(32))
        follower.core.peers.get_peer().internal_url = ""
        follower.core.network_id = follower.state.network_id = "0" * 64
        follower.state.members = {0: MagicMock(role=Role.REPLICA, public_key=self.key.public_key)}
        monkeypatch.setattr(shared_clock, "get_monotonic_ms", follower.clock)
        monkeypatch.setattr(shared_clock, "read_body", AsyncMock(side_effect=lambda body, _: body))
        self.leader_clock = self.create_clock()
        follower.clock.return_value += 1000
        self.peer_clock, follower.polls._clock = self.create_clock(), self.create_clock()

    def create_clock(self):
        @contextlib.asynccontextmanager
        async def post_reading(url, data, **options):
            response = await self.leader_clock.post_reading(data)
            yield MagicMock(read=AsyncMock(return_value=response.body))

        return shared_clock.SharedClock(self.follower.core, MagicMock(post=post_reading), self.key)

    def create_headers(self, time_ms):
        """Return the tokens of a reply that the leader sends now, at the ledger time `time_ms`."""
        self.follower.core.node.quorum_contact_ms = self.follower.clock()
        return {
            PRIORITY_HEADER: create_token(self.key, "0" * 64, "account", time_ms),
            CLOCK_HEADER: self.leader_clock.create_token(time_ms),
        }

    def is_poll_refunded(self, headers, assigned_ms):
        """The turn ends one lease after `assigned_ms`."""
        sign_request = self.follower.polls._sign_request = MagicMock()
        self.follower.polls._attach_refund(MagicMock(headers=headers), "account")
        turn = MagicMock(turn_id=50, assigned_ms=assigned_ms, submission=None)
        turn.settlement.forfeited, turn.settlement.time_ms = 100, assigned_ms + LEASE_MS
        self.follower.state.get_terms(turn).lease_ms = LEASE_MS
        return _is_refundable(self.follower.state, turn, sign_request.call_args.args[0])


@pytest.fixture
async def partition(monkeypatch, follower):
    partition = Partition(monkeypatch, follower)
    await partition.peer_clock.synchronize_clock("")
    await follower.measure_offset(APPLIED_MS)
    follower.clock.return_value += 119_000
    return partition


RESTART_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F810: a restart of the whole majority loses the clock that a cut-off follower has",
)


@pytest.mark.parametrize(
    ("drift_ms", "fault"),
    [
        (0, None),
        (2 * LEASE_MS, None),
        (2 * LEASE_MS, "leader-change"),
        (2 * LEASE_MS, "leader-restart"),
        (0, "majority-restart"),
        pytest.param(2 * LEASE_MS, "majority-restart", marks=RESTART_XFAIL),
    ],
)
async def test_signed_refund_is_valid_after_a_long_partition(partition, drift_ms, fault):
    if fault == "leader-change":
        partition.leader_clock = partition.peer_clock
    elif fault is not None:
        partition.leader_clock = partition.create_clock()
    if fault == "leader-restart":
        await partition.peer_clock.synchronize_clock("")
    headers = partition.create_headers(time_ms := APPLIED_MS + 119_000 - drift_ms)
    partition.follower.clock.return_value += 1000
    assert partition.is_poll_refunded(headers, time_ms)


@pytest.mark.parametrize("drift_ms", [0, 2 * LEASE_MS])
@pytest.mark.parametrize("clock_token_kind", ["old", "new", "absent", "other-clock"])
async def test_late_poll_refunds_no_stall_of_a_long_partition(
    partition, drift_ms, clock_token_kind
):
    headers = partition.create_headers(time_ms := APPLIED_MS + 119_000 - drift_ms)
    partition.follower.clock.return_value += (delay_ms := 2 * LEASE_MS + 1)
    if clock_token_kind == "new":
        headers[CLOCK_HEADER] = partition.create_headers(time_ms + delay_ms)[CLOCK_HEADER]
    elif clock_token_kind == "absent":
        del headers[CLOCK_HEADER]
    elif clock_token_kind == "other-clock":
        partition.leader_clock = partition.create_clock()
        partition.leader_clock._min_offset_ms += 10**6
        headers[CLOCK_HEADER] = partition.create_headers(time_ms)[CLOCK_HEADER]
    assert not partition.is_poll_refunded(headers, time_ms)


async def test_clock_token_of_a_paused_leader_includes_the_pause(partition):
    headers = partition.create_headers(time_ms := APPLIED_MS + 119_000)
    partition.follower.clock.return_value += 2 * LEASE_MS + 1
    headers[CLOCK_HEADER] = partition.leader_clock.create_token(time_ms)
    assert not partition.is_poll_refunded(headers, time_ms)
