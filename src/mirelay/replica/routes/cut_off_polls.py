"""Gets the fee refunded of a turn whose heartbeats reached only this replica, which had no leader.

The leader cannot tell such a turn from a dropout (journal/bug-F273-late-minority-partition.md).
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import hdrs, web

from mirelay.protocol import api
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.commands import RefundFee
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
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
_MAX_TURN_COUNT = 8  # Of one account.
_MAX_ACCOUNT_COUNT = 1024  # Beyond it, only the accounts in this replica's ledger are recorded.


class CutOffPolls:
    def __init__(self, core: ReplicaCore, session: aiohttp.ClientSession, key: SigningKey) -> None:
        self._core = core
        self._session = session
        self._key = key
        self._requests: dict[str, dict[int, RefundFee]] = {}  # By account, then by turn.
        self._leaderless_ms = 0  # The last monotonic time without a leader.

    async def refuse_poll(self, request: web.Request) -> None:
        """Record and refuse `request` if it is a poll, and this replica has no leader.

        Call it before the check of the client's index, which a replica that is cut off fails.
        """
        core = self._core
        is_poll = (request.method, request.path) == (hdrs.METH_POST, PRESENCE_PATH)
        if not (is_poll and core.is_serving and core.node.leader_id is None):
            return
        index = core.applied_index
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, presence = admit_message(core, body, Purpose.PRESENCE, PRESENCE_DECODER)
        if presence.turn_id is not None:
            self._record_request(RefundFee(message.signer, presence.turn_id, index))
        raise RequestError(ErrorCode.NOT_LEADER, "This replica is not the leader.")

    async def run_in_background(self, app: web.Application) -> AsyncIterator[None]:
        """An item of `app.cleanup_ctx`."""
        task = asyncio.create_task(self._request_refunds_forever())
        yield
        task.cancel()
        await asyncio.wait([task])

    def _record_request(self, request: RefundFee) -> None:
        account_id, state = request.account_id, self._core.get_ledger().state
        has_capacity = len(self._requests) < _MAX_ACCOUNT_COUNT or account_id in self._requests
        if has_capacity or account_id in state.account_turn_ids:
            self._leaderless_ms = get_monotonic_ms()
            requests = self._requests.setdefault(account_id, {})
            requests.setdefault(request.turn_id, request)
            if len(requests) > _MAX_TURN_COUNT:
                del requests[next(iter(requests))]

    async def _request_refunds_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            if self._core.node.leader_id is None:
                self._leaderless_ms = get_monotonic_ms()
            with contextlib.suppress(aiohttp.ClientError, OSError, RequestError):
                await self._request_refunds()

    async def _request_refunds(self) -> None:
        """Wait one lease, after which each recorded turn has expired or has reached the leader."""
        lease_ms = self._core.get_ledger().state.parameters.lease_ms
        if get_monotonic_ms() - self._leaderless_ms < lease_ms:
            return
        for account_id, requests in list(self._requests.items()):
            for request in list(requests.values()):
                if not await self._send_request(request):
                    return
                requests.pop(request.turn_id, None)
            if not requests:
                del self._requests[account_id]

    async def _send_request(self, request: RefundFee) -> bool:
        """Return whether the outcome is final. The leader refuses a turn that paid no fee."""
        core = self._core
        if core.get_ledger().state.rules_version < 3:
            return True
        if (leader_id := core.node.leader_id) is None:
            return False
        checkpoint = Checkpoint(core.applied_index, core.get_entry_hash(core.applied_index))
        message = self._key.sign(core.network_id, Purpose.REQUEST, request, checkpoint)
        url = core.peers.get_peer(leader_id).internal_url + REQUESTS_PATH
        data = msgspec.json.encode(message)
        async with self._session.post(url, data=data, timeout=_TIMEOUT) as response:
            if response.ok:
                return True
            return not decode_json(await response.read(), _ERROR_DECODER).code.is_retryable
