"""Repeats a late poll on every route to the leader. Later writes take the route that wins."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import replace
from typing import Any

from mirelay.client.calls import ApiCall
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.failover import HEDGE_DELAY_S, SILENCE_TIMEOUT_S
from mirelay.client.replica_selector import ReplicaSelector
from mirelay.client.transport import AttemptError, Transport
from mirelay.protocol.api import UNREACHABLE_HEADER, PresenceReply
from mirelay.protocol.errors import ErrorCode, RequestError

_OTHER_ROUTE_DELAY_S = 0.1  # The current route is kept unless another is clearly faster.
_COPY_ATTEMPT_COUNT = 2

_Poll = ApiCall[PresenceReply]


class PollRouter:
    """The routes of one poll. The leader refuses a copy that a later one has overtaken."""

    def __init__(
        self,
        transport: Transport,
        selector: ReplicaSelector,
        execute_call: Callable[[_Poll, float | None], Coroutine[Any, Any, PresenceReply]],
        immediate_call: _Poll,
    ) -> None:
        """`immediate_call` is the form of the poll that the leader does not hold."""
        self._transport = transport
        self._selector = selector
        self._execute_call = execute_call
        self._immediate_call = immediate_call
        self._has_copies = False

    async def send_poll(
        self, call: _Poll, timeout_s: float | None, reconnect_delay_s: float, max_hold_s: float
    ) -> PresenceReply:
        """A poll is late after `reconnect_delay_s`, and may be late after `max_hold_s`."""
        if (leader_id := self._selector.take_route_check()) is not None and call.create_request:
            request = call.create_request()  # It is older than `call`, and cannot overtake that.
            copy = replace(self._immediate_call, create_request=lambda: request)
            self._transport.connections.start_task(self._check_direct_route(copy, leader_id))
        executions = [self._execute_poll(call, timeout_s), self._reconnect(reconnect_delay_s)]
        if max_hold_s < reconnect_delay_s:
            executions.append(self._end_hold(max_hold_s))
        return await run_until_first_exit(*executions)

    async def _check_direct_route(self, call: _Poll, leader_id: int) -> None:
        """A near follower also wins a race by its handshake alone, as after a stall of this device.

        So the first copy opens a connection, and the second is timed.
        """
        for timeout_s in (SILENCE_TIMEOUT_S, HEDGE_DELAY_S):
            try:
                async with asyncio.timeout(timeout_s):
                    await self._transport.send_attempt(call, leader_id, SILENCE_TIMEOUT_S)
            except (AttemptError, TimeoutError):
                return
            except RequestError as error:
                if error.code is not ErrorCode.STALE_SEQUENCE:
                    return
        if self._selector.unreachable_id == leader_id:
            self._selector.restore_route(leader_id)

    async def _end_hold(self, delay_s: float) -> PresenceReply:
        await asyncio.sleep(delay_s)
        return await self._race_routes()

    async def _reconnect(self, delay_s: float) -> PresenceReply:
        """If only a repetition succeeds, the other silent connections are presumed dead too."""
        await asyncio.sleep(delay_s)
        start_time = time.monotonic()
        await self._transport.connections.discard_connections()
        reply = await self._race_routes()
        self._transport.expire_silent_attempts(start_time)
        return reply

    async def _race_routes(self) -> PresenceReply:
        self._has_copies, selector = True, self._selector
        executions = [self._execute_poll(self._immediate_call, math.inf)]
        if (route_id := selector.leader_id) is not None:
            leader_id = route_id if selector.unreachable_id is None else selector.unreachable_id
            other_ids = set(selector.replica_ids) - {route_id}
            executions += [self._send_copy(item, route_id, leader_id) for item in other_ids]
        return await run_until_first_exit(*executions)

    async def _execute_poll(self, call: _Poll, timeout_s: float | None) -> PresenceReply:
        try:
            return await self._execute_call(call, timeout_s)
        except RequestError as error:
            if error.code is ErrorCode.STALE_SEQUENCE and self._has_copies:
                await asyncio.sleep(HEDGE_DELAY_S)  # For the reply to the copy that overtook it.
            raise

    async def _send_copy(self, replica_id: int, route_id: int, leader_id: int) -> PresenceReply:
        """After a failure this never returns. The current route reports a final refusal."""
        await asyncio.sleep(_OTHER_ROUTE_DELAY_S)
        call = replace(self._immediate_call, headers={UNREACHABLE_HEADER: str(leader_id)})
        for _ in range(_COPY_ATTEMPT_COUNT):
            try:
                reply = await self._transport.send_attempt(call, replica_id, SILENCE_TIMEOUT_S)
            except AttemptError:
                break
            except RequestError as error:
                if error.code is not ErrorCode.STALE_SEQUENCE:
                    break
            else:
                self._selector.replace_route(route_id, replica_id, leader_id)
                return reply
        return await asyncio.Future[PresenceReply]()
