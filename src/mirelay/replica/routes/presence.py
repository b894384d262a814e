"""The route of signed polls, which the leader answers from its soft state."""

from aiohttp import web
from msgspec.structs import replace

from mirelay.protocol import api
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.routes.poll_batches import (
    PollBatcher,
    PollResult,
    RefusedPoll,
    VerifiedPoll,
    answer_poll,
)
from mirelay.replica.routes.priority_tokens import create_token
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.connections import Connection
from mirelay.replica.serving.http import (
    CONNECTION,
    create_error_response,
    create_json_response,
    grant_priority,
    read_body,
    wait_for_scheduler,
)
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import (
    PRESENCE_DECODER,
    PRESENCE_PATH,
    admit_message,
)
from mirelay.scheduling.scheduler import Scheduler

# Clients reuse a connection for this long. Idle ones lengthen every full garbage collection.
_MAX_KEEP_ALIVE_MS = 15_000


class PresenceApi:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        quotas: Quotas,
        forwarder: Forwarder,
        batcher: PollBatcher,
        key: SigningKey,
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._forwarder = forwarder
        self._batcher = batcher
        self._key = key

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.post(PRESENCE_PATH, self.post_presence)]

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
        poll = VerifiedPoll(account_id, presence, bool(connection and connection.is_overloaded))
        if connection and self._is_batched(connection, presence):
            return _create_batched_response(await self._batcher.submit_poll(poll))
        reply = answer_poll(self._runtime, poll)
        if reply.revision is None:
            return _create_poll_response(reply)
        grant_priority(request, account_id)

        def is_reply_outdated() -> bool:
            revision = self._scheduler.create_presence_reply(account_id).revision
            return revision != reply.revision

        if reply.revision == presence.seen_revision:
            interval_ms = self._core.get_ledger().state.parameters.heartbeat_interval_ms
            with self._quotas.presence_polls.acquire(f"Account {account_id}"):
                await wait_for_scheduler(
                    self._runtime, is_reply_outdated, min(interval_ms, api.MAX_WAIT_MS)
                )
            reply = self._scheduler.create_presence_reply(account_id)
        token = create_token(self._key, self._core.network_id, account_id, reply.time_ms)
        return create_json_response(replace(reply, priority_token=token))

    def _is_batched(self, connection: Connection, presence: api.Presence) -> bool:
        """A device in the draw, with a call or with a turn needs the leader's own connection."""
        node = self._core.node
        return (
            self._core.is_serving
            and not node.is_leader
            and node.leader_id is not None
            and connection.claimed_class is TrafficClass.DEFAULT
            and presence.seen_revision is None
            and presence.turn_id is None
        )


def _create_poll_response(reply: api.PresenceReply) -> web.Response:
    response = create_json_response(reply)
    if reply.poll_interval_ms > _MAX_KEEP_ALIVE_MS:
        response.force_close()
    return response


def _create_batched_response(result: PollResult) -> web.Response:
    if isinstance(result, RefusedPoll):
        response = create_error_response(RequestError.from_body(result.error))
    else:
        response = _create_poll_response(result.reply)
    response.headers[api.INDEX_HEADER] = str(result.ledger_index)
    response.headers[HASH_HEADER] = result.ledger_hash
    return response
