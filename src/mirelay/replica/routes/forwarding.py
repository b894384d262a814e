"""Passes a leader-only request to the leader, for a client that cannot reach it."""

import asyncio

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from mirelay.protocol import api
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, HASH_HEADER
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import CONNECTION, grant_priority, parse_integer, wait_until
from mirelay.replica.serving.quotas import Quotas

_TIMEOUT_MS = api.MAX_WAIT_MS + 1500  # Below the client's silence timeout.
_FORWARDED_HEADERS = (api.MIN_INDEX_HEADER, CHECKPOINT_HEADER, api.UPLOAD_HEADER)


class Forwarder:
    def __init__(
        self, runtime: ReplicaRuntime, session: aiohttp.ClientSession, quotas: Quotas
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._session = session
        self._limit = quotas.forwarded_requests
        self._read_limit = quotas.forwarded_reads

    def find_target(self, request: web.Request) -> int | None:
        """Return the leader's id if the client names it as unreachable.

        Only the public port forwards, and it forwards to the internal port, so there is no loop.
        """
        if api.UNREACHABLE_HEADER not in request.headers or CONNECTION not in request:
            return None
        replica_id = parse_integer(api.UNREACHABLE_HEADER, request.headers[api.UNREACHABLE_HEADER])
        node = self._core.node
        return replica_id if replica_id == node.leader_id and not node.is_leader else None

    def forward_reads(self, handler: Handler) -> Handler:
        """Return a handler that forwards the leader-only read of `handler`, on request."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            if (leader_id := self.find_target(request)) is None:
                return await handler(request)
            with self._read_limit.acquire(request[CONNECTION].quota_key):
                return await self.forward_request(leader_id, request, b"")

        return handle_request

    async def forward_signed(
        self, leader_id: int, request: web.Request, account_id: str, body: bytes
    ) -> web.Response:
        """Forward a message within the quota of `account_id`, whose signature is verified."""
        has_turn = self._core.get_ledger().state.find_pending_turn(account_id) is not None
        with self._limit.acquire(f"Account {account_id}", has_priority=has_turn):
            response = await self.forward_request(leader_id, request, body)
        if has_turn and response.status == web.HTTPOk.status_code:
            grant_priority(request, account_id)
        return response

    async def forward_request(
        self, leader_id: int, request: web.Request, body: bytes
    ) -> web.Response:
        """Return the leader's response. Give up at once when another leader appears."""
        node = self._core.node
        exchange = asyncio.create_task(self._send_request(leader_id, request, body))
        election = asyncio.create_task(
            wait_until(self._runtime, lambda: node.leader_id != leader_id, _TIMEOUT_MS)
        )
        try:
            await asyncio.wait([exchange, election], return_when=asyncio.FIRST_COMPLETED)
            if exchange.done() and (response := exchange.result()) is not None:
                return response
        finally:
            exchange.cancel()
            election.cancel()
        raise RequestError(
            ErrorCode.OUTCOME_UNKNOWN,
            f"Replica {leader_id} did not answer the forwarded request. Send it again.",
            leader_id=node.leader_id,
        )

    async def _send_request(
        self, leader_id: int, request: web.Request, body: bytes
    ) -> web.Response | None:
        headers = {
            name: request.headers[name] for name in _FORWARDED_HEADERS if name in request.headers
        }
        url = self._core.peers.get_peer(leader_id).internal_url + request.path
        params = {"offset": request.query["offset"]} if "offset" in request.query else {}
        try:
            async with self._session.request(
                request.method, url, params=params, headers=headers, data=body
            ) as reply:
                if reply.status == ErrorCode.MEMBER_REPLACED.http_status:
                    return None  # It refuses this replica, and not the client.
                response = web.Response(
                    body=await reply.read(), status=reply.status, content_type=reply.content_type
                )
        except (aiohttp.ClientError, OSError):
            return None
        for name in (api.INDEX_HEADER, HASH_HEADER):
            if name in reply.headers:
                response.headers[name] = reply.headers[name]
        return response
