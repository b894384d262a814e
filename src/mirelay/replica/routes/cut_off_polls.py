"""Gets the fee refunded of a turn whose heartbeats reached only this replica, which had no leader.

The leader cannot tell such a turn from a dropout (journal/bug-F273-late-minority-partition.md).
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import hdrs, web
from msgspec.structs import replace

from mirelay.ledger.rules.turns import has_refundable_fee
from mirelay.ledger.state import LedgerState
from mirelay.protocol import api
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.commands import RefundFee
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import decode_json
from mirelay.replica.checkpoints import require_index
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.poll_record import PollRecord, RecordedPoll
from mirelay.replica.routes.priority_tokens import find_token_time_ms
from mirelay.replica.routes.shared_clock import SharedClock
from mirelay.replica.runtime import get_monotonic_ms
from mirelay.replica.serving.http import read_body
from mirelay.replica.signed_messages import (
    PRESENCE_DECODER,
    PRESENCE_PATH,
    REQUESTS_PATH,
    admit_message,
)

SIGNED_REFUND: web.RequestKey[str] = web.RequestKey("signed_refund")  # For `REFUND_HEADER`.

_INTERVAL_S = 0.25
_OFFSET_INTERVAL_S = 1
_TIMEOUT = aiohttp.ClientTimeout(total=2 * api.MAX_WAIT_MS / 1000)
_ERROR_DECODER = msgspec.json.Decoder(ErrorBody)
_SCHEDULER_DECODER = LenientDecoder(api.SchedulerStatus)


class CutOffPolls:
    def __init__(
        self,
        core: ReplicaCore,
        session: aiohttp.ClientSession,
        key: SigningKey,
        is_connected: Callable[[int], bool],
        record: PollRecord,
        clock: SharedClock,
    ) -> None:
        self._clock = clock
        self._core = core
        self._is_connected = is_connected
        self._session = session
        self._key = key
        self._record = record
        self._cut_off_ms = get_monotonic_ms()  # The last monotonic time of `is_cut_off`.
        self._connected_ms = self._cut_off_ms  # The last one without it, or the start.
        self._connected_index = 0  # The applied index at that time.
        self._max_offset_ms: int | None = None  # The ledger time less the monotonic time.

    @property
    def is_cut_off(self) -> bool:
        """A replica that is recovering forwards nothing, even if it has a leader."""
        node = self._core.node
        if node.leader_id is None or not self._core.is_serving:
            return True
        return not (node.is_leader or self._is_connected(node.leader_id))

    @property
    def _applied_state(self) -> LedgerState:
        """Unlike `get_ledger`, it is available during recovery."""
        return self._core.get_applied_state().ledger_state

    async def refuse_poll(self, request: web.Request) -> None:
        """Record and refuse `request` if it is a poll, and this replica reaches no leader.

        Call it before the check of the client's index, which a replica that is cut off fails.
        """
        core = self._core
        is_poll = (request.method, request.path) == (hdrs.METH_POST, PRESENCE_PATH)
        if not (is_poll and core.applied_index and self.is_cut_off):
            return
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, presence = admit_message(core, body, Purpose.PRESENCE, PRESENCE_DECODER)
        # A called device may get a turn of which it never learns.
        if presence.turn_id is not None or presence.weights_hash is not None:
            # An ordinary start or election ends sooner, and a device that needs more polls again.
            min_duration_ms = self._applied_state.parameters.lease_ms // 2
            is_lasting = get_monotonic_ms() - self._connected_ms >= min_duration_ms
            if is_lasting or core.is_serving:
                self._record_poll(message.signer, presence.seen_time_ms)
            if is_lasting:
                self._attach_refund(request, message.signer)
        core.get_ledger()  # It raises `replica_recovering`.
        raise RequestError(
            ErrorCode.NOT_LEADER, "This replica is not the leader.", leader_id=core.node.leader_id
        )

    async def run_in_background(self, app: web.Application) -> AsyncIterator[None]:
        """An item of `app.cleanup_ctx`."""
        loops = self._request_refunds_forever(), self._measure_offset_forever()
        tasks = [asyncio.create_task(loop) for loop in loops]
        yield
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    def _record_poll(self, account_id: str, seen_time_ms: int) -> None:
        state, self._cut_off_ms = self._applied_state, get_monotonic_ms()
        min_turn_id, estimated_ms = self._get_min_turn_id(account_id), self._estimate_time_ms()
        poll = RecordedPoll(state.time_ms, min_turn_id, self._cut_off_ms, estimated_ms)
        if self._record.has_capacity(account_id) or account_id in state.account_turn_ids:
            self._record.add_poll(account_id, seen_time_ms, poll)
        else:
            self._record.record_overflow(replace(poll, min_turn_id=len(state.turns) + 1))

    def _attach_refund(self, request: web.Request, account_id: str) -> None:
        """The client keeps the refund, in case this replica never returns.

        The leader's token selects the turn, because `seen_time_ms` could name any future one.
        The arrival is an upper estimate: a lower one would refund every stall since the cut-off.
        With a clock token, it excludes the stops of ledger time that preceded that token.
        """
        token, arrival_ms = request.headers.get(api.PRIORITY_HEADER), self._estimate_time_ms()
        if token is None or arrival_ms is None or self._applied_state.rules_version < 3:
            return
        clock_token = request.headers.get(api.CLOCK_HEADER)
        if clock_token and (estimated_ms := self._clock.estimate_time_ms(clock_token)) is not None:
            arrival_ms = min(arrival_ms, estimated_ms)
        if (time_ms := find_token_time_ms(self._applied_state, token, account_id)) is not None:
            time_ms = min(time_ms, arrival_ms)  # A token of a lost history can be ahead.
            refund = RefundFee(account_id, time_ms, arrival_ms, self._get_min_turn_id(account_id))
            request[SIGNED_REFUND] = self._sign_request(refund).decode()

    def _estimate_time_ms(self) -> int | None:
        """Return an upper bound on the ledger time, or None before this process serves."""
        return None if self._max_offset_ms is None else get_monotonic_ms() + self._max_offset_ms

    async def _measure_offset(self) -> None:
        """The times of entries give no bound, because an entry can be applied at any age."""
        core, start_ms = self._core, get_monotonic_ms()
        if (proposer := core.proposer) is not None:  # After a pause, both times are outdated.
            self._max_offset_ms = proposer.scheduler.clock.time_ms - core.node.quorum_contact_ms
        elif (leader_id := core.node.leader_id) is not None and not self.is_cut_off:
            url = core.peers.get_peer(leader_id).internal_url
            time_ms, _ = await self._fetch_leader_time(url)
            self._max_offset_ms = time_ms - start_ms
            await self._clock.synchronize_clock(url)  # Last, since an earlier release refuses it.

    async def _measure_offset_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(_OFFSET_INTERVAL_S)
            with contextlib.suppress(aiohttp.ClientError, OSError, RequestError):
                await self._measure_offset()

    async def _fetch_leader_time(self, url: str) -> tuple[int, int]:
        """Return the leader's ledger time and its index."""
        async with self._session.get(
            f"{url}/v1/scheduler", timeout=_TIMEOUT, raise_for_status=True
        ) as response:
            time_ms = _SCHEDULER_DECODER.decode(await response.read()).time_ms
            return time_ms, int(response.headers[api.INDEX_HEADER])

    def _get_min_turn_id(self, account_id: str) -> int:
        core = self._core
        # `leader_id` alone proves no contact, because it outlasts the leader's crash.
        if core.node.leader_id is not None and core.applied_index != self._connected_index:
            return 0  # A replica that hears a leader applies entries while it is cut off.
        turn = self._applied_state.find_pending_turn(account_id)
        return len(self._applied_state.turns) + 1 if turn is None else turn.turn_id

    def _sign_request(self, request: RefundFee) -> bytes:
        core = self._core
        checkpoint = Checkpoint(core.applied_index, core.get_entry_hash(core.applied_index))
        message = self._key.sign(core.network_id, Purpose.REQUEST, request, checkpoint)
        return msgspec.json.encode(message)

    async def _request_refunds_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            await self._record.save_changes()
            if self.is_cut_off:
                self._cut_off_ms = get_monotonic_ms()
            else:
                self._connected_ms = get_monotonic_ms()
                self._connected_index = self._core.applied_index
            with contextlib.suppress(aiohttp.ClientError, OSError, RequestError):
                await self._request_refunds()

    async def _request_refunds(self) -> None:
        """Wait two leases, after which each recorded device has lost its turn or has returned."""
        core, record, cut_off_ms = self._core, self._record, self._cut_off_ms
        state, leader_id = core.get_ledger().state, core.node.leader_id
        is_due = get_monotonic_ms() - cut_off_ms >= 2 * state.parameters.lease_ms
        if record.is_empty or not is_due or leader_id is None:
            return
        if state.rules_version < 3:
            record.clear_polls()
            return
        url = core.peers.get_peer(leader_id).internal_url
        time_ms, leader_index = await self._fetch_leader_time(url)
        offset_ms = time_ms - get_monotonic_ms()
        for account_id, seen_time_ms, poll in record.list_polls():
            min_arrival_ms = poll.compute_min_arrival_ms(offset_ms)
            selected_ms = poll.limit_seen_time_ms(seen_time_ms)
            request = RefundFee(account_id, selected_ms, min_arrival_ms, poll.min_turn_id)
            if not await self._send_request(url, request) or self._cut_off_ms != cut_off_ms:
                return
            record.remove_poll(account_id, seen_time_ms)
        if (overflow := record.overflow) is not None:
            await asyncio.sleep(_INTERVAL_S)  # For the commit index of the leader's next heartbeat.
            require_index(core, leader_index)
            for request in _create_overflow_requests(state, overflow, offset_ms):
                if not await self._send_request(url, request):
                    return
            if self._cut_off_ms == cut_off_ms:
                record.clear_polls()

    async def _send_request(self, url: str, request: RefundFee) -> bool:
        """Return whether the outcome is final. The leader refuses a turn that paid no fee."""
        data = self._sign_request(request)
        async with self._session.post(url + REQUESTS_PATH, data=data, timeout=_TIMEOUT) as response:
            if response.ok:
                return True
            return not decode_json(await response.read(), _ERROR_DECODER).code.is_retryable


def _create_overflow_requests(
    state: LedgerState, overflow: RecordedPoll, offset_ms: int
) -> list[RefundFee]:
    """Return a request for each fee of an account that had no turn before `overflow`."""
    min_turn_id, min_arrival_ms = overflow.min_turn_id, overflow.compute_min_arrival_ms(offset_ms)
    turns = (state.turns[turn_id] for turn_id in range(min_turn_id, len(state.turns) + 1))
    return [
        RefundFee(
            turn.account_id,
            overflow.limit_seen_time_ms(turn.assigned_ms),
            min_arrival_ms,
            turn.turn_id,
        )
        for turn in turns
        if has_refundable_fee(turn) and state.account_turn_ids[turn.account_id][0] >= min_turn_id
    ]
