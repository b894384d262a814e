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

from mirelay.protocol import api
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.commands import RefundFee
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import decode_json
from mirelay.replica.core import ReplicaCore
from mirelay.replica.runtime import get_monotonic_ms
from mirelay.replica.serving.http import read_body
from mirelay.replica.signed_messages import (
    PRESENCE_DECODER,
    PRESENCE_PATH,
    REQUESTS_PATH,
    admit_message,
)

_INTERVAL_S = 0.25
_TIMEOUT = aiohttp.ClientTimeout(total=2 * api.MAX_WAIT_MS / 1000)
_ERROR_DECODER = msgspec.json.Decoder(ErrorBody)
_SCHEDULER_DECODER = LenientDecoder(api.SchedulerStatus)
_MAX_POLL_COUNT = 8  # Of one account.
_MAX_ACCOUNT_COUNT = 1024  # Beyond it, only the accounts in this replica's ledger are recorded.


class CutOffPolls:
    def __init__(
        self,
        core: ReplicaCore,
        session: aiohttp.ClientSession,
        key: SigningKey,
        is_connected: Callable[[int], bool],
    ) -> None:
        self._core = core
        self._is_connected = is_connected
        self._session = session
        self._key = key
        # The monotonic and the ledger time of each first poll, by account and `seen_time_ms`.
        self._arrivals_ms: dict[str, dict[int, tuple[int, int]]] = {}
        self._leaderless_ms = 0  # The last monotonic time without a leader.

    @property
    def _is_cut_off(self) -> bool:
        node = self._core.node
        return node.leader_id is None or not (node.is_leader or self._is_connected(node.leader_id))

    async def refuse_poll(self, request: web.Request) -> None:
        """Record and refuse `request` if it is a poll, and this replica reaches no leader.

        Call it before the check of the client's index, which a replica that is cut off fails.
        """
        core = self._core
        is_poll = (request.method, request.path) == (hdrs.METH_POST, PRESENCE_PATH)
        if not (is_poll and core.is_serving and self._is_cut_off):
            return
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, presence = admit_message(core, body, Purpose.PRESENCE, PRESENCE_DECODER)
        # A called device may get a turn of which it never learns.
        if presence.turn_id is not None or presence.weights_hash is not None:
            self._record_poll(message.signer, presence.seen_time_ms)
        raise RequestError(
            ErrorCode.NOT_LEADER, "This replica is not the leader.", leader_id=core.node.leader_id
        )

    async def run_in_background(self, app: web.Application) -> AsyncIterator[None]:
        """An item of `app.cleanup_ctx`."""
        task = asyncio.create_task(self._request_refunds_forever())
        yield
        task.cancel()
        await asyncio.wait([task])

    def _record_poll(self, account_id: str, seen_time_ms: int) -> None:
        accounts, state = self._arrivals_ms, self._core.get_ledger().state
        has_capacity = len(accounts) < _MAX_ACCOUNT_COUNT or account_id in accounts
        if has_capacity or account_id in state.account_turn_ids:
            self._leaderless_ms = get_monotonic_ms()
            arrivals_ms = accounts.setdefault(account_id, {})
            arrivals_ms.setdefault(seen_time_ms, (self._leaderless_ms, state.time_ms))
            if len(arrivals_ms) > _MAX_POLL_COUNT:
                del arrivals_ms[next(iter(arrivals_ms))]

    async def _request_refunds_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            if self._is_cut_off:
                self._leaderless_ms = get_monotonic_ms()
            with contextlib.suppress(aiohttp.ClientError, OSError, RequestError):
                await self._request_refunds()

    async def _request_refunds(self) -> None:
        """Wait two leases, after which each recorded device has lost its turn or has returned."""
        core = self._core
        state, leader_id = core.get_ledger().state, core.node.leader_id
        is_due = get_monotonic_ms() - self._leaderless_ms >= 2 * state.parameters.lease_ms
        if not (is_due and self._arrivals_ms) or leader_id is None:
            return
        if state.rules_version < 3:
            self._arrivals_ms.clear()
            return
        url = core.peers.get_peer(leader_id).internal_url
        async with self._session.get(
            f"{url}/v1/scheduler", timeout=_TIMEOUT, raise_for_status=True
        ) as response:
            time_ms = _SCHEDULER_DECODER.decode(await response.read()).time_ms
        offset_ms = time_ms - get_monotonic_ms()  # Ledger time never runs faster than this clock.
        for account_id, arrivals_ms in list(self._arrivals_ms.items()):
            for seen_time_ms, (arrival_ms, applied_ms) in list(arrivals_ms.items()):
                # The first bound is too low by any outage since, which stopped ledger time.
                min_arrival_ms = max(arrival_ms + offset_ms, applied_ms)
                request = RefundFee(account_id, seen_time_ms, min_arrival_ms)
                if not await self._send_request(url, request):
                    return
                arrivals_ms.pop(seen_time_ms, None)
            if not arrivals_ms:
                del self._arrivals_ms[account_id]

    async def _send_request(self, url: str, request: RefundFee) -> bool:
        """Return whether the outcome is final. The leader refuses a turn that paid no fee."""
        core = self._core
        checkpoint = Checkpoint(core.applied_index, core.get_entry_hash(core.applied_index))
        message = self._key.sign(core.network_id, Purpose.REQUEST, request, checkpoint)
        data = msgspec.json.encode(message)
        async with self._session.post(url + REQUESTS_PATH, data=data, timeout=_TIMEOUT) as response:
            if response.ok:
                return True
            return not decode_json(await response.read(), _ERROR_DECODER).code.is_retryable
