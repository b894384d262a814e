import asyncio
import ssl

from aiohttp import WSMsgType, web
from aiohttp.test_utils import TestClient, TestServer

from mirelay.consensus.messages import TermNotice, encode_message
from mirelay.consensus.peers import PeerDirectory
from mirelay.consensus.transport import PeerTransport
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity


async def test_stopped_transport_closes_a_connection_that_outlived_its_server():
    async def accept_peer(request):
        return await transport.accept_connection(request, NodeIdentity("replica", 1, 0))

    async def send_message_and_ping():
        await socket.send_bytes(encode_message(TermNotice(1, 0, 1, 1)))
        await socket.ping()
        return (await socket.receive()).type

    app = web.Application()
    app.router.add_get("/", accept_peer)
    async with TestClient(TestServer(app, host="127.0.0.1")) as client:
        peers = PeerDirectory(0, [Peer(str(client.make_url("")))] * 3)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        transport = PeerTransport(peers, context, lambda identity, message: None)
        task = asyncio.create_task(transport.run())
        socket = await client.ws_connect("/", autoping=False)
        assert await send_message_and_ping() is WSMsgType.PONG

        task.cancel()
        await asyncio.wait([task])

        assert await send_message_and_ping() is WSMsgType.CLOSE
