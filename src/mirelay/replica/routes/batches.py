"""Followers pass the polls, registrations and tickets of a crowd to the leader in batches.

A request on a new connection costs a replica about 2 ms, nearly all of it for TLS, HTTP and
signatures. With a redirect, the leader would pay that for every client, while the followers paid
it too (journal/overload.md).
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterable

import aiohttp
import msgspec
from aiohttp import hdrs, web

from mirelay.protocol import api
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, HASH_HEADER, LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.protocol.types import Message
from mirelay.replica.core import ReplicaCore
from mirelay.replica.serving.http import CONNECTION, create_json_response

POLL_BATCH_PATH = "/internal/v1/poll-batches"
REQUEST_BATCH_PATH = "/internal/v1/request-batches"
MAX_ITEM_BYTES = 4096
_MAX_BATCH_LENGTH = 128
MAX_BATCH_BYTES = MAX_ITEM_BYTES * _MAX_BATCH_LENGTH
_TIMEOUT_S = api.MAX_WAIT_MS / 1000  # Below the client's silence timeout.
_MIN_INTERVAL_S = 0.05  # A batch of one item costs the leader as much as a direct request.

_QueuedItem = tuple[Message, asyncio.Future[web.Response | None]]
_RESULTS_DECODER = msgspec.json.Decoder(list[tuple[int, msgspec.Raw]])  # Status and body.


def is_batchable(core: ReplicaCore, request: web.Request) -> bool:
    """A device with a call or a turn needs the leader's own connection."""
    connection, node = request.get(CONNECTION), core.node
    return (
        core.is_serving
        and not node.is_leader
        and node.leader_id is not None
        and connection is not None
        and connection.claimed_class is not TrafficClass.TURN
    )


def create_batch_response(results: Iterable[Message | RequestError]) -> web.Response:
    return create_json_response(
        [
            (item.code.http_status, item.body) if isinstance(item, RequestError) else (200, item)
            for item in results
        ]
    )


class Batcher:
    """At most `max_batch_count` batches are in flight, so they grow with load and latency."""

    def __init__(
        self, core: ReplicaCore, session: aiohttp.ClientSession, path: str, max_batch_count: int
    ) -> None:
        self._core = core
        self._session = session
        self._path = path
        self._max_batch_count = max_batch_count
        self._queue: deque[_QueuedItem] = deque()
        self._senders: list[asyncio.Task[None]] = []
        self._next_batch_time = 0.0

    async def forward_item(self, item: Message) -> web.Response | None:
        """Return the leader's response, or None if there is none in time."""
        future: asyncio.Future[web.Response | None] = asyncio.Future()
        self._queue.append((item, future))
        self._senders = [task for task in self._senders if not task.done()]
        if len(self._senders) < self._max_batch_count:
            self._senders.append(asyncio.create_task(self._send_queue()))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                return await future
        return None

    async def _send_queue(self) -> None:
        while self._queue:
            delay_s = self._next_batch_time - time.monotonic()
            if delay_s > 0 and len(self._queue) < _MAX_BATCH_LENGTH:
                await asyncio.sleep(delay_s)
                continue
            self._next_batch_time = time.monotonic() + _MIN_INTERVAL_S
            batch: list[_QueuedItem] = []
            while self._queue and len(batch) < _MAX_BATCH_LENGTH:
                if not (queued := self._queue.popleft())[1].done():
                    batch.append(queued)
            responses = iter(await self._send_batch([item for item, _ in batch]))
            for _, future in batch:
                response = next(responses, None)
                if not future.done():
                    future.set_result(response)

    async def _send_batch(self, items: list[Message]) -> list[web.Response]:
        """Return one response for each item, or none at all."""
        core = self._core
        if not items or core.node.leader_id is None or not core.is_serving:
            return []
        url = core.peers.get_peer(core.node.leader_id).internal_url + self._path
        # This replica's history contains the checkpoints of each item's client.
        checkpoint = LedgerPosition(core.applied_index, core.get_entry_hash(core.applied_index))
        headers = {CHECKPOINT_HEADER: str(checkpoint)}
        with contextlib.suppress(aiohttp.ClientError, OSError, KeyError, msgspec.DecodeError):
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._session.post(
                    url, data=msgspec.json.encode(items), headers=headers, raise_for_status=True
                ) as reply,
            ):
                headers = {name: reply.headers[name] for name in (api.INDEX_HEADER, HASH_HEADER)}
                headers[hdrs.CONTENT_TYPE] = reply.content_type
                return [
                    web.Response(body=bytes(body), status=status, headers=headers)
                    for status, body in _RESULTS_DECODER.decode(await reply.read())
                ]
        return []
