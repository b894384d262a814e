"""Streams an upload, or sends its chunks through a follower if the leader's link is slow."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import replace
from typing import Any

from mirelay.client.calls import ApiCall
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.failover import SILENCE_TIMEOUT_S
from mirelay.client.link import RateMeter
from mirelay.client.replica_selector import FORWARDING_S, ReplicaSelector
from mirelay.client.transport import AttemptError, Transport
from mirelay.client.upload_stream import DURATION_FACTOR, MARGIN_S, QUEUEING_DELAY_S, UploadStream
from mirelay.protocol.api import MAX_NEW_SEGMENT_COUNT, UNREACHABLE_HEADER, UploadStatus
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import T

_UNMEASURED_DURATION_S = 1.0
_ROUTE_CHECK_INTERVAL_S = 0.1


class UploadRouter:
    """Two copies of a chunk share the uplink, so each copy has a timeout, and they back off."""

    def __init__(self, transport: Transport, selector: ReplicaSelector, uplink: RateMeter) -> None:
        self._transport = transport
        self._selector = selector
        self._uplink = uplink
        self._follower_id = 0  # It was faster than the leader. Valid until the time below.
        self._forwarding_end_time = 0.0
        self._streamed_uploads = deque[SignedMessage](maxlen=MAX_NEW_SEGMENT_COUNT)
        self._stream_task: asyncio.Task[int] | None = None

    @property
    def queueing_delay_s(self) -> float:
        """How long a request may wait behind the unconfirmed chunks of a stream."""
        is_streaming = self._stream_task is not None and not self._stream_task.done()
        return 2 * QUEUEING_DELAY_S if is_streaming else 0.0

    async def stream_segment(
        self,
        declaration: SignedMessage,
        segment: bytes,
        create_call: Callable[[int, bytes], ApiCall[UploadStatus]],
        on_progress: Callable[[int], None],
        *,
        awaits_storage: bool,
    ) -> int:
        """Return the offset at which `send_chunk` must continue. A segment is streamed once."""
        leader_id, is_repeated = self._selector.leader_id, declaration in self._streamed_uploads
        is_forwarded = (
            self._selector.unreachable_id is not None
            or time.monotonic() < self._forwarding_end_time
        )
        if leader_id is None or is_forwarded or is_repeated:
            return 0
        if (channel := self._transport.find_channel(leader_id)) is None:
            return 0
        stream = UploadStream(
            self._transport, leader_id, channel.round_trip_s or MARGIN_S, self._uplink, create_call
        )
        self._streamed_uploads.append(declaration)
        task = self._transport.connections.start_task(stream.send_segment(segment, on_progress))
        self._stream_task = task
        task.add_done_callback(lambda _: stream.is_sent.set())
        try:
            await stream.is_sent.wait()
            return await task if awaits_storage or task.done() else len(segment)
        except asyncio.CancelledError:
            task.cancel()
            raise

    async def send_chunk(
        self, call: ApiCall[T], execute_call: Callable[[ApiCall[T]], Coroutine[Any, Any, T]]
    ) -> T:
        rate = self._uplink.bytes_per_s
        duration_s = len(call.data) / rate if rate else _UNMEASURED_DURATION_S
        timeout_s = DURATION_FACTOR * duration_s + MARGIN_S
        if time.monotonic() < self._forwarding_end_time:
            if (result := await self._send_copy(call, self._follower_id, timeout_s)) is not None:
                return result
            self._forwarding_end_time = 0.0
        return await run_until_first_exit(execute_call(call), self._hedge_chunk(call, timeout_s))

    async def _hedge_chunk(self, call: ApiCall[T], delay_s: float) -> T:
        selector = self._selector
        timeout_s = delay_s + MARGIN_S  # The copy also needs a handshake.
        while True:
            await self._wait_for_delay_or_new_route(delay_s)
            if (leader_id := selector.leader_id) is None:
                continue
            follower_id = selector.select_replica(None, {leader_id}, {})
            await self._transport.connections.discard_connections()
            replica_id = leader_id if follower_id is None else follower_id
            if (result := await self._send_copy(call, replica_id, timeout_s)) is not None:
                if follower_id is not None:
                    self._follower_id = follower_id
                    self._forwarding_end_time = time.monotonic() + FORWARDING_S
                return result
            delay_s *= 2

    async def _wait_for_delay_or_new_route(self, delay_s: float) -> None:
        """`delay_s` is too long if the uplink was measured at a leader that was already slow."""
        selector, end_time = self._selector, time.monotonic() + delay_s
        unreachable_id = selector.unreachable_id
        while (remaining_s := end_time - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_s, _ROUTE_CHECK_INTERVAL_S))
            if selector.unreachable_id not in (None, unreachable_id):
                return

    async def _send_copy(self, call: ApiCall[T], replica_id: int, timeout_s: float) -> T | None:
        """Return None after any failure. The direct call reports a final refusal."""
        unreachable_id = self._selector.unreachable_id
        leader_id = self._selector.leader_id if unreachable_id is None else unreachable_id
        if leader_id is None:
            return None
        call = replace(call, headers={**call.headers, UNREACHABLE_HEADER: str(leader_id)})
        try:
            async with asyncio.timeout(timeout_s):
                return await self._transport.send_attempt(call, replica_id, SILENCE_TIMEOUT_S)
        except (AttemptError, RequestError, TimeoutError):
            return None
