"""The state that all calls of one client share: connections, ledger index and members."""

import asyncio
import contextlib
import itertools
import logging
import ssl
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Self, cast

from mirelay.client.calls import ApiCall, Observer, Response, create_json_decoder
from mirelay.client.checkpoint_file import CheckpointFile, CheckpointFileError
from mirelay.client.connection_pool import ConnectionPool
from mirelay.client.download_rates import DownloadRates
from mirelay.client.errors import FileRefusedError, HistoryDivergedError, NetworkUnavailableError
from mirelay.client.failover import (
    MAX_SILENCE_TIMEOUT_S,
    REPLICA_STATUS_CALL,
    SILENCE_TIMEOUT_S,
    CallExecution,
)
from mirelay.client.generation_file import GenerationFile
from mirelay.client.history_tracker import HistoryTracker
from mirelay.client.link import Link
from mirelay.client.membership import Membership, get_replica_generations, list_replica_ids
from mirelay.client.mirrors import MirrorSet
from mirelay.client.replica_selector import ReplicaSelector
from mirelay.client.retry_policy import RetryPolicy
from mirelay.client.transport import AttemptError, Transport
from mirelay.client.upload_router import UploadRouter
from mirelay.client.verification import verify_genesis
from mirelay.protocol.api import (
    NetworkDescription,
    ReplicaStatus,
)
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.network import Genesis, Parameters, RecipeRecord
from mirelay.protocol.steering import Steering
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import T

DEFAULT_TIMEOUT_S = 30.0
_MEMBER_REFRESH_INTERVAL_S = 2.0
_REBUILD_TIMEOUT_S = 600.0
_BUSY_RETRY_DELAY_S = 2.0
_ANNOUNCEMENT_TIMEOUT_S = 2.0  # After it, a client that reaches only a minority continues.
# `learn_revocations` can wait twice for the silent address of a replaced replica.
_FINAL_REFRESH_TIMEOUT_S = 3 * SILENCE_TIMEOUT_S

_logger = logging.getLogger(__name__)


class BaseClient:
    """Talks to all replicas of one network. Create it in a coroutine, with `async with`.

    Every method retries across replicas. It raises `RequestError` for a final refusal, and
    `NetworkUnavailableError` after `timeout_s` seconds without progress (`math.inf`: never).
    No result is older than an earlier result, or than `min_index`, and a ledger that lacks an
    entry that the client saw causes `HistoryDivergedError`. `checkpoint_file` extends both across
    restarts. Unless `allows_unconfirmed_start` is set, `async with` asks a majority for revoked
    certificates, and requires its confirmation if an earlier process could not complete that file.
    Without `has_majority_contact`, reads are unconfirmed, and requests and polls for a turn wait.
    Store the argument of `on_urls_changed` as `invite.urls`, to follow replaced replicas.
    A client that `has_fixed_urls` follows no change of them, so it can observe a single one.
    Their old certificates are refused, with `generation_file` also after a restart.
    With `is_internal`, `invite.urls` are the mutual TLS ports and `ssl_context` holds the client
    certificate.
    """

    def __init__(
        self,
        invite: Invite,
        *,
        min_index: int = 0,
        checkpoint_file: CheckpointFile | None = None,
        generation_file: GenerationFile | None = None,
        on_urls_changed: Callable[[tuple[str, ...]], None] = lambda urls: None,
        ssl_context: ssl.SSLContext | None = None,
        observer: Observer | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        is_internal: bool = False,
        allows_unconfirmed_start: bool = False,
        has_fixed_urls: bool = False,
    ) -> None:
        if not (replica_ids := list_replica_ids(invite.urls)):
            raise ValueError("The invite has no replica URLs.")
        self.network_id = invite.network_id
        self._selector = ReplicaSelector(replica_ids)
        self.link = Link()
        self.mirrors = MirrorSet(self.link.downlink)
        self._timeout_s = timeout_s
        self._has_fixed_urls = has_fixed_urls
        self._has_checkpoint_file = checkpoint_file is not None
        # Until a majority has answered, reads are unconfirmed: their server may have a revoked key.
        # A validator asks all replicas anyway, and plain HTTP has no certificate to revoke.
        self._needs_majority_contact = (
            not is_internal
            and self.replica_count > 1
            and invite.urls[replica_ids[0]].startswith("https:")
        )
        self.has_majority_contact = not self._needs_majority_contact
        self._allows_unconfirmed_start = allows_unconfirmed_start
        self._membership = Membership(invite.urls, is_internal, on_urls_changed, generation_file)
        self._genesis: Genesis | None = None
        self._parameters: dict[int, Parameters] = {}  # By revision.
        self._recipes: dict[int, RecipeRecord] = {}
        self._steering_records: dict[int, Steering] = {}
        self.retry_policy = RetryPolicy(is_internal)
        self._history = HistoryTracker(min_index, checkpoint_file)
        self._transport = Transport(
            invite.urls,
            ConnectionPool(invite.ca_pem, ssl_context, self._membership.admit_server),
            self.retry_policy,
            self._history,
            observer,
            self._check_replacement_count,
        )
        self._download_rates = DownloadRates(replica_ids)
        self._upload_router = UploadRouter(self._transport, self._selector, self.link.uplink)

    async def __aenter__(self) -> Self:
        self._refresh_task = asyncio.create_task(self._refresh_members())
        return self

    async def __aexit__(self, exception_type: object, error: object, traceback: object) -> None:
        self._refresh_task.cancel()
        try:
            await asyncio.wait([self._refresh_task])
            if error is None or isinstance(error, RequestError):
                await self._store_announced_replacements()
        finally:
            await self._transport.connections.close()
            await self.mirrors.close()
            await self._history.close_marker()

    async def _store_announced_replacements(self) -> None:
        """A short command ends before `_refresh_members`. A failure must not hide its result."""
        if not self._membership.may_have_outdated_files:
            return
        try:
            async with asyncio.timeout(_FINAL_REFRESH_TIMEOUT_S):
                await self.get_network()
        except (
            NetworkUnavailableError,
            RequestError,
            HistoryDivergedError,
            CheckpointFileError,
            OSError,
        ) as error:
            _logger.warning("Cannot fetch the replaced replicas: %r", error)

    @property
    def index(self) -> int:
        """The highest ledger index that any response reflected."""
        return self._transport.index

    @property
    def replica_ids(self) -> Sequence[int]:
        """The voters that this client knows of. Removed replicas leave gaps."""
        return self._selector.replica_ids

    @property
    def replica_count(self) -> int:
        return len(self.replica_ids)

    @property
    def needs_confirmation(self) -> bool:
        """Whether a read may be older than one of another process with `checkpoint_file`."""
        return self._history.needs_confirmation

    def record_confirmation(self) -> None:
        """Call this once `index` covers every entry that was acknowledged before this client."""
        self._history.needs_confirmation, self.has_majority_contact = False, True

    @property
    def leader_id(self) -> int | None:
        """The replica that receives the next write."""
        return self._selector.leader_id

    @property
    def urls(self) -> tuple[str, ...]:
        """The URLs of the invite, updated with the changes of members that this client has seen."""
        return tuple(self._transport.urls)

    @property
    def generations(self) -> Counter[int]:
        """The newest generation of each replica that this client knows of."""
        return self._membership.generations

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run a transfer that outlasts its caller, at most until this client closes."""
        return self._transport.connections.start_task(coroutine)

    async def get_replica_status(self, replica_id: int) -> ReplicaStatus:
        return await self._call_replica(REPLICA_STATUS_CALL, replica_id)

    async def require_majority_contact(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Wait until `has_majority_contact` is set, or raise `NetworkUnavailableError`."""
        if not self.has_majority_contact:
            await self._renew_majority_contact(timeout_s)

    async def _renew_majority_contact(self, timeout_s: float) -> None:
        """Afterwards, `generations` has every revocation that preceded this call."""
        attempt_timeout_s = _ANNOUNCEMENT_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    has_majority = await self._check_announcements(attempt_timeout_s)
                    if self._membership.is_outdated:  # The majority may have other addresses.
                        with contextlib.suppress(NetworkUnavailableError):
                            await self.get_network()
                    if has_majority:
                        return
                    await asyncio.sleep(attempt_timeout_s / 16)
                    attempt_timeout_s = min(2 * attempt_timeout_s, MAX_SILENCE_TIMEOUT_S)
        except TimeoutError:
            raise NetworkUnavailableError(
                f"No majority of the {self.replica_count} replicas answered with a leader in "
                f"{timeout_s:g} s, so the reachable ones may be outdated or revoked."
            ) from None

    async def _check_announcements(self, timeout_s: float = _ANNOUNCEMENT_TIMEOUT_S) -> bool:
        """Any one server may have a revoked key, so hear from a majority before trusting one."""
        current_count = 0
        tasks = [
            asyncio.create_task(
                self._transport.send_attempt(REPLICA_STATUS_CALL, item, MAX_SILENCE_TIMEOUT_S)
            )
            for item in self.replica_ids
        ]
        try:
            for task in asyncio.as_completed(tasks, timeout=timeout_s):
                with contextlib.suppress(AttemptError, RequestError, TimeoutError):
                    status = await task
                    current_count += status.is_serving and status.leader_id is not None
                if 2 * current_count > len(tasks):
                    break
        finally:
            for other_task in tasks:
                other_task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if self._membership.may_lack_revocations:
            await self.learn_revocations()
        has_majority = 2 * current_count > len(tasks)
        self.has_majority_contact |= has_majority
        return has_majority

    async def learn_revocations(self) -> int:
        """Ask every replica, since any one may have a revoked key. Return how many answered."""
        reports = await self._fetch_generations()
        # What two servers agree on comes first, so that a revoked one cannot revoke the others.
        for first, second in itertools.combinations(reports, 2):
            self._membership.record_generations(first & second)
        if any(report != reports[0] for report in reports):
            reports = await self._fetch_generations()
        for report in reports:
            self._membership.record_generations(report)
        if reports:
            self._membership.may_lack_revocations = False
        return len(reports)

    async def _fetch_generations(self) -> list[Counter[int]]:
        call = ApiCall("GET", "/v1/network", create_json_decoder(NetworkDescription), is_local=True)
        reports: list[Counter[int]] = []

        async def fetch_report(replica_id: int) -> None:
            with contextlib.suppress(NetworkUnavailableError, RequestError, HistoryDivergedError):
                description = await self._call_replica(call, replica_id)
                reports.append(get_replica_generations(description))

        await asyncio.gather(*map(fetch_report, self.replica_ids))
        return reports

    async def get_network(self, *, min_index: int = 0) -> NetworkDescription:
        """Return the verified description, and adopt the URLs of its replicas."""

        def decode(response: Response) -> NetworkDescription:
            description = LenientDecoder(NetworkDescription).decode(response.body)
            self._genesis = verify_genesis(description.genesis_entry, self.network_id)
            return description

        if self._membership.may_lack_revocations:
            await self.learn_revocations()
        call = ApiCall("GET", "/v1/network", decode, min_index=min_index)
        description = await self._execute_call(call)
        if not get_replica_generations(description) <= self.generations:
            await self.learn_revocations()  # They may include the server of `description`.
            description = await self._execute_call(call)
        first_members = cast(Genesis, self._genesis).members
        self._membership.record_earlier_urls(
            description.members,
            first_members,
            self.urls,
            has_checkpoint_file=self._has_checkpoint_file,
        )
        urls = self._transport.urls
        self._membership.adopt_members(description, list(urls) if self._has_fixed_urls else urls)
        if (replica_ids := list_replica_ids(self.urls)) != self.replica_ids:
            self._selector.set_replica_ids(replica_ids)
            self._download_rates = DownloadRates(replica_ids)
        self.mirrors.update_urls(description)
        return description

    async def get_genesis(self) -> Genesis:
        while self._genesis is None or not self._membership.members:
            await self.get_network()
        return self._genesis

    async def wait_for_file(self, path: str) -> None:
        """Return once a replica serves `path`. One that must rebuild it first sends nothing.

        Raise `NetworkUnavailableError` as soon as every replica has failed or refused.
        It is a `FileRefusedError` if each of them has answered `storage_unavailable`.
        """
        replica_ids, failures, refusal_count = self.replica_ids, [], 0
        tasks = [asyncio.create_task(self._poll_file(path, item)) for item in replica_ids]
        try:
            for task in asyncio.as_completed(tasks, timeout=_REBUILD_TIMEOUT_S):
                try:
                    return await task
                except (AttemptError, NetworkUnavailableError, RequestError) as error:
                    failures.append(str(error))
                    if isinstance(error, RequestError):
                        refusal_count += error.code is ErrorCode.STORAGE_UNAVAILABLE
        except TimeoutError:
            failures.append(f"the rebuild exceeds {_REBUILD_TIMEOUT_S:g} s")
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        details = "; ".join(dict.fromkeys(failures))
        error_type = FileRefusedError if refusal_count == len(tasks) else NetworkUnavailableError
        raise error_type(f"No replica serves {path} ({details})")

    async def _poll_file(self, path: str, replica_id: int) -> None:
        call = ApiCall(
            "GET", path, lambda _: None, headers={"Range": "bytes=0-0"}, is_immutable=True
        )
        has_read_error = False
        while True:
            await self._call_replica(REPLICA_STATUS_CALL, replica_id)  # A paused one is silent too.
            try:
                return await self._transport.send_attempt(call, replica_id, MAX_SILENCE_TIMEOUT_S)
            except AttemptError as error:
                if not isinstance(error.__cause__, TimeoutError):
                    raise
            except RequestError as error:
                if error.code is ErrorCode.STORAGE_UNAVAILABLE and not has_read_error:
                    has_read_error = True  # The replica may have just deleted its checkpoint.
                elif error.code not in (ErrorCode.RATE_LIMITED, ErrorCode.OVERLOADED):
                    raise
                await asyncio.sleep(_BUSY_RETRY_DELAY_S)

    async def _call_replica(self, call: ApiCall[T], replica_id: int) -> T:
        """Make one attempt, for routes that describe the replica and not the ledger."""
        if replica_id not in self.replica_ids:
            raise NetworkUnavailableError(f"Replica {replica_id} is not in {self.replica_ids}.")
        timeout_s = min(SILENCE_TIMEOUT_S, self._timeout_s)
        try:
            return await self._transport.send_attempt(call, replica_id, timeout_s)
        except AttemptError as error:
            url = self._transport.urls[replica_id]
            raise NetworkUnavailableError(f"Replica {replica_id} at {url}: {error}") from error

    async def _execute_call(self, call: ApiCall[T], timeout_s: float | None = None) -> T:
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        if call.needs_leader and not self.has_majority_contact:
            await self.require_majority_contact(timeout_s)
        return await CallExecution(self._transport, self._selector, call).run(timeout_s)

    def _check_replacement_count(self, replacement_count: int) -> None:
        self._membership.record_announcement(replacement_count)
        if self._membership.is_outdated:
            self._selector.failure_event.set()  # The replaced replica has failed, or will.

    async def _refresh_members(self) -> None:
        """A replica that fails may have been replaced by one with another URL and key."""
        while True:
            await self._selector.failure_event.wait()
            # Without hedging, only a replica's announcement justifies another request.
            if self.retry_policy.is_hedging_allowed or self._membership.is_outdated:
                with contextlib.suppress(
                    NetworkUnavailableError, RequestError, HistoryDivergedError
                ):
                    await self.get_network()
            self._selector.failure_event.clear()
            await asyncio.sleep(_MEMBER_REFRESH_INTERVAL_S)
