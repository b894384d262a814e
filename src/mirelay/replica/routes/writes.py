"""The route of signed requests, which only the leader answers."""

import math

from aiohttp import web

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.state import LedgerState
from mirelay.protocol import api, commands
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import Purpose, SignedMessage
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import (
    create_json_response,
    read_body,
)
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import (
    REQUESTS_PATH,
    admit_message,
)


class WriteApi:
    def __init__(self, runtime: ReplicaRuntime, quotas: Quotas, forwarder: Forwarder) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._forwarder = forwarder

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.post(REQUESTS_PATH, self.post_request)]

    @property
    def _state(self) -> LedgerState:
        return self._core.get_ledger().state

    async def post_request(self, request: web.Request) -> web.Response:
        body = await read_body(request, api.MAX_REQUEST_BYTES)
        message, operation = admit_message(
            self._core, body, Purpose.REQUEST, commands.REQUEST_DECODER
        )
        if (leader_id := self._forwarder.find_target(request)) is not None:
            # Replays are public, so they must not use up their signer's quota of forwards.
            if message.compute_id() in self._state.receipts:
                decide_command(self._state, message)
            return await self._forwarder.forward_signed(leader_id, request, message.signer, body)
        return create_json_response(await self._commit_request(message, operation))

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
