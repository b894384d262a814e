"""The connections of the public port: their number, timeouts and share of the event loop."""

import asyncio
import ipaddress
import itertools
import math
import ssl
import time
from asyncio.sslproto import SSLProtocol
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import cast

from mirelay.protocol.network import MAX_PIPELINE_DEPTH
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving.fair_queue import FairQueue
from mirelay.replica.serving.quotas import TURN_KEY_SUFFIX
from mirelay.replica.serving.traffic import TrafficQueues, find_claimed_class

FIRST_REQUEST_TIMEOUT_S = 10.0  # For the TLS handshake and the headers of the first request.
# For reading a response and sending the next headers. Clients reuse a connection for 15 s.
IDLE_TIMEOUT_S = 30.0
_SHED_INTERVAL = 8  # One of this many late reads is shed.
MAX_PRIORITY_CONNECTIONS_PER_ACCOUNT = 4
PRIORITY_TIMEOUT_S = 60.0  # From the last request that proved a call or a turn.
_MAX_PRIORITY_ACCOUNTS = 10 * MAX_PIPELINE_DEPTH + 1  # Every turn and every unskipped call.
_PRIORITY_READ_BYTES = 256 * 1024
_SWEEP_INTERVAL_S = 1.0
_SWEEP_BATCH_LENGTH = 16


def get_source(host: str) -> str:
    """Return the key of per-address limits. One IPv6 subscriber has a whole /64 network."""
    if ":" in host:
        return str(ipaddress.ip_network((host.partition("%")[0], 64), strict=False))
    return host


class Connection(SSLProtocol):
    """asyncio's TLS layer, extended because its `ssl=` option hides unfinished handshakes."""

    # The read buffer. The default of 256 KiB is resident for every idle connection.
    max_size = 16 * 1024

    def __init__(
        self, table: "ConnectionTable", protocol: asyncio.Protocol, context: ssl.SSLContext
    ) -> None:
        super().__init__(asyncio.get_running_loop(), protocol, context, None, server_side=True)  # type: ignore[arg-type]
        self._table = table
        self.source = ""
        self.account_id = ""  # The last account that gave this connection priority.
        self.deadline = time.monotonic() + FIRST_REQUEST_TIMEOUT_S
        self.claimed_class = TrafficClass.DEFAULT
        self._has_request = False
        self._is_socket_closed = False
        self._priority_end_time = 0.0
        self._queued_data = b""
        self._next_request_time = 0.0
        self._data_time = 0.0  # When the last data was read from the socket.

    @property
    def has_priority(self) -> bool:
        return time.monotonic() < self._priority_end_time and self._table.has_priority(self)

    @property
    def quota_key(self) -> str:
        """With priority, a flood from the same address does not use up this connection's quotas."""
        if self.has_priority:
            return f"Account {self.account_id}"
        suffix = TURN_KEY_SUFFIX if self.claimed_class is TrafficClass.TURN else ""
        return f"Address {self.source}{suffix}"

    @property
    def is_overloaded(self) -> bool:
        """Whether the current request has waited too long behind other requests."""
        start_time = max(self._data_time, self._next_request_time)
        return self._table.queues.is_overdue(self._select_queue(), start_time)

    def resume_writing(self) -> None:
        """If a write fails within this call, asyncio closes the socket twice and logs an error."""
        self._ssl_writing_paused = False
        self._loop.call_soon(self._write_buffered_data)

    def _write_buffered_data(self) -> None:
        if not self._is_socket_closed:
            self._process_outgoing()  # type: ignore[attr-defined]

    def should_shed_read(self) -> bool:
        """A refusal costs as much TLS and HTTP as an answer. It only makes its client back off."""
        return self.is_overloaded and next(self._table.late_read_counter) % _SHED_INTERVAL == 0

    def grant_priority(self, account_id: str) -> None:
        self._priority_end_time = time.monotonic() + PRIORITY_TIMEOUT_S
        self._table.grant_priority(self, account_id)

    def delay_next_request(self, delay_s: float) -> None:
        self._next_request_time = time.monotonic() + delay_s

    async def wait_for_dispatch(self) -> None:
        if (delay_s := self._next_request_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        await self._select_queue().wait_for_dispatch(self.quota_key)

    async def wait_for_download_dispatch(self) -> None:
        await self._table.queues.downloads.wait_for_dispatch(self.quota_key)

    @contextmanager
    def suspend_timeout(self) -> Iterator[None]:
        """For the duration of a handler, whose waits have their own timeouts."""
        self.deadline, self._has_request = math.inf, True
        self._table.record_activity(self)
        try:
            yield
        finally:
            self.deadline = time.monotonic() + IDLE_TIMEOUT_S

    def abort(self) -> None:
        """Close without the TLS shutdown, which would wait for the peer."""
        self._table.remove(self)
        # asyncio raises AttributeError for a transport that closed after draining its buffer.
        if not self._is_socket_closed:
            self._socket_transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket_transport = cast(asyncio.Transport, transport)
        # A socket that was reset before it was accepted has no peer name.
        self.source = get_source((transport.get_extra_info("peername") or [""])[0])
        super().connection_made(transport)
        self._table.add(self)

    def connection_lost(self, exc: BaseException | None) -> None:
        """Thousands of sockets can close at once, so the cleanup is queued too."""
        self._is_socket_closed = True
        self._table.remove(self)
        self._select_queue().enqueue(self.quota_key, partial(super().connection_lost, exc))

    def eof_received(self) -> bool:  # type: ignore[override]
        self._select_queue().enqueue(self.quota_key, self.abort)
        return True  # The transport stays open until then.

    def get_buffer(self, n: int) -> memoryview:
        """Larger reads keep a member's upload fast while a flood lengthens the loop iterations."""
        return self._table.read_buffer[: None if self.has_priority else self.max_size]

    def buffer_updated(self, nbytes: int) -> None:
        """Queue the handshake, decryption and parsing. The kernel holds data past a second read."""
        is_queued = bool(self._queued_data)
        self._queued_data += self._table.read_buffer[:nbytes]
        is_client_hello, self._data_time = not self._data_time, time.monotonic()
        # The first message may span several packets.
        if not self._has_request and self.claimed_class is TrafficClass.DEFAULT:
            self.claimed_class = find_claimed_class(self._queued_data)
        if is_queued:
            self._socket_transport.pause_reading()  # Not earlier, since it costs two system calls.
            return
        queue = self._select_queue()
        if is_client_hello and self.claimed_class is TrafficClass.DEFAULT:
            queue = self._table.queues.handshakes
        queue.enqueue(self.quota_key, self._process_data)

    def _select_queue(self) -> FairQueue:
        return self._table.queues.select_queue(self.claimed_class, self.has_priority)

    def _process_data(self) -> None:
        data, self._queued_data = self._queued_data, b""
        self._socket_transport.resume_reading()  # First, since flow control may pause it again.
        for offset in range(0, len(data), self.max_size):
            if self._socket_transport.is_closing():
                return
            block = data[offset : offset + self.max_size]
            super().get_buffer(len(block))[: len(block)] = block
            super().buffer_updated(len(block))


class ConnectionTable:
    """A full table evicts instead of refusing, so that idle connections cannot lock anyone out."""

    def __init__(
        self, capacity: int, has_turn: Callable[[str], bool] = lambda account_id: False
    ) -> None:
        """No other account displaces the priority of one for which `has_turn` is true."""
        self._has_turn = has_turn
        self.queues = TrafficQueues()
        self.read_buffer = memoryview(bytearray(_PRIORITY_READ_BYTES))
        self.connection_count = 0
        self.late_read_counter = itertools.count()
        self.capacity = capacity
        # The connections of each source, least recently active first.
        self._sources: dict[str, OrderedDict[Connection, None]] = {}
        self._priority_connections: OrderedDict[str, deque[Connection]] = OrderedDict()

    def add(self, connection: Connection) -> None:
        self._sources.setdefault(connection.source, OrderedDict())[connection] = None
        self.connection_count += 1
        if self.connection_count > self.capacity:
            candidates = max(self._sources.values(), key=len)
            next((item for item in candidates if not item.has_priority), connection).abort()

    def remove(self, connection: Connection) -> None:
        if connection in self._sources.get(connection.source, ()):
            del self._sources[connection.source][connection]
            self.connection_count -= 1
            if not self._sources[connection.source]:
                del self._sources[connection.source]

    def record_activity(self, connection: Connection) -> None:
        if connection in self._sources.get(connection.source, ()):
            self._sources[connection.source].move_to_end(connection)

    def has_priority(self, connection: Connection) -> bool:
        return connection in self._priority_connections.get(connection.account_id, ())

    def grant_priority(self, connection: Connection, account_id: str) -> None:
        """Only the newest connections of the newest accounts keep it: a member can flood too."""
        connections = self._priority_connections.pop(account_id, deque())
        if connection in connections:
            connections.remove(connection)
        connections.append(connection)
        if len(connections) > MAX_PRIORITY_CONNECTIONS_PER_ACCOUNT:
            connections.popleft()
        connection.account_id = account_id
        self._priority_connections[account_id] = connections
        if len(self._priority_connections) > _MAX_PRIORITY_ACCOUNTS:
            candidates = itertools.filterfalse(self._has_turn, self._priority_connections)
            del self._priority_connections[next(candidates, account_id)]

    async def close_expired_connections(self) -> None:
        """Run until cancelled, and then close every connection."""
        try:
            while True:
                await asyncio.sleep(_SWEEP_INTERVAL_S)
                for index, connection in enumerate(self._list_connections(time.monotonic())):
                    if index % _SWEEP_BATCH_LENGTH == 0:
                        await asyncio.sleep(0)
                    if connection.deadline <= time.monotonic():
                        connection.abort()
        finally:
            for connection in self._list_connections(math.inf):
                connection.abort()

    def _list_connections(self, max_deadline: float) -> list[Connection]:
        groups = self._sources.values()
        return [item for group in groups for item in group if item.deadline <= max_deadline]
