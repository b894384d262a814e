"""A replica listens where its operator expects, or warns."""

import asyncio
import socket
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import unused_port

from mirelay.replica.serving.connections import ConnectionTable
from mirelay.replica.serving.listeners import serve_internal_port, serve_public_port

CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)


def serve_public(host, port):
    table = ConnectionTable(8, lambda *_: False)
    return serve_public_port(web.Application(), host, port, CONTEXT, table)


def serve_internal(host, port):
    return serve_internal_port(web.Application(), host, port, CONTEXT)


@pytest.mark.parametrize("serve", [serve_public, serve_internal])
async def test_ipv6_wildcard_accepts_ipv4(serve):
    async with serve("::", port := unused_port()):
        _, writer = await asyncio.open_connection("127.0.0.1", port)
        assert writer.get_extra_info("peername") == ("127.0.0.1", port)
        writer.close()


@pytest.mark.parametrize(
    ("host", "has_warning"), [("host0.test", True), ("localhost", False), ("127.0.0.1", False)]
)
async def test_name_of_a_loopback_address_gives_a_warning(monkeypatch, caplog, host, has_warning):
    resolve = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest: resolve("127.0.0.1", *rest))
    async with serve_public(host, unused_port()):
        assert ("bind_host" in caplog.text) == has_warning
