"""The route of signed polls, which the leader answers from its soft state."""

import time
from collections.abc import AsyncGenerator
from typing import cast

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from mirelay.protocol import api
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.protocol.types import Message, decode_json
from mirelay.replica.routes.batches import (
    MAX_BATCH_BYTES,
    POLL_BATCH_PATH,
    Batcher,
    create_batch_response,
    is_batchable,
)
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.routes.priority_tokens import create_token
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import (
    CHANNEL_EXCHANGE,
    CONNECTION,
    create_json_response,
    grant_priority,
    read_body,
    wait_for_scheduler,
)
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import PRESENCE_DECODER, admit_message
from mirelay.scheduling.scheduler import Scheduler

# Clients reuse a connection for this long. Idle ones lengthen every full garbage collection.
_MAX_KEEP_ALIVE_MS = 15_000
# From a reply until the next poll arrives. Longer, pushes would hide that polls are being lost.
_PUSH_DURATION_S = 0.5


class _VerifiedPoll(Message, frozen=True):
    """A poll whose signature a replica has verified."""

    account_id: str
    presence: api.Presence
    is_overloaded: bool  # It waited behind a backlog on that replica.


_BATCH_DECODER = LenientDecoder(list[_VerifiedPoll])
_REPLY_DECODER = LenientDecoder(api.PresenceReply)


class PresenceApi:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        quotas: Quotas,
        forwarder: Forwarder,
        session: aiohttp.ClientSession,
        key: SigningKey,
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._forwarder = forwarder
        self._batchers = {  # The polls of the draw do not wait behind those of a crowd.
            item: Batcher(runtime.core, session, POLL_BATCH_PATH, max_batch_count=1)
            for item in (TrafficClass.DRAW, TrafficClass.DEFAULT)
        }
        self._key = key

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.post(api.PRESENCE_PATH, self.post_presence)]

    @property
    def _scheduler(self) -> Scheduler:
        """Read it again after every await: leadership may have ended."""
        return self._core.get_proposer().scheduler

    async def post_presence(self, request: web.Request) -> web.Response:
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, presence = admit_message(self._core, body, Purpose.PRESENCE, PRESENCE_DECODER)
        account_id = message.signer
        if (leader_id := self._forwarder.find_target(request)) is not None:
            return await self._forwarder.forward_signed(leader_id, request, account_id, body)
        connection = request.get(CONNECTION)
        poll = _VerifiedPoll(account_id, presence, bool(connection and connection.is_overloaded))
        is_waiting = presence.seen_revision is None and presence.turn_id is None
        if is_waiting and is_batchable(self._core, request):
            return await self._forward_poll(poll, request[CONNECTION].claimed_class)
        reply = self._answer_poll(poll)
        if reply.revision is None:
            return _limit_keep_alive(create_json_response(reply), reply)
        grant_priority(request, account_id)
        if reply.revision == presence.seen_revision:
            hold_ms = self._scheduler.compute_hold_ms(account_id)
            limit, has_turn = self._quotas.presence_polls, reply.turn is not None
            with limit.acquire(f"Account {account_id}", has_priority=has_turn):
                await self._wait_for_change(account_id, reply.revision, hold_ms)
            reply = self._scheduler.create_presence_reply(account_id)
        if exchange := request.get(CHANNEL_EXCHANGE):
            exchange.later_replies = self._iterate_changes(account_id, reply)
        return create_json_response(self._add_token(account_id, reply))

    async def _wait_for_change(self, account_id: str, revision: str, timeout_ms: int) -> bool:
        def is_outdated() -> bool:
            return self._scheduler.create_presence_reply(account_id).revision != revision

        return await wait_for_scheduler(self._runtime, is_outdated, timeout_ms)

    async def _iterate_changes(
        self, account_id: str, reply: api.PresenceReply
    ) -> AsyncGenerator[api.PresenceReply, None]:
        end_time = time.monotonic() + _PUSH_DURATION_S
        while reply.revision is not None and (remaining_s := end_time - time.monotonic()) > 0:
            if not await self._wait_for_change(account_id, reply.revision, int(1000 * remaining_s)):
                return
            reply = self._scheduler.create_presence_reply(account_id)
            yield self._add_token(account_id, reply)

    async def post_batch(self, request: web.Request) -> web.Response:
        """The caller must be a replica, since the polls have no signatures."""
        polls = decode_json(await read_body(request, MAX_BATCH_BYTES), _BATCH_DECODER)
        self._core.get_proposer()
        results: list[api.PresenceReply | RequestError] = []
        for poll in polls:
            try:
                results.append(self._add_token(poll.account_id, self._answer_poll(poll)))
            except RequestError as error:
                results.append(error)
        return create_batch_response(results)

    def _answer_poll(self, poll: _VerifiedPoll) -> api.PresenceReply:
        scheduler = self._scheduler
        scheduler.record_presence(poll.account_id, poll.presence)
        reply = scheduler.create_presence_reply(poll.account_id, is_overloaded=poll.is_overloaded)
        if reply.revision is not None:
            self._runtime.schedule_advance()  # The chain may be waiting for this device.
        return reply

    def _add_token(self, account_id: str, reply: api.PresenceReply) -> api.PresenceReply:
        if reply.revision is None:
            return reply
        token = create_token(self._key, self._core.network_id, account_id, reply.time_ms)
        return replace(reply, priority_token=token)

    async def _forward_poll(self, poll: _VerifiedPoll, traffic_class: TrafficClass) -> web.Response:
        if (response := await self._batchers[traffic_class].forward_item(poll)) is None:
            raise RequestError(
                ErrorCode.NOT_LEADER,
                "This replica is not the leader, and no leader answered the forwarded poll.",
                leader_id=self._core.node.leader_id,
            )
        if response.status != web.HTTPOk.status_code:
            return response
        return _limit_keep_alive(response, _REPLY_DECODER.decode(cast(bytes, response.body)))


def _limit_keep_alive(response: web.Response, reply: api.PresenceReply) -> web.Response:
    if reply.poll_interval_ms > _MAX_KEEP_ALIVE_MS:
        response.force_close()
    return response
