"""Runs the public routes, in the main process, for the requests that workers relay.

Workers have no ledger. Every answer, checkpoint and quota is decided here, so they cannot disagree.
"""

import asyncio
import logging
import time
from functools import partial
from types import SimpleNamespace
from typing import Any

from aiohttp import hdrs, web

from mirelay.protocol.api import REQUESTS_PATH
from mirelay.protocol.check_cache import add_passed_checks
from mirelay.replica.serving.channel import (
    Channel,
    ChannelClosedError,
    ChannelMessage,
    RelayedRequest,
    RequestShed,
)
from mirelay.replica.serving.http import CONNECTION, create_request, decode_text
from mirelay.replica.serving.listeners import RequestHandler
from mirelay.replica.serving.relayed_connection import RelayedConnection
from mirelay.replica.serving.traffic import TrafficQueues

# A relayed request has no socket in this process. `web.Request` reads only these attributes.
_NO_PROTOCOL: Any = SimpleNamespace(ssl_context=None, peername=None, sockname=None, transport=None)
_WRITE_PATH = REQUESTS_PATH.encode()

_logger = logging.getLogger(__name__)


class Dispatcher:
    def __init__(self, handler: RequestHandler, queues: TrafficQueues) -> None:
        self._loop = asyncio.get_running_loop()
        self._handler = handler
        self._queues = queues
        self._tasks: set[asyncio.Task[None]] = set()

    def start_exchange(self, channel: Channel, exchange_id: int, message: ChannelMessage) -> None:
        if not isinstance(message, RelayedRequest):
            raise TypeError(f"A {type(message).__name__} cannot start an exchange.")
        connection = RelayedConnection(channel, exchange_id, message, self._queues)
        arguments = (channel, exchange_id, connection, message, time.monotonic())
        connection.queue.enqueue(message.quota_key, partial(self._start_request, *arguments))

    async def cancel_requests(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_request(
        self,
        channel: Channel,
        exchange_id: int,
        connection: RelayedConnection,
        message: RelayedRequest,
        arrival_time: float,
    ) -> bool:
        """Return False for a shed request, which is too cheap to count toward a batch."""
        is_overdue = self._queues.is_overdue(connection.queue, arrival_time)
        connection.is_overloaded |= is_overdue
        if is_overdue and (message.method == hdrs.METH_GET or message.path == _WRITE_PATH):
            channel.send_message(exchange_id, RequestShed())
            return False
        task = self._loop.create_task(self._answer_request(connection, message))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        return True

    async def _answer_request(self, connection: RelayedConnection, message: RelayedRequest) -> None:
        add_passed_checks(message.passed_checks)
        path, query = decode_text(message.path), decode_text(message.query)
        request = create_request(message.method, path, query, message.headers, _NO_PROTOCOL)
        request[CONNECTION] = connection
        try:
            response = await self._handler(request)
        except ChannelClosedError:
            return
        except Exception:
            _logger.exception("Cannot answer %s %r", request.method, request.path)
            response = web.Response(status=web.HTTPInternalServerError.status_code)
        if not connection.is_answered:
            await connection.send_response(request, response)
