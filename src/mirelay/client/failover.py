"""Chooses replicas, and retries and hedges a call until one replica answers it.

Silence never cancels an attempt early, because a slow link and a paused replica look alike.
Instead, a read is repeated on another replica, and a write starts probes for a new leader. If the
followers still have the leader that this client cannot reach, one of them forwards the write.
journal/client-failover.md has the measurements.
"""

import asyncio
import functools
import random
import time
from collections import Counter
from collections.abc import Collection
from dataclasses import replace
from typing import Any, Generic

from mirelay.client.calls import Call, create_json_decoder
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.transport import AttemptError, Transport
from mirelay.protocol.api import MAX_WAIT_MS, UNREACHABLE_HEADER, ReplicaStatus
from mirelay.protocol.errors import RequestError
from mirelay.protocol.types import T

HEDGE_DELAY_S = 0.5  # Below the shortest election, so that probes run when a leader appears.
PROBE_INTERVAL_S = 0.2
SILENCE_TIMEOUT_S = MAX_WAIT_MS / 1000 + 2
MAX_SILENCE_TIMEOUT_S = 32.0
SUSPICION_S = 5.0  # How long reads avoid a replica that failed.
FORWARDING_S = 30.0  # How long writes go through a follower before the leader is tried again.
_FORWARDING_PROBE_COUNT = 5  # Probes that must confirm a silent leader, which takes 1.3 s.

REPLICA_STATUS_CALL = Call("GET", "/v1/replica", create_json_decoder(ReplicaStatus), is_local=True)


def compute_backoff_s(failure_count: int, elapsed_s: float) -> float:
    """Return a jittered exponential delay. Its cap is low in an election and grows in an outage."""
    cap_s = min(max(elapsed_s / 10, 0.2), 1.0)
    return min(0.01 * 2.0 ** min(failure_count, 10), cap_s) * random.uniform(0.5, 1.0)


class ReplicaSelector:
    """What all calls of one client know about the leader and about failed replicas."""

    def __init__(self, replica_count: int) -> None:
        self.replica_count = replica_count
        self.leader_id: int | None = None
        self.failure_event = asyncio.Event()
        self._next_replica_id = random.randrange(replica_count)
        self._suspicion_end_times = [0.0] * replica_count
        self._unreachable_id: int | None = None
        self._forwarding_end_time = 0.0

    @property
    def unreachable_id(self) -> int | None:
        """While this is set, `leader_id` is the follower that forwards to that replica."""
        return self._unreachable_id if time.monotonic() < self._forwarding_end_time else None

    def start_forwarding(self, unreachable_id: int, follower_id: int) -> None:
        self._unreachable_id, self.leader_id = unreachable_id, follower_id
        self._forwarding_end_time = time.monotonic() + FORWARDING_S
        self.record_failure(unreachable_id)

    def stop_forwarding(self) -> None:
        self._unreachable_id = None

    def select_replica(self, preferred_id: int | None, busy_ids: Collection[int]) -> int | None:
        """Return `preferred_id`, or else the next replica in rotation, avoiding suspected ones."""
        if preferred_id is not None and preferred_id not in busy_ids:
            return preferred_id
        rotation = [
            (self._next_replica_id + offset) % self.replica_count
            for offset in range(self.replica_count)
        ]
        candidates = [replica_id for replica_id in rotation if replica_id not in busy_ids]
        if not candidates:
            return None
        now = time.monotonic()
        selected = min(candidates, key=lambda index: self._suspicion_end_times[index] > now)
        self._next_replica_id = selected + 1
        return selected

    def record_leader(self, leader_id: int | None) -> None:
        if leader_id is not None and 0 <= leader_id < self.replica_count:
            self.leader_id = leader_id

    def record_success(self, replica_id: int) -> None:
        self._suspicion_end_times[replica_id] = 0.0
        if replica_id == self._unreachable_id:
            self.stop_forwarding()

    def record_failure(self, replica_id: int) -> None:
        self._suspicion_end_times[replica_id] = time.monotonic() + SUSPICION_S
        self.failure_event.set()


class CallExecution(Generic[T]):
    """The attempts of one call. At most one is in flight per replica."""

    def __init__(self, transport: Transport, selector: ReplicaSelector, call: Call[T]) -> None:
        self._transport = transport
        self._selector = selector
        self._call = call
        self._attempts: dict[asyncio.Task[T], int] = {}
        self._probes: dict[asyncio.Task[ReplicaStatus], int] = {}
        self._failures: dict[int, str] = {}
        self._failure_count = 0
        self._max_received_bytes = 0
        self._connection_failure_counts: Counter[int] = Counter()
        self._confirmation_count = 0
        self._preferred_id = call.preferred_replica_id
        self._silence_timeout_s = SILENCE_TIMEOUT_S
        self._start_time = self._next_attempt_time = self._progress_time = time.monotonic()

    async def run(self, timeout_s: float) -> T:
        """Return the first usable response. `timeout_s` counts from the last received data."""
        try:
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

    def _get_tasks(self) -> list[asyncio.Task[Any]]:
        return [*self._attempts, *self._probes]

    async def _wait_until(self, end_time: float) -> None:
        delay_s = max(0.0, end_time - time.monotonic())
        if tasks := self._get_tasks():
            await asyncio.wait(tasks, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(delay_s)

    def _start_attempt(self) -> None:
        call, selector = self._call, self._selector
        preferred_id = selector.leader_id if call.needs_leader else self._preferred_id
        busy_ids = set(self._attempts.values())
        if preferred_id is None or preferred_id in busy_ids:
            busy_ids.update(self._probes.values())
        replica_id = selector.select_replica(preferred_id, busy_ids)
        delay_s = PROBE_INTERVAL_S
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
            delay_s = HEDGE_DELAY_S
            if call.min_index > self._transport.index and not call.needs_leader:
                delay_s += MAX_WAIT_MS / 1000
        self._next_attempt_time = time.monotonic() + delay_s

    def _record_progress(self, replica_id: int, received_bytes: int) -> None:
        self._progress_time = time.monotonic()
        self._next_attempt_time = self._progress_time + 2 * HEDGE_DELAY_S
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
            self._selector.record_failure(replica_id)
            return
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
            if self._confirmation_count % _FORWARDING_PROBE_COUNT == 0:
                self._selector.start_forwarding(leader_id, replica_id)
                self._next_attempt_time = time.monotonic()

    def _handle_attempt(self, attempt: asyncio.Task[T]) -> bool:
        """Return whether `attempt` succeeded, and raise its refusal if that is final."""
        outrun_ids = list(self._attempts.values())[: list(self._attempts).index(attempt)]
        replica_id = self._attempts.pop(attempt)
        if attempt.cancelled():
            return False
        try:
            attempt.result()
        except AttemptError as error:
            self._selector.record_failure(replica_id)
            self._connection_failure_counts[replica_id] += 1
            if isinstance(error.__cause__, TimeoutError):
                self._silence_timeout_s = min(2 * self._silence_timeout_s, MAX_SILENCE_TIMEOUT_S)
            self._schedule_retry(replica_id, error)
            return False
        except RequestError as error:
            if not error.code.is_retryable and error.code not in self._call.extra_retry_codes:
                raise
            self._schedule_retry(replica_id, error)
            self._follow_hint(replica_id, error.body.leader_id)
            return False
        for outrun_id in outrun_ids:
            self._selector.record_failure(outrun_id)
        self._selector.record_success(replica_id)
        if self._call.needs_leader:
            self._selector.record_leader(replica_id)
        return True

    def _follow_hint(self, replica_id: int, leader_id: int | None) -> None:
        selector = self._selector
        if leader_id is None:
            return
        if leader_id == selector.unreachable_id:
            selector.stop_forwarding()  # This follower cannot reach it either.
        # One failure may only mean that the leader closed an idle connection.
        elif self._connection_failure_counts[leader_id] > 1:
            selector.start_forwarding(leader_id, replica_id)
            return
        selector.record_leader(leader_id)

    def _schedule_retry(self, replica_id: int, error: Exception) -> None:
        self._failures[replica_id] = str(error)
        self._failure_count += 1
        self._max_received_bytes = 0
        self._preferred_id = None
        if self._call.needs_leader and self._selector.leader_id == replica_id:
            self._selector.leader_id = None
        if self._failure_count % self._selector.replica_count == 0:
            # A suspected replica may be the only one that can answer this call.
            self._preferred_id = random.randrange(self._selector.replica_count)
        now = time.monotonic()
        backoff_s = compute_backoff_s(self._failure_count, now - self._start_time)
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
