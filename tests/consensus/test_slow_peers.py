"""Connections to a peer whose round trips are long (F1083)."""

import asyncio
import contextlib
import ssl

import pytest
from aiohttp import WSMsgType, web
from aiohttp.test_utils import TestServer

from mirelay.consensus import transport
from mirelay.consensus.peers import PeerDirectory
from mirelay.protocol.node_config import Peer
from tests.support.waiting import TIMEOUT_S


@contextlib.asynccontextmanager
async def connect_transport(wait_for_handshake):
    """Yield a queue of the frames that the peer receives. The transport has two channels."""
    frames = asyncio.Queue()

    async def accept_peer(request):
        await wait_for_handshake()
        socket = web.WebSocketResponse(autoping=False)
        await socket.prepare(request)
        async for frame in socket:
            frames.put_nowait(frame)
        return socket

    app = web.Application()
    app.router.add_get(transport.CONSENSUS_PATH, accept_peer)
    async with TestServer(app, host="127.0.0.1") as server:
        peers = PeerDirectory(0, [Peer(str(server.make_url("")))] * 2)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        task = asyncio.create_task(transport.PeerTransport(peers, context, print).run())
        try:
            yield frames
        finally:
            task.cancel()
            await asyncio.wait([task])


async def wait_for_pong(frames):
    async with asyncio.timeout(TIMEOUT_S):
        while (await frames.get()).type is not WSMsgType.PONG:
            pass


@pytest.mark.parametrize("delay_s", [0, 2.5])
async def test_transport_completes_a_slow_handshake_and_keeps_the_idle_connection_alive(delay_s):
    async with connect_transport(lambda: asyncio.sleep(delay_s)) as frames:
        await wait_for_pong(frames)


async def test_unanswered_attempt_does_not_delay_the_next(monkeypatch):
    monkeypatch.setattr(transport, "_CONNECT_INTERVAL_S", 0.1)
    monkeypatch.setattr(transport, "_CONNECT_TIMEOUT_S", 3600)
    delays_s = iter([3600, 3600])
    async with connect_transport(lambda: asyncio.sleep(next(delays_s, 0))) as frames:
        await wait_for_pong(frames)
