"""The typed client of the HTTP API in docs/protocol.md."""

import contextlib
import dataclasses
import functools
import math
import re
import time
from collections.abc import Callable, Mapping
from typing import Self

import msgspec

from mirelay.client.base_client import BaseClient
from mirelay.client.calls import ApiCall, Response, create_json_decoder
from mirelay.client.confirmed_reads import (
    LEADER_CHANGE_TIMEOUT_S,
    OutdatedViewError,
    confirm_current_view,
)
from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.failover import (
    SILENCE_TIMEOUT_S,
)
from mirelay.client.lenient_status import LenientStatus
from mirelay.client.poll_router import PollRouter
from mirelay.client.transport import AttemptError
from mirelay.client.verification import verify_head
from mirelay.protocol.api import (
    JOBS_PATH,
    MAX_PAGE_SIZE,
    MAX_REQUEST_BYTES,
    MAX_WAIT_MS,
    PACED_RATE_HEADER,
    PRESENCE_PATH,
    PROBLEMS_PATH,
    REQUESTS_PATH,
    SEGMENTS_PATH,
    SIGNATURES_PATH,
    UPLOAD_HEADER,
    UPLOAD_PARTS_DECODER,
    UPLOADS_PATH,
    Account,
    Head,
    Job,
    JobKind,
    JobPoll,
    NetworkStatus,
    Presence,
    PresenceReply,
    SchedulerStatus,
    UploadCursor,
    UploadPart,
    UploadStatus,
    ValidatorProblem,
)
from mirelay.protocol.averages import AVERAGES_PATH, BIAS_REFIT_PATH, BiasRefit, StoredAverage
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.commands import REQUEST_DECODER, JoinQueue, Request, SubmitTurn, WithdrawTurn
from mirelay.protocol.entries import LedgerEntry, StoredEntry, decode_entry
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.network import Parameters, RecipeRecord
from mirelay.protocol.overview import Overview
from mirelay.protocol.pages import AccountPage, NetworkPage, VersionPage
from mirelay.protocol.receipts import Statement
from mirelay.protocol.records import Receipt, Turn, Version
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.protocol.signing import Purpose, SignedMessage, SigningKey
from mirelay.protocol.steering import Steering
from mirelay.protocol.types import MAX_TEXT_LENGTH, T

_MIN_PACED_SHARE = 0.25  # A download below this share of its paced rate is limited by a link.
_CONTENT_RANGE_PATTERN = re.compile(r"bytes (\d+)-(\d+)/(\d+)")
_JOB_DECODER: LenientDecoder[Job | None] = LenientDecoder(Job | None)
_decode_upload_status = create_json_decoder(UploadStatus)
# No reply has it. Unlike None, it lets the leader detect a poll that an outage has delayed.
_UNKNOWN_REVISION = "unknown"


class ByteRange(msgspec.Struct, frozen=True):
    data: bytes
    total_bytes: int
    replica_id: int
    paced_bytes_per_s: int | None = None  # What the replica allows a download without priority.


class NetworkClient(BaseClient):
    """One method for each route. `BaseClient` describes the retries, errors and arguments."""

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as stack:
            await super().__aenter__()
            stack.push_async_exit(self)
            if not self._allows_unconfirmed_start:
                if not self.has_majority_contact:
                    await self._check_announcements()
                if self.needs_confirmation:
                    await self.require_confirmation()
            stack.pop_all()
        return self

    async def require_confirmation(self) -> None:
        """Make up for the entries that an earlier process saw, but may not have stored."""
        try:
            await confirm_current_view(self, max(self._timeout_s, LEADER_CHANGE_TIMEOUT_S))
        except OutdatedViewError as error:
            raise NetworkUnavailableError(
                "`contribute` may have seen ledger entries that it could not store before a crash "
                f"or on a failing disk, so reads need a majority of the replicas. {error.__cause__}"
            ) from error

    @property
    def checkpoint(self) -> LedgerPosition | None:
        """The newest ledger entry that this client has seen."""
        return self._history.checkpoint

    async def get_replica_entry(self, replica_id: int, index: int) -> StoredEntry | None:
        """Return that replica's own entry, whichever history it belongs to."""
        decode = create_json_decoder(list[StoredEntry])
        call = ApiCall("GET", f"/v1/ledger?start={index}&count=1", decode, is_local=True)
        return next(iter(await self._call_replica(call, replica_id)), None)

    async def get_scheduler_status(self, leader_id: int) -> SchedulerStatus:
        call = ApiCall("GET", "/v1/scheduler", create_json_decoder(SchedulerStatus), is_local=True)
        return await self._call_replica(call, leader_id)

    async def get_status(self, *, allows_overtaking: bool = False) -> NetworkStatus:
        """With `allows_overtaking`, the result may be older than that of a concurrent call."""
        return await self._read_json("/v1/status", NetworkStatus, is_immutable=allows_overtaking)

    async def get_lenient_status(self) -> LenientStatus:
        return await self._read_json("/v1/status", LenientStatus)

    async def get_network_page(self) -> NetworkPage:
        return await self._read_json("/v1/pages/network", NetworkPage)

    async def get_account_page(self, account_id: str) -> AccountPage:
        return await self._read_json(f"/v1/pages/accounts/{account_id}", AccountPage)

    async def get_version_page(self, version: int) -> VersionPage:
        return await self._read_json(f"/v1/pages/versions/{version}", VersionPage)

    async def get_overview(self, preferred_replica_id: int | None = None) -> Overview:
        decode = create_json_decoder(Overview)
        call = ApiCall(
            "GET", "/v1/overview", decode, is_local=True, preferred_replica_id=preferred_replica_id
        )
        return await self._execute_call(call)

    async def send_upload_probe(self, replica_id: int, data: bytes) -> None:
        """Make one attempt, because a hedged copy would share the link that is measured."""
        call = ApiCall("PUT", "/v1/probe", lambda response: None, data=data, is_local=True)
        await self._call_replica(call, replica_id)

    async def get_parameters(self, revision: int | None = None) -> Parameters:
        """Return the current parameters or, for `Turn.parameters_revision`, that turn's terms."""
        if revision is None:
            status = await self.get_status(allows_overtaking=True)
            self._parameters[status.parameters_revision] = status.parameters
            return status.parameters
        if revision == 0:
            return (await self.get_genesis()).parameters
        if revision not in self._parameters:
            self._parameters[revision] = await self._read_json(
                f"/v1/parameters/{revision}", Parameters, is_immutable=True
            )
        return self._parameters[revision]

    async def get_recipe(self, revision: int | None = None) -> RecipeRecord:
        """Return the current recipe and calibration, or those of a `Turn.recipe_revision`."""
        if revision is None:
            revision = (await self.get_status(allows_overtaking=True)).recipe_revision
        if revision == 0:
            return (await self.get_genesis()).task.recipe_record
        if revision not in self._recipes:
            self._recipes[revision] = await self._read_json(
                f"/v1/recipes/{revision}", RecipeRecord, is_immutable=True
            )
        return self._recipes[revision]

    async def get_steering(self, revision: int | None = None) -> Steering:
        """Return the current record, or that of a `Turn.steering_revision`."""
        if revision is None:
            revision = (await self.get_status(allows_overtaking=True)).steering_revision
        if revision == 0:
            return (await self.get_genesis()).task.steering or Steering()
        if revision not in self._steering_records:
            self._steering_records[revision] = await self._read_json(
                f"/v1/steering/{revision}", Steering, is_immutable=True
            )
        return self._steering_records[revision]

    async def get_averages(self) -> list[StoredAverage]:
        return await self._read_json(AVERAGES_PATH, list[StoredAverage], is_immutable=True)

    async def get_bias_refit(self) -> BiasRefit | None:
        decoder: LenientDecoder[BiasRefit | None] = LenientDecoder(BiasRefit | None)
        call = ApiCall("GET", BIAS_REFIT_PATH, lambda response: decoder.decode(response.body))
        return await self._execute_call(call)

    async def get_head(self, *, min_index: int = 0, timeout_s: float | None = None) -> Head:
        """Return the verified head. A `min_index` above `index` waits for that ledger entry."""
        await self.get_genesis()

        def decode(response: Response) -> Head:
            head = LenientDecoder(Head).decode(response.body)
            verify_head(head, self.network_id, self._membership.members)
            return head

        return await self._execute_call(
            ApiCall("GET", "/v1/head", decode, min_index=min_index), timeout_s
        )

    async def get_ledger(self, start: int, count: int = MAX_PAGE_SIZE) -> list[LedgerEntry]:
        return list(map(decode_entry, await self.get_stored_entries(start, count)))

    async def get_stored_entries(self, start: int, count: int = MAX_PAGE_SIZE) -> list[StoredEntry]:
        path = f"/v1/ledger?start={start}&count={count}"
        return await self._read_json(path, list[StoredEntry], is_immutable=True)

    async def get_versions(self, start: int, count: int = MAX_PAGE_SIZE) -> list[Version]:
        return await self._read_json(
            f"/v1/versions?start={start}&count={count}", list[Version], is_immutable=True
        )

    async def get_signatures(self, start: int, count: int) -> list[tuple[str, str | None]]:
        """For validators: each version's `weights_hash`, and its audit's `delta_signature`."""
        path = f"{SIGNATURES_PATH}?start={start}&count={count}"
        return await self._read_json(path, list[tuple[str, str | None]])

    async def get_account(self, account_id: str) -> Account:
        return await self._read_json(f"/v1/accounts/{account_id}", Account)

    async def get_account_or_empty(self, account_id: str) -> Account:
        """An account is unknown until its first voucher registers it."""
        try:
            return await self.get_account(account_id)
        except RequestError as error:
            if error.code is not ErrorCode.UNKNOWN_ACCOUNT:
                raise
            return Account(account_id, 0, 0, None, ())

    async def get_statement(self, account_id: str) -> Statement:
        return await self._read_json(f"/v1/accounts/{account_id}/statement", Statement)

    async def get_turn(self, turn_id: int) -> Turn:
        return await self._read_json(f"/v1/turns/{turn_id}", Turn)

    async def get_receipt(self, request_id: str) -> Receipt:
        return await self._read_json(f"/v1/requests/{request_id}", Receipt, is_immutable=True)

    async def get_byte_range(
        self,
        path: str,
        offset: int,
        byte_count: int,
        preferred_replica_id: int | None = None,
        *,
        can_switch_replica: bool = False,
    ) -> ByteRange:
        """Return unverified bytes of a blob or weights route. `client.transfers` verifies them.

        The range is shorter if its connection was lost or, with `can_switch_replica`, was slow.
        """
        rates = self._download_rates

        def should_truncate(
            replica_id: int, size_bytes: int, duration_s: float, headers: Mapping[str, str]
        ) -> bool:
            if self.retry_policy.priority_token is None:  # Every other replica would pace it too.
                paced_bytes = int(headers.get(PACED_RATE_HEADER) or 0) * duration_s
                if size_bytes >= _MIN_PACED_SHARE * paced_bytes:
                    return False
            return rates.should_switch_replica(replica_id, size_bytes, duration_s)

        def decode(response: Response) -> ByteRange:
            content_range = response.headers.get("Content-Range", "")
            match = _CONTENT_RANGE_PATTERN.fullmatch(content_range)
            end = offset + len(response.body)
            if not match or int(match[1]) != offset or not offset < end <= int(match[3]):
                raise InvalidResponseError(
                    f"{len(response.body)} bytes with Content-Range {content_range!r} do not "
                    f"answer the request for offset {offset}"
                )
            rate_text = response.headers.get(PACED_RATE_HEADER)
            paced_bytes_per_s = int(rate_text) if rate_text else None
            return ByteRange(response.body, int(match[3]), response.replica_id, paced_bytes_per_s)

        call = ApiCall(
            "GET",
            path,
            decode,
            headers={"Range": f"bytes={offset}-{offset + byte_count - 1}"},
            is_immutable=True,
            is_download=True,
            should_truncate=should_truncate if can_switch_replica else None,
            preferred_replica_id=preferred_replica_id,
            # A replica that is repairing its disk lacks blobs that the others have.
            extra_retry_codes=frozenset({ErrorCode.NOT_FOUND}),
            max_response_bytes=max(byte_count, MAX_REQUEST_BYTES),
        )
        start_time = time.perf_counter()
        result = await self._execute_call(call)
        bytes_per_s = len(result.data) / (time.perf_counter() - start_time)
        if len(result.data) < byte_count:
            rates.record_partial_range(result.replica_id, bytes_per_s)
        else:
            rates.record_complete_range(result.replica_id, bytes_per_s)
        if preferred_replica_id is not None and preferred_replica_id != result.replica_id:
            rates.record_failure(preferred_replica_id)
        return result

    async def poll_segment(self, version: int, on_progress: Callable[[int], None]) -> bytes | None:
        """Wait briefly for `version` at the nearest replica, and return its unverified segment."""
        selector, samples = self._selector, list[tuple[float, int]]()
        replica_ids = (selector.nearest_id, selector.last_download_id, selector.leader_id)
        replica_id = next((item for item in replica_ids if item is not None), self.replica_ids[0])

        def record_progress(byte_count: int) -> None:
            samples.append((time.monotonic(), byte_count))
            on_progress(byte_count)

        # The caller checks the hash. A newer index would make the leader's reply look outdated.
        call = ApiCall(
            "GET", f"/v1/versions/{version}/segment", lambda item: item.body, is_local=True
        )
        try:
            data = await self._transport.send_attempt(
                call, replica_id, SILENCE_TIMEOUT_S, record_progress
            )
        except RequestError:
            return None
        except AttemptError:
            selector.record_failure(replica_id)
            return None
        start_time, start_bytes = samples[0] if samples else (0.0, len(data))
        self.link.downlink.total_bytes += start_bytes  # Their duration includes the wait.
        self.link.downlink.record_transfer(len(data) - start_bytes, time.monotonic() - start_time)
        return data

    def select_fastest_replica(self) -> int:
        """Return the replica for the rest of a partial range. Later reads prefer it too."""
        self._selector.nearest_id = self._download_rates.find_fastest_replica()
        return self._selector.nearest_id

    async def submit_request(
        self, key: SigningKey, request: Request, *, timeout_s: float | None = None
    ) -> Receipt:
        """Sign and commit `request`. Submitting the same object again is also idempotent."""
        while True:
            checkpoint = self.checkpoint
            message = key.sign(self.network_id, Purpose.REQUEST, request, checkpoint)
            try:
                return await self.submit_signed(message, timeout_s=timeout_s)
            except RequestError as error:
                # The refusal of a checkpoint from before a cold start supplies a newer one.
                is_outdated = error.code is ErrorCode.STATE_CONFLICT and error.body.ledger_index
                if not is_outdated or self.checkpoint == checkpoint:
                    raise

    async def submit_signed(
        self, message: SignedMessage, *, timeout_s: float | None = None
    ) -> Receipt:
        """Commit `message` at most once. A refusal is raised, also one that the ledger recorded.

        Unless it concerns only taking a turn, a majority must then know no revocation that
        this client lacked, because the receipt may be from the revoked server.
        """
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        await self.require_majority_contact(timeout_s)  # If this fails, nothing was sent.
        try:
            while True:
                generations = self.generations.copy()
                receipt = await self._fetch_receipt(message, timeout_s)
                if not self._needs_majority_contact or _is_turn_request(message):
                    return receipt
                await self._renew_majority_contact(timeout_s)
                if self.generations == generations:
                    return receipt
        except NetworkUnavailableError as error:
            raise NetworkUnavailableError(
                f"{str(error).rstrip('.')}. The request may have been committed, so its outcome "
                "is unknown"
            ) from error

    async def _fetch_receipt(self, message: SignedMessage, timeout_s: float | None) -> Receipt:
        call = ApiCall(
            "POST",
            REQUESTS_PATH,
            create_json_decoder(Receipt),
            create_request=lambda: message,
            needs_leader=True,
            hold_s=self._upload_router.queueing_delay_s,
            is_immutable=True,
        )
        try:
            receipt = await self._execute_call(call, timeout_s)
        except RequestError as error:
            if error.code is not ErrorCode.REQUEST_REPLAYED or error.body.ledger_index is None:
                raise
            return Receipt(message.compute_id(), error.body.ledger_index)
        if receipt.refusal is not None:
            raise RequestError.from_body(receipt.refusal)
        return receipt

    async def send_presence(
        self,
        key: SigningKey,
        create_presence: Callable[[], Presence],
        *,
        timeout_s: float | None = None,
        reconnect_delay_s: float | None = None,
        max_hold_s: float = math.inf,
        accepts_push: bool = False,
    ) -> PresenceReply:
        """Poll the leader. Each attempt calls `create_presence`, as it needs a new sequence.

        After `reconnect_delay_s` without a reply, the poll is also sent on new connections. A lease
        can be shorter than the silence timeout, which alone would reveal a change of address.
        Then, and already after `max_hold_s`, the followers forward copies, in case the leader's
        link is slow.

        With `accepts_push`, the leader may have sent the result before this poll arrived.
        """

        def create_request() -> SignedMessage:
            return key.sign(self.network_id, Purpose.PRESENCE, create_presence())

        def create_immediate_request() -> SignedMessage:
            presence = msgspec.structs.replace(create_presence(), seen_revision=_UNKNOWN_REVISION)
            return key.sign(self.network_id, Purpose.PRESENCE, presence)

        call = ApiCall(
            "POST",
            PRESENCE_PATH,
            create_json_decoder(PresenceReply),
            create_request=create_request,
            needs_leader=True,
            hold_s=self.retry_policy.poll_hold_s + self._upload_router.queueing_delay_s,
            accepts_push=accepts_push,
        )
        self.retry_policy.record_poll()
        if reconnect_delay_s is None:
            reply = await self._execute_call(call, timeout_s)
        else:
            copy = dataclasses.replace(call, create_request=create_immediate_request, hold_s=0)
            router = PollRouter(self._transport, self._selector, self._execute_call, copy)
            reply = await router.send_poll(call, timeout_s, reconnect_delay_s, max_hold_s)
        self.retry_policy.record_presence_reply(reply)
        return reply

    async def upload_chunk(
        self, declaration: SignedMessage, offset: int, data: bytes
    ) -> UploadStatus:
        call = _create_chunk_call(declaration, offset, data)
        return await self._upload_router.send_chunk(call, self._execute_call)

    async def stream_segment(
        self,
        declaration: SignedMessage,
        segment: bytes,
        on_progress: Callable[[int], None],
        *,
        awaits_storage: bool,
    ) -> int:
        """Return the offset at which `upload_chunk` must continue, which is 0 without a channel."""
        create_call = functools.partial(_create_chunk_call, declaration)
        return await self._upload_router.stream_segment(
            declaration, segment, create_call, on_progress, awaits_storage=awaits_storage
        )

    async def poll_job(
        self,
        job_id: str | None = None,
        *,
        secret_data_hash: str | None = None,
        kinds: tuple[JobKind, ...] = tuple(JobKind),
    ) -> Job | None:
        """Wait briefly for a validator job or, with `job_id`, renew its lease.

        `secret_data_hash` names the validator's dataset. The default is that of the genesis record.
        """
        secret_data_hash = secret_data_hash or (await self.get_genesis()).task.secret_data_hash

        def create_poll() -> JobPoll:
            leader_id = self.leader_id
            channel = None if leader_id is None else self._transport.find_channel(leader_id)
            round_trip_s = channel.round_trip_s if channel else None
            round_trip_ms = None if round_trip_s is None else round(1000 * round_trip_s)
            return JobPoll(secret_data_hash, job_id, MAX_RULES_VERSION, kinds, round_trip_ms)

        call = ApiCall(
            "POST",
            JOBS_PATH,
            lambda response: _JOB_DECODER.decode(response.body),
            create_request=create_poll,
            needs_leader=True,
            hold_s=MAX_WAIT_MS / 1000 if job_id is None else 0.0,
        )
        return await self._execute_call(call)

    async def report_problem(self, message: str) -> None:
        """Tell the leader why this validator takes no jobs, for `network status`."""
        call = ApiCall(
            "POST",
            PROBLEMS_PATH,
            lambda response: None,
            create_request=lambda: ValidatorProblem(message[:MAX_TEXT_LENGTH]),
            needs_leader=True,
        )
        with contextlib.suppress(NetworkUnavailableError):
            await self._execute_call(call, SILENCE_TIMEOUT_S)

    async def poll_uploads(self, cursors: list[UploadCursor]) -> list[UploadPart]:
        """Wait briefly for bytes of the pending turns' uploads. Each upload has one part."""
        call = ApiCall(
            "POST",
            UPLOADS_PATH,
            lambda response: UPLOAD_PARTS_DECODER.decode(response.body),
            data=msgspec.json.encode(cursors),
            needs_leader=True,
            hold_s=MAX_WAIT_MS / 1000,
            is_immutable=True,
        )
        return await self._execute_call(call)

    async def _read_json(
        self, path: str, response_type: type[T], *, is_immutable: bool = False
    ) -> T:
        decode = create_json_decoder(response_type)
        return await self._execute_call(ApiCall("GET", path, decode, is_immutable=is_immutable))


def _create_chunk_call(
    declaration: SignedMessage, offset: int, data: bytes
) -> ApiCall[UploadStatus]:
    return ApiCall(
        "PUT",
        f"{SEGMENTS_PATH}?offset={offset}",
        _decode_upload_status,
        data=data,
        headers={UPLOAD_HEADER: msgspec.json.encode(declaration).decode()},
        needs_leader=True,
        is_immutable=True,
    )


def _is_turn_request(message: SignedMessage) -> bool:
    """Polls reveal their outcome, and must work for a member that reaches only one replica."""
    return isinstance(
        REQUEST_DECODER.decode(message.payload), JoinQueue | SubmitTurn | WithdrawTurn
    )
