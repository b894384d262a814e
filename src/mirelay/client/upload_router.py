"""Sends a chunk through a follower if the connection to the leader is slow or dead."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from dataclasses import replace
from typing import Any

from mirelay.client.calls import ApiCall
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.failover import SILENCE_TIMEOUT_S
from mirelay.client.link import RateMeter
from mirelay.client.replica_selector import FORWARDING_S, ReplicaSelector
from mirelay.client.transport import AttemptError, Transport
from mirelay.protocol.api import UNREACHABLE_HEADER
from mirelay.protocol.errors import RequestError
from mirelay.protocol.types import T

# A chunk is late after this multiple of its duration at the measured rate, plus the margin.
_DURATION_FACTOR = 1.5
_MARGIN_S = 0.5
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

    async def send_chunk(
        self, call: ApiCall[T], execute_call: Callable[[ApiCall[T]], Coroutine[Any, Any, T]]
    ) -> T:
        rate = self._uplink.bytes_per_s
        duration_s = len(call.data) / rate if rate else _UNMEASURED_DURATION_S
        timeout_s = _DURATION_FACTOR * duration_s + _MARGIN_S
        if time.monotonic() < self._forwarding_end_time:
            if (result := await self._send_copy(call, self._follower_id, timeout_s)) is not None:
                return result
            self._forwarding_end_time = 0.0
        return await run_until_first_exit(execute_call(call), self._hedge_chunk(call, timeout_s))

    async def _hedge_chunk(self, call: ApiCall[T], delay_s: float) -> T:
        selector = self._selector
        timeout_s = delay_s + _MARGIN_S  # The copy also needs a handshake.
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
