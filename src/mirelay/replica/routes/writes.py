"""The route of signed requests, which the leader commits."""

import asyncio
import contextlib
import math

import aiohttp
import msgspec
from aiohttp import web

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.state import LedgerState
from mirelay.protocol import api, commands
from mirelay.protocol.check_cache import add_passed_checks, record_passed_checks
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose, SignedMessage
from mirelay.protocol.types import Message, decode_json
from mirelay.replica.lost_requests import refuse_lost_request
from mirelay.replica.refused_requests import require_signed_checkpoint
from mirelay.replica.routes import batches
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import (
    CONNECTION,
    create_json_response,
    read_body,
)
from mirelay.replica.serving.idle_priority import wait_until_idle
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import admit_message

_MAX_BATCH_COUNT = 4  # A batch is answered after its commit, so one would double the latency.
_ITEMS_PER_STEP = 16  # Of a batch. A handoff waits for at most these.

_MAX_PADDING_BYTES = 1024

_PendingOutcome = asyncio.Future[Receipt | RequestError]


class _VerifiedRequest(Message, frozen=True):
    """A request that a follower has admitted."""

    message: SignedMessage
    passed_checks: list[bytes]  # Of a voucher's signatures, for `add_passed_checks`.


_BATCH_DECODER = LenientDecoder(list[_VerifiedRequest])


class WriteApi:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        quotas: Quotas,
        forwarder: Forwarder,
        session: aiohttp.ClientSession,
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._forwarder = forwarder
        self._batcher = batches.Batcher(
            runtime.core, session, batches.REQUEST_BATCH_PATH, _MAX_BATCH_COUNT
        )

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.post(api.REQUESTS_PATH, self.post_request)]

    @property
    def _state(self) -> LedgerState:
        return self._core.get_ledger().state

    async def post_request(self, request: web.Request) -> web.Response:
        body = await self._read_request_body(request)
        message, operation = admit_message(
            self._core, body, Purpose.REQUEST, commands.REQUEST_DECODER
        )
        if (leader_id := self._forwarder.find_target(request)) is not None:
            # Replays are public, so they must not use up their signer's quota of forwards.
            if message.compute_id() in self._state.receipts:
                decide_command(self._state, message)
            account_id = message.signer
            return await self._forwarder.forward_signed(leader_id, request, account_id, body)
        if not isinstance(operation, commands.RedeemVoucher | commands.JoinQueue):
            return await self._commit_request(message, operation)
        # The sum over all replicas is below the leader's queue, and takes it under a second.
        with self._quotas.join_requests.acquire(_get_quota_key(message, operation)):
            if (
                len(body) <= batches.MAX_ITEM_BYTES // 2
                and batches.is_batchable(self._core, request)
                and (item := self._verify_request(message))
            ):
                return await self._forward_in_batch(item)
            return await self._commit_request(message, operation)

    async def _read_request_body(self, request: web.Request) -> bytes:
        """Only a message of the operator or a validator may exceed `MAX_REQUEST_BYTES`."""
        if (request.content_length or 0) <= api.MAX_REQUEST_BYTES:
            return await read_body(request, api.MAX_REQUEST_BYTES)
        connection = request.get(CONNECTION)
        with self._quotas.large_requests.acquire(connection.quota_key if connection else "A peer"):
            body = await read_body(request, api.MAX_OPERATOR_REQUEST_BYTES)
        with contextlib.suppress(RequestError):
            if self._state.is_operator_or_validator(
                decode_json(body, SIGNED_MESSAGE_DECODER).signer
            ):
                return body
        raise RequestError(
            ErrorCode.REQUEST_TOO_LARGE, f"The body exceeds {api.MAX_REQUEST_BYTES} bytes."
        )

    async def post_batch(self, request: web.Request) -> web.Response:
        """The caller must be a replica, since the signatures are not verified again."""
        items = decode_json(await read_body(request, batches.MAX_BATCH_BYTES), _BATCH_DECODER)
        self._core.get_proposer()
        futures: list[_PendingOutcome] = []
        for index, item in enumerate(items):
            if index % _ITEMS_PER_STEP == 0:
                await wait_until_idle()
            add_passed_checks(item.passed_checks)
            try:
                operation = decode_json(item.message.payload, commands.REQUEST_DECODER)
                futures.append(self._enqueue_request(item.message, operation))
            except RequestError as error:
                futures.append(asyncio.Future())
                futures[-1].set_result(error)
        await _wait_for_outcomes(futures)
        return batches.create_batch_response(map(_get_outcome, futures))

    def _verify_request(self, message: SignedMessage) -> _VerifiedRequest | None:
        """Return None if this ledger refuses `message`. It may lag, so the client is redirected."""
        with contextlib.suppress(RequestError), record_passed_checks() as passed_checks:
            decide_command(self._state, message)
            return _VerifiedRequest(message, passed_checks)
        return None

    async def _commit_request(
        self, message: SignedMessage, request: commands.Request
    ) -> web.Response:
        await _wait_for_outcomes([future := self._enqueue_request(message, request)])
        if isinstance(outcome := _get_outcome(future), RequestError):
            raise RequestError.from_body(outcome.body)
        return create_json_response(outcome)

    async def _forward_in_batch(self, item: _VerifiedRequest) -> web.Response:
        if (response := await self._batcher.forward_item(item)) is not None:
            return response
        raise RequestError(
            ErrorCode.OUTCOME_UNKNOWN,
            "No leader answered the forwarded request. Send it again.",
            leader_id=self._core.node.leader_id,
        )

    def _enqueue_request(
        self, message: SignedMessage, request: commands.Request
    ) -> _PendingOutcome:
        """Apply the limits that keep the log from growing for free."""
        self._core.get_proposer()
        state, signer = self._state, message.signer
        refuse_lost_request(state, message, request)
        if message.compute_id() not in state.receipts:
            _refuse_padding(message, request)
            _refuse_further_segments(request)
            _refuse_retired_score(message, request)
            require_signed_checkpoint(state, message)
        is_exempt = (
            # Anyone can copy an applied request from the ledger, so a replay costs nothing.
            message.compute_id() in state.receipts
            or self._runtime.is_request_pending(message)
            or state.is_operator_or_validator(signer)
            or (state.archive_policy is not None and signer == state.archive_policy.archiver_key)
            or isinstance(request, commands.SubmitTurn | commands.WithdrawTurn)
        )
        if is_exempt:
            return self._runtime.enqueue_request(message)
        key = _get_quota_key(message, request)
        if isinstance(request, commands.RedeemVoucher):
            # An entry would record the refusal of every other key that redeems the same voucher.
            with contextlib.ExitStack() as stack:
                stack.enter_context(self._quotas.redemptions.acquire(key))
                future = self._runtime.enqueue_request(message)
                release_quota = stack.pop_all().close
            future.add_done_callback(lambda _: release_quota())
            return future
        # Each turn starts a new bucket: it locks a deposit, and needs another ticket afterwards.
        turn_ids = state.account_turn_ids.get(signer, ())
        key += f" after {len(turn_ids)} turns"
        self._quotas.ledger_writes.check_quota(key)
        future = self._runtime.enqueue_request(message)  # A refused request is not charged.
        self._quotas.ledger_writes.charge_quota(
            key, math.ceil(len(msgspec.json.encode(message.payload)) / 1024)
        )
        return future


def _refuse_padding(message: SignedMessage, request: commands.Request) -> None:
    """The ledger stores a payload as it was signed. Escapes can triple the size of its text."""
    size_bytes = len(message.payload.encode())
    if size_bytes > (max_bytes := 3 * len(msgspec.json.encode(request)) + _MAX_PADDING_BYTES):
        raise RequestError(
            ErrorCode.REQUEST_TOO_LARGE,
            f"The payload has {size_bytes} bytes, and its content permits {max_bytes}. "
            "Remove its whitespace.",
        )


def _refuse_further_segments(request: commands.Request) -> None:
    """Each segment costs every decoder a pass over all weights, however few bytes it has."""
    max_count = api.MAX_NEW_SEGMENT_COUNT
    if isinstance(request, commands.SubmitTurn) and len(request.segments) > max_count:
        raise RequestError(
            ErrorCode.REQUEST_TOO_LARGE,
            f"The submission has {len(request.segments)} segments, and may have {max_count}.",
        )


def _refuse_retired_score(message: SignedMessage, request: commands.Request) -> None:
    """A validator of retired rules scores on another scale, and names no `example_count`."""
    is_audit = isinstance(request, commands.ReportAudit)
    if is_audit and "example_count" not in msgspec.json.decode(message.payload):
        raise RequestError(
            ErrorCode.UNSUPPORTED_VERSION, "The audit has no example_count. Upgrade Mirelay."
        )


def _get_quota_key(message: SignedMessage, request: commands.Request) -> str:
    if isinstance(request, commands.RedeemVoucher):
        return f"Voucher {request.voucher.signature[:32]}"
    return f"Account {message.signer}"


async def _wait_for_outcomes(futures: list[_PendingOutcome]) -> None:
    if futures:
        await asyncio.wait(futures, timeout=api.MAX_WAIT_MS / 1000)


def _get_outcome(future: _PendingOutcome) -> Receipt | RequestError:
    if not future.done():
        message = f"No commit within {api.MAX_WAIT_MS} ms. Send the same request again."
        return RequestError(ErrorCode.OUTCOME_UNKNOWN, message)
    outcome = future.result()
    if isinstance(outcome, Receipt) and outcome.refusal is not None:
        return RequestError.from_body(outcome.refusal)
    return outcome
