"""What surrounds every handler: monotonic reads, error responses and per-client quotas."""

from contextlib import AbstractContextManager, nullcontext

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from mirelay.client.public_errors import create_storage_error
from mirelay.protocol.api import INDEX_HEADER, MIN_INDEX_HEADER, PRESENCE_PATH, PRIORITY_HEADER
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, HASH_HEADER, parse_checkpoint_header
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.checkpoints import refuse_lost_checkpoint, require_checkpoint, require_index
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError
from mirelay.replica.routes.priority_tokens import find_token_account
from mirelay.replica.runtime import ReplicaRuntime, get_monotonic_ms
from mirelay.replica.serving.downloads import Download, create_json_download
from mirelay.replica.serving.http import (
    CHANNEL_EXCHANGE,
    CONNECTION,
    create_error_response,
    grant_priority,
    parse_integer,
    wait_until,
)
from mirelay.replica.serving.pacing import BulkPacer
from mirelay.replica.serving.quotas import ConcurrencyLimit, Quotas
from mirelay.replica.serving.relayed_connection import RelayedConnection

MAX_BUFFERED_RESPONSE_BYTES = 32 * 1024
INVALID_REQUEST_DELAY_S = 1.0

_ROUTING_ERROR_CODES = {404: ErrorCode.NOT_FOUND, 405: ErrorCode.METHOD_NOT_ALLOWED}
_RETRYABLE_STATUSES = {code.http_status for code in ErrorCode if code.is_retryable}


class ProtocolMiddleware:
    def __init__(self, runtime: ReplicaRuntime, quotas: Quotas, pacer: BulkPacer) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._quotas = quotas
        self._pacer = pacer

    @web.middleware
    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_verified = False
        try:
            if request.path != "/v1/replica":
                self._apply_priority_token(request)
                self._refuse_cut_off_poll(request)
                await self._require_client_history(request)
                is_verified = True
            response = await handler(request)
            if CHANNEL_EXCHANGE not in request:
                response = _stream_if_large(response)
            add_ledger_position(self._core, response, is_verified=is_verified)
            if isinstance(response, Download):
                with acquire_client_quota(request, self._quotas.downloads), response.retention:
                    await _send_download(request, response, self._pacer)
        except RequestError as error:
            response = create_error_response(error)
        except UnusableSnapshotError as error:  # The runtime raises it too, at its next step.
            response = create_error_response(create_storage_error(error, "read its state snapshot"))
        except web.HTTPClientError as error:
            code = _ROUTING_ERROR_CODES.get(error.status, ErrorCode.MALFORMED_REQUEST)
            message = f"{request.method} {request.path[:200]}: {error.reason}."
            response = create_error_response(RequestError(code, message))
        response = self._limit_invalid_requests(request, response)
        add_ledger_position(self._core, response, is_verified=is_verified)
        return response

    @property
    def _is_cut_off(self) -> bool:
        """A replica that is recovering forwards nothing, even if it has a leader."""
        node = self._core.node
        if node.leader_id is None or not self._core.is_serving:
            return True
        return not (node.is_leader or self._runtime.transport.is_connected(node.leader_id))

    def _refuse_cut_off_poll(self, request: web.Request) -> None:
        """A lease may be running, so the client must try another replica at once."""
        if request.path == PRESENCE_PATH and self._is_cut_off:
            self._core.get_proposer()  # It raises `replica_recovering` or `not_leader`.

    def _apply_priority_token(self, request: web.Request) -> None:
        if PRIORITY_HEADER in request.headers and self._core.is_serving:
            state = self._core.get_ledger().state
            if account_id := find_token_account(state, request.headers[PRIORITY_HEADER]):
                grant_priority(request, account_id)

    async def _require_client_history(self, request: web.Request) -> None:
        """Return once the ledger has reached the client's index and contains its checkpoints."""
        core = self._core
        min_index = parse_integer(MIN_INDEX_HEADER, request.headers.get(MIN_INDEX_HEADER, "0"))
        checkpoints = parse_checkpoint_header(request.headers.get(CHECKPOINT_HEADER, ""))
        if not (core.is_serving or checkpoints):
            return  # The handlers that need the ledger refuse during recovery.
        applied_index = core.get_ledger().state.index
        pending_checkpoints = []
        for checkpoint in checkpoints:
            if checkpoint.ledger_index <= applied_index:
                require_checkpoint(core, checkpoint)
            else:
                pending_checkpoints.append(checkpoint)
                min_index = max(min_index, checkpoint.ledger_index)
        if applied_index >= min_index:
            return
        arrival_ms = get_monotonic_ms()
        if not self._is_cut_off:  # Waiting would only delay the client's failover.
            await self._wait_for_index(request, min_index)
        for checkpoint in pending_checkpoints:
            refuse_lost_checkpoint(core, checkpoint, arrival_ms)
            require_checkpoint(core, checkpoint)
        require_index(core, min_index)

    async def _wait_for_index(self, request: web.Request, min_index: int) -> None:
        with acquire_client_quota(request, self._quotas.long_polls):
            await wait_until(self._runtime, lambda: self._core.applied_index >= min_index)
        if connection := request.get(CONNECTION):
            await connection.wait_for_dispatch()  # One entry ends all long polls at once.

    def _limit_invalid_requests(
        self, request: web.Request, response: web.StreamResponse
    ) -> web.StreamResponse:
        """Slow down the offending connection only, since valid clients may share its address."""
        connection = request.get(CONNECTION)
        is_refused = response.status >= 400 and response.status not in _RETRYABLE_STATUSES
        is_failed_lookup = request.method == hdrs.METH_GET and response.status == 404
        if connection is None or not is_refused or is_failed_lookup:
            return response
        try:
            self._quotas.invalid_requests.check_quota(connection.quota_key)
        except RequestError as error:
            connection.delay_next_request(INVALID_REQUEST_DELAY_S)
            # Valid clients act on the code of a conflict, such as `request_replayed`.
            is_conflict = response.status == ErrorCode.STATE_CONFLICT.http_status
            return response if is_conflict else create_error_response(error)
        self._quotas.invalid_requests.charge_quota(connection.quota_key, 1)
        return response


def add_ledger_position(
    core: ReplicaCore, response: web.StreamResponse, *, is_verified: bool
) -> None:
    """A forwarded response keeps the leader's index and hash.

    Clients store the hash, so it is sent only if their checkpoints have been verified.
    """
    if core.is_serving and not response.prepared and INDEX_HEADER not in response.headers:
        response.headers[INDEX_HEADER] = str(core.applied_index)
        if is_verified:
            response.headers[HASH_HEADER] = core.get_entry_hash(core.applied_index)


def acquire_client_quota(
    request: web.Request, limit: ConcurrencyLimit
) -> AbstractContextManager[None]:
    """Operator processes, which use the internal port, have no quota."""
    if (connection := request.get(CONNECTION)) is None:
        return nullcontext()
    return limit.acquire(connection.quota_key, has_priority=connection.has_priority)


async def _send_download(request: web.Request, download: Download, pacer: BulkPacer) -> None:
    if isinstance(connection := request.get(CONNECTION), RelayedConnection):
        await connection.send_response(request, download, download.source)
    else:
        await download.send(request, pacer)


def _stream_if_large(response: web.StreamResponse) -> web.StreamResponse:
    body = response.body if isinstance(response, web.Response) else None
    is_large = isinstance(body, bytes) and len(body) > MAX_BUFFERED_RESPONSE_BYTES
    if isinstance(body, bytes) and is_large and response.content_type == "application/json":
        return create_json_download(body)
    return response
