"""Accepts sockets faster than any crowd connects, and starts TLS only on those that it can serve.

The kernel's listen queue has no priorities, and a socket that waited there for seconds belongs to
a client that has given up. So that queue is kept empty, and the excess is closed here, for a
twentieth of the cost of a handshake (journal/overload.md).
"""

import asyncio
import contextlib
import socket
import sys
import time
from collections.abc import Callable
from functools import partial

from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving.connections import Connection, get_source
from mirelay.replica.serving.fair_queue import FairQueue
from mirelay.replica.serving.traffic import find_claimed_class

# Of each class. An address that already has a socket waiting may use only half.
MAX_WAITING_COUNT = 512
MAX_WAIT_S = 1.0
ACCEPTS_PER_ITERATION = 64
_LISTEN_BACKLOG = 4096
_HELLO_BYTES = 4096
_HELLO_TIMEOUT_S = 1
_TCP_NOTSENT_LOWAT = 25  # `socket` lacks it in a Python that was built for an old glibc.
_MAX_UNSENT_BYTES = 128 * 1024
_ACCEPT_RETRY_S = 0.1

# Takes a socket and the number of waiting ones. Returns whether another process serves it.
SocketHandover = Callable[[socket.socket, int], bool]


class Admission:
    """Admits a few sockets of a class at a time, round-robin over addresses."""

    def __init__(
        self, create_connection: Callable[[], Connection], hand_over_socket: SocketHandover | None
    ) -> None:
        """Turn traffic is never handed over, so it does not wait for a worker that a crowd uses."""
        self._loop = asyncio.get_running_loop()
        self._create_connection = create_connection
        self._hand_over_socket = hand_over_socket
        self._queues = {item: FairQueue(3, 0.002, is_deferrable=True) for item in TrafficClass}
        self._queues[TrafficClass.TURN] = FairQueue(1, 0.001)
        self._listeners: list[socket.socket] = []
        self._waiting_sockets: set[socket.socket] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    def listen(self, listener: socket.socket) -> None:
        """Take ownership of a bound socket."""
        self._listeners.append(listener)
        listener.setblocking(False)
        if sys.platform == "linux":
            # Otherwise the kernel buffers megabytes of each download, and sends them unpaced.
            listener.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)
            # The ClientHello, with its class, then precedes `accept`.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _HELLO_TIMEOUT_S)
        listener.listen(_LISTEN_BACKLOG)
        self._resume_accepting(listener)

    def adopt_socket(self, client: socket.socket) -> None:
        """Take ownership of a socket that another process has accepted."""
        try:
            host = client.getpeername()[0]
        except OSError:  # The client has reset it.
            client.close()
        else:
            self._enqueue_socket(client, host)

    def close(self) -> None:
        for item in (*self._listeners, *self._waiting_sockets):
            self._loop.remove_reader(item.fileno())
            item.close()
        self._listeners.clear()
        self._waiting_sockets.clear()

    def _resume_accepting(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._loop.add_reader(listener, self._accept_sockets, listener)

    def _accept_sockets(self, listener: socket.socket) -> None:
        for _ in range(ACCEPTS_PER_ITERATION):
            try:
                client, address = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # No descriptor or memory is left, and the listener stays readable.
                self._loop.remove_reader(listener)
                self._loop.call_later(_ACCEPT_RETRY_S, self._resume_accepting, listener)
                return
            if address is None:  # On macOS, if the client has already reset the connection.
                client.close()
            else:
                self._enqueue_socket(client, address[0])

    def _enqueue_socket(self, client: socket.socket, host: str) -> None:
        client.setblocking(False)
        self._waiting_sockets.add(client)
        source, claimed_class = get_source(host), find_claimed_class(_peek_hello(client))
        hand_over = None if claimed_class is TrafficClass.TURN else self._hand_over_socket
        if hand_over and hand_over(client, len(self._waiting_sockets)):
            self._close_socket(client)
            return
        queue = self._queues[claimed_class]
        if queue.length < MAX_WAITING_COUNT // (2 if source in queue else 1):
            queue.enqueue(source, partial(self._admit_socket, client, queue, time.monotonic()))
        else:
            self._close_socket(client)

    def _admit_socket(self, client: socket.socket, queue: FairQueue, start_time: float) -> bool:
        is_late = time.monotonic() - start_time > MAX_WAIT_S and queue.has_backlog
        if is_late or client not in self._waiting_sockets:
            self._close_socket(client)
            return False
        self._waiting_sockets.remove(client)
        task = asyncio.create_task(self._start_connection(client))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        return True

    async def _start_connection(self, client: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._create_connection, client)
        except OSError:
            client.close()

    def _close_socket(self, client: socket.socket) -> None:
        self._waiting_sockets.discard(client)
        client.close()


def _peek_hello(client: socket.socket) -> bytes:
    with contextlib.suppress(OSError):
        return client.recv(_HELLO_BYTES, socket.MSG_PEEK)
    return b""
