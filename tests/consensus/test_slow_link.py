"""Two transports, with a proxy that slows or discards the sender's bytes."""

import asyncio
import contextlib
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from mirelay.consensus.messages import AppendRequest, Entry, HealthReport, TermNotice
from mirelay.consensus.peers import PeerDirectory
from mirelay.consensus.transport import CONSENSUS_PATH, PeerTransport
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity
from tests.support.waiting import TIMEOUT_S

pytestmark = pytest.mark.slow

BYTES_PER_S = 50_000
CONNECTION_COUNT = 2


class Link:
    def __init__(self):
        self.messages, self.connections = asyncio.Queue(), asyncio.Queue()
        self.discarded_readers = set()
        self.sender = self.target_port = None

    def create_transport(self, replica_id, url):
        return PeerTransport(
            PeerDirectory(replica_id, [Peer(url)] * 2),
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
            lambda identity, message: self.messages.put_nowait(message),
        )

    async def relay_connection(self, reader, writer):
        self.connections.put_nowait(reader)
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(
            self._copy_stream(reader, target_writer), self._copy_stream(target_reader, writer)
        )

    async def _copy_stream(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(4096):
                await asyncio.sleep(len(data) / BYTES_PER_S)
                if reader not in self.discarded_readers:
                    writer.write(data)
                    await writer.drain()


@pytest.fixture
async def link():
    async def accept_peer(request):
        return await receiver.accept_connection(request, NodeIdentity("replica", 0, 0))

    link, app = Link(), web.Application()
    app.router.add_get(CONSENSUS_PATH, accept_peer)
    async with (
        TestServer(app, host="127.0.0.1") as server,
        await asyncio.start_server(link.relay_connection, "127.0.0.1", 0) as proxy,
    ):
        link.target_port = server.port
        url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        link.sender, receiver = link.create_transport(0, url), link.create_transport(1, url)
        task = asyncio.create_task(link.sender.run())
        yield link
        task.cancel()
        await asyncio.wait([task])


async def test_batch_that_takes_12_s_arrives_and_delays_no_expedited_message(link):
    entries = (Entry(1, 1, bytes(12 * BYTES_PER_S)),)
    link.sender.send_message(request := AppendRequest(0, 1, 1, 1, (1, 2), 0, 0, 0, 0, entries))
    link.sender.send_message(heartbeat := replace(request, entries=(), is_expedited=True))
    link.sender.send_message(report := HealthReport(0, 1, 1, 1, 0, None, 0, None, 0, 0))
    for expected in (heartbeat, report, request):
        assert await asyncio.wait_for(link.messages.get(), TIMEOUT_S) == expected
    assert link.connections.qsize() == CONNECTION_COUNT


async def test_connection_that_loses_the_senders_bytes_is_replaced(link):
    async with asyncio.timeout(TIMEOUT_S):
        for term in (1, 2):
            readers = [await link.connections.get() for _ in range(CONNECTION_COUNT)]
            link.sender.send_message(notice := TermNotice(0, 1, term, 1))
            assert await link.messages.get() == notice
            link.discarded_readers.update(readers)
