"""Routes that only the leader answers: signed requests and presence."""

import math

from aiohttp import web

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.state import LedgerState
from mirelay.protocol import api, commands
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import Purpose, SignedMessage
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.routes.forwarding import Forwarder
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
from mirelay.replica.serving.poll_batches import (
    PollBatcher,
    PollResult,
    RefusedPoll,
    VerifiedPoll,
    answer_poll,
)
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import (
    PRESENCE_DECODER,
    PRESENCE_PATH,
    REQUESTS_PATH,
    admit_message,
)
from mirelay.scheduling.scheduler import Scheduler

# Clients reuse a connection for this long. Idle ones lengthen every full garbage collection.
_MAX_KEEP_ALIVE_MS = 15_000


class WriteApi:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        quotas: Quotas,
        forwarder: Forwarder,
        batcher: PollBatcher,
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._forwarder = forwarder
        self._batcher = batcher

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.post(REQUESTS_PATH, self.post_request),
            web.post(PRESENCE_PATH, self.post_presence),
        ]

    @property
    def _state(self) -> LedgerState:
        return self._core.get_ledger().state

    @property
    def _scheduler(self) -> Scheduler:
        """Read it again after every await: leadership may have ended."""
        return self._core.get_proposer().scheduler

    async def post_request(self, request: web.Request) -> web.Response:
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, operation = admit_message(
            self._core, body, Purpose.REQUEST, commands.REQUEST_DECODER
        )
        if (leader_id := self._forwarder.find_target(request)) is not None:
            # Replays are public, so they must not use up their signer's quota of forwards.
            if message.compute_id() in self._state.receipts:
                decide_command(self._state, message)
            return await self._forward_with_quota(leader_id, request, message.signer, body)
        return create_json_response(await self._commit_request(message, operation))

    async def post_presence(self, request: web.Request) -> web.Response:
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, presence = admit_message(self._core, body, Purpose.PRESENCE, PRESENCE_DECODER)
        account_id = message.signer
        if (leader_id := self._forwarder.find_target(request)) is not None:
            return await self._forward_with_quota(leader_id, request, account_id, body)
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
            interval_ms = self._state.parameters.heartbeat_interval_ms
            with self._quotas.presence_polls.acquire(f"Account {account_id}"):
                await wait_for_scheduler(
                    self._runtime, is_reply_outdated, min(interval_ms, api.MAX_WAIT_MS)
                )
            reply = self._scheduler.create_presence_reply(account_id)
        return create_json_response(reply)

    def _is_batched(self, connection: Connection, presence: api.Presence) -> bool:
        """A device in the draw, with a call or with a turn needs the leader's own connection."""
        node = self._core.node
        return (
            self._core.is_serving
            and not node.is_leader
            and node.leader_id is not None
            and connection.claimed_class is TrafficClass.BYSTANDER
            and presence.seen_revision is None
            and presence.turn_id is None
        )

    async def _forward_with_quota(
        self, leader_id: int, request: web.Request, account_id: str, body: bytes
    ) -> web.Response:
        is_member = self._state.find_pending_turn(account_id) is not None
        limit = self._quotas.forwarded_requests
        with limit.acquire(f"Account {account_id}", has_priority=is_member):
            response = await self._forwarder.forward_request(leader_id, request, body)
        if is_member and response.status == web.HTTPOk.status_code:
            grant_priority(request, account_id)
        return response

    async def _commit_request(self, message: SignedMessage, request: commands.Request) -> Receipt:
        """Apply the limits that keep the log from growing for free."""
        self._core.get_proposer()
        state, signer = self._state, message.signer
        is_exempt = (
            # Anyone can copy an applied request from the ledger, so a replay costs nothing.
            message.compute_id() in state.receipts
            or state.is_operator_or_validator(signer)
            or isinstance(request, commands.SubmitTurn | commands.WithdrawTurn)
        )
        if is_exempt:
            return await self._runtime.commit_request(message)
        if isinstance(request, commands.RedeemVoucher):
            # A batch would record the refusal of every other key that redeems the same voucher.
            with self._quotas.redemptions.acquire(f"Voucher {request.voucher.signature[:32]}"):
                return await self._runtime.commit_request(message)
        # Each turn starts a new bucket: it locks a deposit, and needs another ticket afterwards.
        key = f"Account {signer} after {len(state.account_turn_ids.get(signer, ()))} turns"
        decide_command(state, message)  # Only a request that can enter the log is charged.
        self._quotas.ledger_writes.check(key)
        self._quotas.ledger_writes.charge(key, math.ceil(len(message.payload.encode()) / 1024))
        return await self._runtime.commit_request(message)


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
