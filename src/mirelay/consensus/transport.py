"""Consensus messages over WebSockets with mutual TLS, two connections for each direction."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import aiohttp
from aiohttp import web

from mirelay.consensus.errors import InvalidMessageError
from mirelay.consensus.messages import (
    MAX_MESSAGE_BYTES,
    AppendRequest,
    HealthReport,
    Message,
    decode_message,
    encode_message,
)
from mirelay.consensus.peers import PeerDirectory
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity
from mirelay.protocol.tls_connector import RevocationConnector

CONSENSUS_PATH = "/internal/v1/consensus"
_URL_HEADER = "Mirelay-Internal-Url"
_PING_INTERVAL_S = 2.0
_CONNECT_INTERVAL_S = 2.0  # Between concurrent attempts, while none has ended.
_CONNECT_TIMEOUT_S = 10.0  # For three round trips: TCP, TLS and the upgrade.
_RECONNECT_DELAY_S = 0.1
_MAX_OUTBOX_LENGTH = 64  # Raft tolerates loss, so a slow peer loses the oldest messages.

_logger = logging.getLogger(__name__)


class _Channel(NamedTuple):
    """One outgoing connection. Expedited messages never wait behind a batch of entries."""

    peer_id: int
    is_expedited: bool


class _Connection(NamedTuple):
    peer: Peer
    socket: aiohttp.ClientWebSocketResponse


class PeerTransport:
    """Blobs use other connections, so they never queue ahead of a heartbeat."""

    def __init__(
        self,
        peers: PeerDirectory,
        ssl_context: ssl.SSLContext,
        deliver: Callable[[NodeIdentity, Message], None],
    ) -> None:
        self._peers = peers
        self._ssl_context = ssl_context
        self._deliver = deliver
        self._is_stopped = False
        self._open_channels: set[_Channel] = set()
        self._accepted_time = 0.0  # When the last of them closed, or `run` started.
        self._refusing_ids: set[int] = set()
        self.rejecting_ids: set[int] = set()  # Their logs revoke this process, committed or not.
        self._outboxes = defaultdict[_Channel, deque[Message]](
            lambda: deque(maxlen=_MAX_OUTBOX_LENGTH)
        )
        self._wakeups = defaultdict[_Channel, asyncio.Event](asyncio.Event)

    def is_connected(self, peer_id: int) -> bool:
        """Whether this replica's own messages reach the peer, whose messages may still arrive."""
        return _Channel(peer_id, is_expedited=False) in self._open_channels

    def send_message(self, message: Message) -> None:
        # A report that waited behind batches would make every busy leader look slow.
        is_expedited = isinstance(message, HealthReport) or (
            isinstance(message, AppendRequest) and message.is_expedited
        )
        channel = _Channel(message.target, is_expedited)
        self._outboxes[channel].append(message)
        self._wakeups[channel].set()

    async def run(self) -> None:
        """Keep a connection to every peer until cancelled, or until one refuses this replica."""
        connector = RevocationConnector(self._peers.is_current, self._ssl_context)
        self._accepted_time = time.monotonic()
        try:
            async with aiohttp.ClientSession(connector=connector) as session:
                await self._peers.run_for_each_peer(partial(self._keep_connections, session))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        finally:
            self._is_stopped = True

    async def accept_connection(
        self, request: web.Request, identity: NodeIdentity
    ) -> web.StreamResponse:
        if not self._peers.is_current(identity) or identity.index == self._peers.replica_id:
            raise RequestError(ErrorCode.UNAUTHORIZED, f"{identity} is not a current peer.")
        # A replica with an empty disk and an old configuration learns of a new peer this way.
        if url := request.headers.get(_URL_HEADER):
            self._peers.update_peer(identity.index, Peer(url, identity.generation))
        # Any received byte resets aiohttp's heartbeat, so a frame may take arbitrarily long.
        socket = web.WebSocketResponse(
            timeout=_RECONNECT_DELAY_S,  # For the peer's answer to `close`.
            heartbeat=_PING_INTERVAL_S,
            max_msg_size=MAX_MESSAGE_BYTES + 1,
            compress=False,
        )
        try:
            await socket.prepare(request)
            pongs = asyncio.create_task(
                _send_pongs(socket, lambda: self._peers.is_current(identity))
            )
            try:
                await self._receive_frames(socket, identity)
            finally:
                pongs.cancel()
                # Otherwise the heartbeat would keep a connection alive whose frames nobody reads.
                await socket.close()
        except ConnectionError:
            # The handshake's reply and each pong are writes, which fail once the peer has left.
            return web.Response()
        return socket

    async def _receive_frames(self, socket: web.WebSocketResponse, identity: NodeIdentity) -> None:
        async for frame in socket:
            # A handshake can complete after the server's shutdown. Pongs on that connection would
            # keep the peer from reaching a replica that starts again in this process.
            if self._is_stopped:
                break
            if frame.type is not aiohttp.WSMsgType.BINARY or not self._peers.is_current(identity):
                break
            try:
                self._deliver(identity, self._decode_frame(frame.data, identity))
            except InvalidMessageError as error:
                _logger.warning("Closing the connection of %s: %s", identity, error)
                break

    def _decode_frame(self, data: bytes, identity: NodeIdentity) -> Message:
        message = decode_message(data)
        if (message.source, message.target) != (identity.index, self._peers.replica_id):
            raise InvalidMessageError(
                f"message has source {message.source} and target {message.target}"
            )
        return message

    async def _keep_connections(self, session: aiohttp.ClientSession, peer_id: int) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for is_expedited in (False, True):
                    channel = _Channel(peer_id, is_expedited)
                    tasks.create_task(self._keep_connection(session, channel))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        finally:
            self.rejecting_ids.discard(peer_id)

    async def _keep_connection(self, session: aiohttp.ClientSession, channel: _Channel) -> None:
        peer_id = channel.peer_id
        while True:
            try:
                peer, socket = await self._connect_peer(session, peer_id)
                self._refusing_ids.discard(peer_id)
                self.rejecting_ids.discard(peer_id)
                async with socket:
                    await self._use_connection(socket, channel, peer)
            except (aiohttp.ClientError, OSError) as error:
                self._check_refusal(error, peer_id)
                _logger.debug("No connection to replica %d: %r", peer_id, error)
            await asyncio.sleep(_RECONNECT_DELAY_S)

    async def _connect_peer(self, session: aiohttp.ClientSession, peer_id: int) -> _Connection:
        """Return the result of the first attempt that ends.

        A slow peer completes the oldest attempt. After a partition the newest one is the fastest,
        because TCP backs off its retransmissions.
        """
        attempts: set[asyncio.Task[_Connection]] = set()
        try:
            while True:
                attempts.add(asyncio.create_task(self._open_connection(session, peer_id)))
                ended, _ = await asyncio.wait(
                    attempts, timeout=_CONNECT_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                if ended:
                    attempts.remove(first := ended.pop())
                    return first.result()
        finally:
            for attempt in attempts:
                attempt.cancel()
            for result in await asyncio.gather(*attempts, return_exceptions=True):
                if isinstance(result, _Connection):
                    await result.socket.close()

    async def _open_connection(self, session: aiohttp.ClientSession, peer_id: int) -> _Connection:
        peer = self._peers.get_peer(peer_id)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            socket = await session.ws_connect(
                peer.internal_url + CONSENSUS_PATH,
                headers={_URL_HEADER: self._peers.own_peer.internal_url},
                heartbeat=_PING_INTERVAL_S,
                timeout=aiohttp.ClientWSTimeout(ws_close=_RECONNECT_DELAY_S),
            )
        return _Connection(peer, socket)

    def _check_refusal(self, error: Exception, peer_id: int) -> None:
        """A replaced process receives no more entries, so it must stop answering clients.

        One refusal proves nothing while another peer accepts this process: it can come from a key
        whose revocation is not in this log yet.
        """
        code = ErrorCode.MEMBER_REPLACED
        self.rejecting_ids.discard(peer_id)
        statuses = (code.http_status, ErrorCode.REPLICA_RECOVERING.http_status)
        if isinstance(error, aiohttp.WSServerHandshakeError) and error.status in statuses:
            self.rejecting_ids.add(peer_id)
        if isinstance(error, aiohttp.WSServerHandshakeError) and error.status == code.http_status:
            self._refusing_ids.add(peer_id)
            may_be_accepted = time.monotonic() < self._accepted_time + _CONNECT_INTERVAL_S
            is_refused_by_all = self._refusing_ids.issuperset(self._peers.peer_ids)
            if self._open_channels or (may_be_accepted and not is_refused_by_all):
                return
            raise RequestError(
                code,
                f"Replica {peer_id} reports that generation {self._peers.own_peer.generation} of "
                f"replica {self._peers.replica_id} was replaced or removed. Do not start it again.",
            ) from error

    async def _use_connection(
        self, socket: aiohttp.ClientWebSocketResponse, channel: _Channel, peer: Peer
    ) -> None:
        sender = asyncio.create_task(self._send_outbox(socket, channel, peer))
        self._open_channels.add(channel)
        try:
            # The peer sends no data. This handles its pongs, and returns when the socket closes.
            await socket.receive()
        finally:
            sender.cancel()
            self._open_channels.remove(channel)
            self._accepted_time = time.monotonic()

    async def _send_outbox(
        self, socket: aiohttp.ClientWebSocketResponse, channel: _Channel, peer: Peer
    ) -> None:
        outbox, wakeup = self._outboxes[channel], self._wakeups[channel]
        with contextlib.suppress(aiohttp.ClientError, OSError):
            while self._peers.get_peer(channel.peer_id) == peer:
                if outbox:
                    await socket.send_bytes(encode_message(outbox.popleft()))
                    continue
                wakeup.clear()
                try:
                    async with asyncio.timeout(_PING_INTERVAL_S / 2):
                        await wakeup.wait()
                except TimeoutError:  # The peer's own ping would allow a round trip of only 1 s.
                    await socket.pong()
        await socket.close()


async def _send_pongs(socket: web.WebSocketResponse, is_current: Callable[[], bool]) -> None:
    """Reset the sender's heartbeat. On a slow link, its pings wait behind batches of entries."""
    with contextlib.suppress(ConnectionError):
        while is_current():
            await asyncio.sleep(_PING_INTERVAL_S / 2)
            await socket.pong()
        await socket.close()  # A replaced peer that sends no frame must be refused too.
