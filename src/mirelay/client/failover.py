"""Retries and hedges a call until one replica answers it.

Silence never cancels an attempt early, because a slow link and a paused replica look alike.
Instead, a read is repeated on another replica, and a write starts probes for a new leader. If the
followers still have the leader that this client cannot reach, one of them forwards the write.
`RetryPolicy` restricts this to the clients that need it. journal/client-failover.md has the
measurements.
"""

import asyncio
import contextlib
import functools
import random
import time
from collections import Counter
from dataclasses import replace
from typing import Any, Generic

from mirelay.client.calls import ApiCall, Response
from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.replica_selector import NEAR_MARGIN_S, ReplicaSelector
from mirelay.client.transport import AttemptError, Transport
from mirelay.protocol.api import MAX_WAIT_MS, UNREACHABLE_HEADER, ReplicaStatus
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.tls import get_peer_identity
from mirelay.protocol.types import T

HEDGE_DELAY_S = 0.5  # Below the shortest election, so that probes run when a leader appears.
SILENCE_TIMEOUT_S = MAX_WAIT_MS / 1000 + 2
MAX_SILENCE_TIMEOUT_S = 32.0
_MAX_SHED_COUNT = 3  # Reset sockets after which a waiting client asks who leads.
_FORWARDING_PROBE_COUNT = 5  # Probes that must confirm a silent leader, which takes 1.3 s.
_SLOW_READ_S = 0.3  # After a slower read, a called device searches the nearest replica again.

_STATUS_DECODER = LenientDecoder(ReplicaStatus)


def _decode_replica_status(response: Response) -> ReplicaStatus:
    """One server must not count as a majority by answering at several URLs."""
    status = _STATUS_DECODER.decode(response.body)
    certificate = response.peer_certificate
    if certificate and (index := get_peer_identity(certificate).index) != status.replica_id:
        raise InvalidResponseError(
            f"the certificate of replica {index} answers as replica {status.replica_id}"
        )
    return status


REPLICA_STATUS_CALL = ApiCall("GET", "/v1/replica", _decode_replica_status, is_local=True)


class CallExecution(Generic[T]):
    """The attempts of one call. At most one is in flight per replica."""

    def __init__(self, transport: Transport, selector: ReplicaSelector, call: ApiCall[T]) -> None:
        self._transport = transport
        self._policy = transport.policy
        self._selector = selector
        self._call = call
        self._attempts: dict[asyncio.Task[T], int] = {}
        self._probes: dict[asyncio.Task[ReplicaStatus], int] = {}
        self._responsive_ids: set[int] = set()  # Their last completed probe succeeded.
        self._failures: dict[int, str] = {}
        self._failure_count = 0
        self._max_received_bytes = 0  # Since the last failure.
        self._progress_bytes = 0  # The longest body of any attempt.
        self._connection_failure_counts: Counter[int] = Counter()
        self._miss_counts: Counter[int] = Counter()  # Refusals that named no leader, by replica.
        self._shedding_ids: set[int] = set()
        self._confirmation_count = 0
        self._is_redirected = False  # Whether the last response named another leader.
        if self._policy.priority_token is None:
            selector.nearest_id = None  # The device may move before its next call.
        self._preferred_id = self._find_preferred_id()
        # The first read of a called device goes to all replicas, to find the nearest one.
        self._is_broadcast = (
            self._policy.priority_token is not None
            and self._preferred_id is None
            and not (call.needs_leader or call.is_download or call.min_index)
        )
        self._silence_timeout_s = SILENCE_TIMEOUT_S
        self._start_time = self._next_attempt_time = self._progress_time = time.monotonic()

    async def run(self, timeout_s: float) -> T:
        """Return the first usable response. `timeout_s` counts from the last new byte."""
        try:
            if self._is_broadcast:
                self._start_broadcast()
            while True:
                if time.monotonic() >= self._next_attempt_time:
                    self._start_attempt()
                await self._wait_until(
                    min(self._next_attempt_time, self._progress_time + timeout_s)
                )
                for probe in [task for task in self._probes if task.done()]:
                    self._handle_probe(probe)
                for attempt in [task for task in self._attempts if task.done()]:
                    if self._handle_attempt(attempt):
                        return attempt.result()
                if time.monotonic() >= self._progress_time + timeout_s:
                    raise NetworkUnavailableError(self._describe_failures())
        finally:
            tasks = self._get_tasks()
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _find_preferred_id(self) -> int | None:
        call, selector = self._call, self._selector
        last_id = selector.last_download_id if call.is_download else None
        replica_ids = (call.preferred_replica_id, selector.nearest_id, last_id)
        return next((item for item in replica_ids if item is not None), None)

    def _get_tasks(self) -> list[asyncio.Task[Any]]:
        return [*self._attempts, *self._probes]

    async def _wait_until(self, end_time: float) -> None:
        delay_s = max(0.0, end_time - time.monotonic())
        if tasks := self._get_tasks():
            await asyncio.wait(tasks, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(delay_s)

    def _start_broadcast(self) -> None:
        async def send_attempt(replica_id: int) -> T:
            if replica_id == self._selector.leader_id:
                await asyncio.sleep(NEAR_MARGIN_S)  # A follower that is as near is less busy.
            on_progress = functools.partial(self._record_progress, replica_id)
            return await self._transport.send_attempt(
                self._call, replica_id, self._silence_timeout_s, on_progress
            )

        for replica_id in self._selector.replica_ids:
            self._attempts[asyncio.create_task(send_attempt(replica_id))] = replica_id
        self._next_attempt_time = time.monotonic() + HEDGE_DELAY_S

    def _start_attempt(self) -> None:
        call, selector = self._call, self._selector
        if self._attempts and not self._policy.is_hedging_allowed:
            # The attempt ends at its silence timeout. The client may be called before that.
            self._next_attempt_time = time.monotonic() + 2 * HEDGE_DELAY_S
            return
        preferred_id = selector.leader_id if call.needs_leader else self._preferred_id
        if preferred_id is None and not self._attempts and self._responsive_ids:
            # It may be the only reachable one, although it is suspected or has a probe in flight.
            preferred_id = self._responsive_ids.pop()
        busy_ids = set(self._attempts.values())
        if preferred_id is None or preferred_id in busy_ids:
            busy_ids.update(self._probes.values())
        replica_id = selector.select_replica(preferred_id, busy_ids, self._miss_counts)
        delay_s = self._policy.compute_probe_interval_s(time.monotonic() - self._start_time)
        if replica_id is None:
            pass  # Every replica has a request in flight.
        elif call.needs_leader and self._attempts and replica_id != preferred_id:
            probe = self._transport.send_attempt(REPLICA_STATUS_CALL, replica_id, SILENCE_TIMEOUT_S)
            self._probes[asyncio.create_task(probe)] = replica_id
        else:
            on_progress = functools.partial(self._record_progress, replica_id)
            if call.needs_leader and selector.unreachable_id is not None:
                headers = {**call.headers, UNREACHABLE_HEADER: str(selector.unreachable_id)}
                call = replace(call, headers=headers)
            attempt = self._transport.send_attempt(
                call, replica_id, self._silence_timeout_s, on_progress
            )
            self._attempts[asyncio.create_task(attempt)] = replica_id
            delay_s = call.hold_s + HEDGE_DELAY_S
            if call.min_index > self._transport.index and not call.needs_leader:
                delay_s += MAX_WAIT_MS / 1000
        self._next_attempt_time = time.monotonic() + delay_s

    def _record_progress(self, replica_id: int, received_bytes: int) -> None:
        now = time.monotonic()
        if received_bytes > self._progress_bytes:
            self._progress_bytes, self._progress_time = received_bytes, now
        if self._policy.priority_token is not None and not self._call.is_download:
            # A slow replica must not delay a turn, and a second copy of such a body costs little.
            if len(self._attempts) > 1:
                self._next_attempt_time = now + 2 * HEDGE_DELAY_S
            return
        self._next_attempt_time = now + 2 * HEDGE_DELAY_S
        if received_bytes > self._max_received_bytes:
            self._max_received_bytes = received_bytes
            # Two copies of one body would share a slow link, so only the furthest continues.
            for attempt, other_id in self._attempts.items():
                if other_id != replica_id:
                    attempt.cancel()

    def _handle_probe(self, probe: asyncio.Task[ReplicaStatus]) -> None:
        replica_id = self._probes.pop(probe)
        try:
            leader_id = probe.result().leader_id
        except (AttemptError, RequestError):
            self._responsive_ids.discard(replica_id)
            self._selector.record_failure(replica_id)
            return
        self._responsive_ids.add(replica_id)
        if leader_id is None:
            return
        if leader_id == replica_id:
            self._selector.record_success(replica_id)  # It ends any forwarding to this leader.
        if leader_id not in (*self._attempts.values(), self._selector.unreachable_id):
            self._selector.record_leader(leader_id)
            self._next_attempt_time = time.monotonic()
        # An upload is silent while it is sent. The heartbeats beside it detect the partition.
        elif leader_id != replica_id and not self._call.data:
            self._confirmation_count += 1
            # The follower that forwards can fall silent too, and another then takes over.
            # A turn cannot wait for more than one probe, if the leader's link is only slow.
            is_urgent = self._policy.priority_token is not None and self._confirmation_count == 1
            if is_urgent or self._confirmation_count % _FORWARDING_PROBE_COUNT == 0:
                self._selector.start_forwarding(leader_id, replica_id)
                self._next_attempt_time = time.monotonic()

    def _handle_attempt(self, attempt: asyncio.Task[T]) -> bool:
        """Return whether `attempt` succeeded, and raise its refusal if that is final."""
        slower_ids = list(self._attempts.values())[: list(self._attempts).index(attempt)]
        replica_id = self._attempts.pop(attempt)
        if attempt.cancelled():
            return False
        try:
            attempt.result()
        except AttemptError as error:
            self._selector.record_failure(replica_id)
            self._connection_failure_counts[replica_id] += 1
            self._is_redirected = False
            if isinstance(error.__cause__, TimeoutError):
                self._silence_timeout_s = min(2 * self._silence_timeout_s, MAX_SILENCE_TIMEOUT_S)
            was_leader = self._selector.leader_id == replica_id
            self._schedule_retry(replica_id, error)
            # Asking a follower would cost another handshake. A proxy can reset sockets too.
            is_trusted = self._connection_failure_counts[replica_id] % _MAX_SHED_COUNT != 0
            if was_leader and error.is_shed and is_trusted and not self._policy.is_hedging_allowed:
                self._selector.record_leader(replica_id)
            return False
        except RequestError as error:
            if error.code is ErrorCode.STALE_SEQUENCE and len(self._attempts) > len(slower_ids):
                return False  # A later attempt of this poll has overtaken it, and gets the reply.
            if not error.code.is_retryable and error.code not in self._call.extra_retry_codes:
                raise
            if error.code is ErrorCode.OVERLOADED:
                self._policy.record_overload()
            elif self._is_replica_outdated(error.code) and not self._call.needs_leader:
                self._selector.record_failure(replica_id)
            self._schedule_retry(replica_id, error)
            if error.code is ErrorCode.OVERLOADED and self._call.needs_leader:
                self._selector.record_leader(replica_id)  # Asking the others would only add load.
            self._follow_hint(replica_id, error.body.leader_id)
            return False
        if self._is_broadcast:
            self._selector.nearest_id = replica_id
            return True
        for slower_id in slower_ids:
            self._selector.record_failure(slower_id)
        self._selector.record_success(replica_id, is_read=not self._call.needs_leader)
        if self._call.needs_leader:
            self._selector.record_leader(replica_id)
            if self._policy.is_turn_traffic and self._selector.take_leader_query():
                self._transport.connections.start_task(self._query_leader(replica_id))
        elif self._call.is_download:
            self._selector.last_download_id = replica_id
        elif not (self._failures or slower_ids):
            latency_s = time.monotonic() - self._start_time
            self._selector.record_latency(replica_id, latency_s)
            if latency_s > _SLOW_READ_S and not self._call.min_index:
                self._selector.nearest_id = None  # Its link may have become slow.
        return True

    async def _query_leader(self, replica_id: int) -> None:
        """A new leader answers like a forwarding follower, and forwarding prevents a channel."""
        with contextlib.suppress(AttemptError, RequestError):
            call, selector = REPLICA_STATUS_CALL, self._selector
            status = await self._transport.send_attempt(call, replica_id, SILENCE_TIMEOUT_S)
            if status.leader_id == replica_id == selector.leader_id:
                selector.restore_route(replica_id)

    def _is_replica_outdated(self, code: ErrorCode) -> bool:
        """A current replica also answers `replica_behind`, when a long poll times out."""
        is_long_poll = self._call.min_index > self._transport.index
        is_behind = code is ErrorCode.REPLICA_BEHIND and not is_long_poll
        return is_behind or code is ErrorCode.REPLICA_RECOVERING

    def _follow_hint(self, replica_id: int, leader_id: int | None) -> None:
        selector = self._selector
        was_redirected, self._is_redirected = self._is_redirected, leader_id is not None
        if leader_id is None:
            self._miss_counts[replica_id] += 1
            return
        if leader_id == selector.unreachable_id:
            selector.stop_forwarding()  # This follower cannot reach it either.
        # The leader closes idle connections, and sheds handshakes under overload.
        elif self._connection_failure_counts[leader_id] > (
            1 if self._policy.is_hedging_allowed else _MAX_SHED_COUNT
        ):
            selector.start_forwarding(leader_id, replica_id)
            return
        selector.record_leader(leader_id)
        if not (self._policy.is_hedging_allowed or was_redirected):
            # A redirect is no sign of overload, and the backoff has preceded it.
            self._failure_count -= 1
            self._next_attempt_time = time.monotonic()

    def _schedule_retry(self, replica_id: int, error: Exception) -> None:
        self._failures[replica_id] = str(error)
        self._failure_count += 1
        self._max_received_bytes = 0
        self._preferred_id = None
        if self._call.needs_leader and self._selector.leader_id == replica_id:
            self._selector.leader_id = None
        if self._failure_count % len(self._selector.replica_ids) == 0:
            # A suspected replica may be the only one that can answer this call.
            self._preferred_id = random.choice(self._selector.replica_ids)
        now = time.monotonic()
        is_shed = isinstance(error, AttemptError) and error.is_shed
        if is_shed:
            self._shedding_ids.add(replica_id)
        # A proxy in front of a dead replica resets sockets too, but a crowd affects several.
        is_load_shed = is_shed and len(self._shedding_ids) > 1
        backoff_s = self._policy.compute_backoff_s(
            self._failure_count,
            now - self._start_time,
            is_load_shed=is_load_shed,
            is_download=self._call.is_download,
        )
        self._next_attempt_time = now + backoff_s

    def _describe_failures(self) -> str:
        causes = dict.fromkeys(self._attempts.values(), "no response") | self._failures
        details = "; ".join(
            f"{self._transport.urls[replica_id]}: {causes[replica_id]}"
            for replica_id in sorted(causes)
        )
        return (
            f"No replica completed {self._call.method} {self._call.path} in "
            f"{time.monotonic() - self._start_time:.1f} s ({details})"
        )
