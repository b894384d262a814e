"""Routes that any serving replica answers from its committed ledger."""

import itertools
from collections.abc import Sequence

import msgspec
from aiohttp import hdrs, web
from msgspec.structs import asdict

from mirelay.ledger.books import get_sponsored_account
from mirelay.ledger.overview import create_network_status
from mirelay.ledger.signatures import list_signatures
from mirelay.ledger.state import LedgerState
from mirelay.ledger.statement import create_statement
from mirelay.protocol import api
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.receipts import create_turn_receipt
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import HASH_PATTERN
from mirelay.replica.blobs.served_files import ServedFiles
from mirelay.replica.routes.internal import get_caller_identity
from mirelay.replica.routes.middleware import acquire_client_quota
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.channel import FileRange
from mirelay.replica.serving.downloads import Download, create_file_download
from mirelay.replica.serving.http import CONNECTION, create_json_response, parse_integer, wait_until
from mirelay.replica.serving.quotas import Quotas

BLOB_PATH = f"/v1/blobs/{{hash:{HASH_PATTERN}}}"
_MAX_PAGE_BYTES = 512 * 1024  # Each slow reader holds its own copy.
_CACHE_CONTROL = "public, max-age=31536000, immutable"  # For a URL that contains a hash.


class ReadApi:
    def __init__(
        self, runtime: ReplicaRuntime, files: ServedFiles, key: SigningKey, quotas: Quotas
    ) -> None:
        self._quotas = quotas
        self._runtime = runtime
        self._core = runtime.core
        self._files = files
        self._key = key
        self._head: api.Head | None = None

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/network", self.get_network),
            web.get("/v1/status", self.get_status),
            web.get("/v1/parameters/{revision}", self.get_parameters),
            web.get("/v1/recipes/{revision}", self.get_recipe),
            web.get("/v1/steering/{revision}", self.get_steering),
            web.get("/v1/withdrawals", self.get_withdrawals),
            web.get("/v1/head", self.get_head),
            web.get("/v1/ledger", self.get_entries),
            web.get("/v1/versions", self.get_versions),
            web.get("/v1/versions/{version}/segment", self.get_segment),
            web.get("/v1/versions/{version}/weights", self.get_weights),
            web.get(
                f"/v1/versions/{{version}}/weights/{{hash:{HASH_PATTERN}}}",
                self.get_immutable_weights,
            ),
            web.get(BLOB_PATH, self.get_blob),
            web.get(f"/v1/accounts/{{id:{HASH_PATTERN}}}", self.get_account),
            web.get(f"/v1/accounts/{{id:{HASH_PATTERN}}}/statement", self.get_statement),
            web.get("/v1/turns/{id}", self.get_turn),
            web.get("/v1/turns/{id}/receipt", self.get_turn_receipt),
            web.get(f"/v1/requests/{{id:{HASH_PATTERN}}}", self.get_receipt),
        ]

    @property
    def _state(self) -> LedgerState:
        return self._core.get_ledger().state

    async def get_network(self, request: web.Request) -> web.Response:
        ledger = self._core.get_ledger()
        state, members = ledger.state, tuple(ledger.state.members.values())
        genesis_entry = ledger.genesis_entry.to_stored_entry()
        return create_json_response(
            api.NetworkDescription(
                genesis_entry,
                members,
                state.mirror_urls,
                state.archive,
                state.archive_policy,
                state.learner,
                tuple(state.removed_members.values()),
            )
        )

    async def get_status(self, request: web.Request) -> web.Response:
        return create_json_response(create_network_status(self._state))

    async def get_parameters(self, request: web.Request) -> web.Response:
        return _create_revision_response(request, self._state.parameter_history)

    async def get_recipe(self, request: web.Request) -> web.Response:
        return _create_revision_response(request, self._state.recipe_history)

    async def get_steering(self, request: web.Request) -> web.Response:
        return _create_revision_response(request, self._state.steering_history)

    async def get_withdrawals(self, request: web.Request) -> web.Response:
        start, count = _parse_page(request, first_index=0)
        page = self._state.withdrawals[start : start + count]
        sizes = itertools.accumulate(len(msgspec.json.encode(item)) for item in page)
        return create_json_response(page[: sum(size <= _MAX_PAGE_BYTES for size in sizes)])

    async def get_head(self, request: web.Request) -> web.Response:
        ledger = self._core.get_ledger()
        if self._head is None or self._head.ledger_index != ledger.state.index:
            statement = ledger.create_head_statement()
            signed_head = self._key.sign(self._core.network_id, Purpose.HEAD, statement)
            self._head = api.Head(**asdict(statement), signed_head=signed_head)
        return create_json_response(self._head)

    async def get_entries(self, request: web.Request) -> web.Response:
        if connection := request.get(CONNECTION):
            await connection.wait_for_download_dispatch()  # Verifying a page takes milliseconds.
        self._core.get_ledger()
        page = self._runtime.read_entries(*_parse_page(request, first_index=1))
        return web.Response(body=page, content_type="application/json")

    async def get_versions(self, request: web.Request) -> web.Response:
        start, count = _parse_page(request, first_index=0)
        return create_json_response(self._state.versions[start : start + count])

    async def get_signatures(self, request: web.Request) -> web.Response:
        start, count = _parse_page(request, first_index=0)
        return create_json_response(list_signatures(self._state, start, count))

    async def get_segment(self, request: web.Request) -> Download:
        """The request for the head's child is held, so that a member needs no round trip."""
        version = parse_integer("version", request.match_info["version"])
        if version == self._state.head.version + 1:
            with acquire_client_quota(request, self._quotas.long_polls):
                await wait_until(self._runtime, lambda: self._state.head.version >= version)
            if connection := request.get(CONNECTION):
                await connection.wait_for_dispatch()  # One entry ends all these requests at once.
        state = self._state
        if version > state.head.version or not (segments := state.versions[version].segments):
            raise RequestError(
                ErrorCode.NOT_FOUND, f"Version {version} does not exist, or has no segment."
            )
        files = [await self._get_blob_file(request, blob.hash) for blob in segments]
        return create_file_download(request, *files)

    async def get_weights(self, request: web.Request) -> Download:
        """With a hash in its path, the response omits the tensors of the frozen blobs."""
        state, version = self._state, parse_integer("version", request.match_info["version"])
        if version > state.head.version:
            raise RequestError(
                ErrorCode.NOT_FOUND, f"Version {version} is above the head {state.head.version}."
            )
        file = await self._files.get_version_file(state, version, _get_quota_key(request))
        if state.genesis.frozen_blobs and "hash" not in request.match_info:
            parts = await self._files.list_model_parts(file, state.genesis.frozen_blobs)
            download = create_file_download(request, *parts)
        else:
            download = create_file_download(request, file)
        download.retention = self._files.retain_version(state.versions[version])
        file_name = f"mirelay-{state.network_id[:8]}-v{version}.safetensors"
        download.headers[hdrs.CONTENT_DISPOSITION] = f'attachment; filename="{file_name}"'
        return download

    async def get_immutable_weights(self, request: web.Request) -> Download:
        """A cache needs the hash in the URL, because a restored ledger reuses version numbers."""
        if _is_peer_request(request):
            file = await self._files.get_stored_weights_file(request.match_info["hash"])
            return create_file_download(request, file)
        version = parse_integer("version", request.match_info["version"])
        state, weights_hash = self._state, request.match_info["hash"]
        if version > state.head.version or state.versions[version].weights_hash != weights_hash:
            raise RequestError(
                ErrorCode.NOT_FOUND, f"No version {version} has hash {weights_hash}."
            )
        return _allow_caching(await self.get_weights(request))

    async def get_blob(self, request: web.Request) -> Download:
        blob_hash = request.match_info["hash"]
        # Work in flight, and work that was not accepted, is never public.
        if blob_hash not in self._state.public_blob_hashes:
            raise RequestError(ErrorCode.NOT_FOUND, f"No accepted version has blob {blob_hash}.")
        return _allow_caching(await self.get_any_blob(request))

    async def get_any_blob(self, request: web.Request) -> Download:
        """For operator processes. It also answers during recovery, since peers may need it."""
        file = await self._get_blob_file(request, request.match_info["hash"])
        return create_file_download(request, file)

    async def _get_blob_file(self, request: web.Request, blob_hash: str) -> FileRange:
        file = await self._files.find_blob_file(blob_hash)
        # A replica that catches up needs only the release index.
        if file is None and self._is_archived(blob_hash) and not _is_peer_request(request):
            quota_key = _get_quota_key(request)
            file = await self._files.fetch_archived_blob(self._state, blob_hash, quota_key)
        if file is None:
            # A follower of release 0.2.0 would believe the releases of another history.
            has_conflict = self._runtime.history_conflict is not None
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE,
                f"This replica has no intact copy of {blob_hash}.",
                ledger_index=0
                if has_conflict
                else self._core.inventory.get_release_index(blob_hash),
            )
        return file

    def _is_archived(self, blob_hash: str) -> bool:
        is_public = self._core.is_serving and blob_hash in self._state.public_blob_hashes
        return is_public and not self._core.inventory.is_missing(blob_hash)

    async def get_account(self, request: web.Request) -> web.Response:
        state, account_id = self._state, request.match_info["id"]
        state.require_account(account_id)
        return create_json_response(
            api.Account(
                account_id=account_id,
                balance=state.balances.get_amount(account_id),
                sponsored_balance=state.balances.get_amount(get_sponsored_account(account_id)),
                ticket=state.tickets.get(account_id),
                turn_ids=tuple(state.account_turn_ids[account_id][-api.MAX_PAGE_SIZE :]),
                max_deposit=state.agreed_deposits.get(account_id),
                exclusion_reason=state.exclusions.get(account_id),
            )
        )

    async def get_statement(self, request: web.Request) -> web.Response:
        return create_json_response(create_statement(self._state, request.match_info["id"]))

    async def get_turn(self, request: web.Request) -> web.Response:
        turn_id = parse_integer("turn_id", request.match_info["id"])
        return create_json_response(self._state.get_turn(turn_id))

    async def get_turn_receipt(self, request: web.Request) -> web.Response:
        turn_id = parse_integer("turn_id", request.match_info["id"])
        return create_json_response(create_turn_receipt(self._state.get_turn(turn_id)))

    async def get_receipt(self, request: web.Request) -> web.Response:
        state, request_id = self._state, request.match_info["id"]
        if request_id not in state.receipts:
            raise RequestError(
                ErrorCode.NOT_FOUND,
                f"Request {request_id} is not in the ledger up to index {state.index}.",
            )
        return create_json_response(state.receipts[request_id])


def _get_quota_key(request: web.Request) -> str | None:
    connection = request.get(CONNECTION)
    return connection.quota_key if connection else None


def _is_peer_request(request: web.Request) -> bool:
    return _get_quota_key(request) is None and get_caller_identity(request).role == "replica"


def _allow_caching(download: Download) -> Download:
    download.headers[hdrs.CACHE_CONTROL] = _CACHE_CONTROL
    return download


def _create_revision_response(request: web.Request, history: Sequence[object]) -> web.Response:
    revision = parse_integer("revision", request.match_info["revision"])
    if revision >= len(history):
        raise RequestError(
            ErrorCode.NOT_FOUND, f"Revision {revision} is above the current {len(history) - 1}."
        )
    return create_json_response(history[revision])


def _parse_page(request: web.Request, first_index: int) -> tuple[int, int]:
    start = request.query.get("start", str(first_index))
    count = request.query.get("count", str(api.MAX_PAGE_SIZE))
    return (
        parse_integer("start", start, first_index),
        parse_integer("count", count, 1, api.MAX_PAGE_SIZE),
    )
