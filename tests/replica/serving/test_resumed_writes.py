"""A client that disconnects during a large response causes no error in the log (F1081)."""

import asyncio
import socket
import ssl
from unittest.mock import AsyncMock, Mock

from mirelay.replica.serving.connections import Connection
from tests.support.waiting import wait_until


async def test_reset_after_the_buffer_has_drained_closes_the_socket_once():
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(exception_handler := Mock())
    server_socket, client_socket = socket.socketpair()
    transport, _ = await loop.connect_accepted_socket(asyncio.Protocol, server_socket)
    connection = Connection(Mock(), asyncio.Protocol(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    connection._transport = transport
    transport.set_protocol(connection)
    response = bytes(1 << 20)
    send = Mock(side_effect=[0, len(response), ConnectionResetError])
    transport._sock = Mock(wraps=server_socket, send=send, sendmsg=send)
    with client_socket:
        transport.write(response)
        connection._outgoing.write(b"further TLS records")
        await wait_until(AsyncMock(side_effect=lambda: server_socket.fileno() < 0))
        await asyncio.sleep(0)
    assert send.call_count == 3
    exception_handler.assert_not_called()
