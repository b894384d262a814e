"""A port that has closed answers no connection whose TLS handshake ends afterwards (F1918)."""

import asyncio
import contextlib
import ssl

import pytest
from aiohttp import web

from mirelay.protocol.tls import NodeIdentity, create_authority, issue_certificate
from mirelay.protocol.tls_contexts import create_client_context, create_public_server_context
from mirelay.replica.serving.connections import ConnectionTable
from mirelay.replica.serving.listeners import serve_internal_port, serve_public_port
from mirelay.simulation.cluster.local import reserve_replicas

HOST = "127.0.0.1"


def serve_public_app(*arguments):
    return serve_public_port(*arguments, ConnectionTable(8))


@pytest.mark.parametrize("serve_port", [serve_public_app, serve_internal_port])
@pytest.mark.parametrize("is_closed", [False, True])
async def test_request_is_answered_only_while_the_port_is_open(serve_port, is_closed, tmp_path):
    authority = create_authority("test")
    credentials = issue_certificate(authority, NodeIdentity("replica", 0, 0), [HOST])
    (certificate_path := tmp_path / "certificate.pem").write_text(credentials.certificate_pem)
    (key_path := tmp_path / "key.pem").write_text(credentials.private_key_pem)
    context = create_public_server_context(certificate_path, key_path)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    client_context = create_client_context(authority.certificate_pem)
    client = client_context.wrap_bio(incoming, outgoing, server_hostname=HOST)

    async def complete_call(call):
        """Leave the last flight in `outgoing`. Return None if the server closes the socket."""
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return call()
            writer.write(outgoing.read())
            if not (data := await reader.read(4096)):
                return None
            incoming.write(data)

    async with contextlib.AsyncExitStack() as stack:
        (ports,) = stack.enter_context(reserve_replicas(1))
        await stack.enter_async_context(serve_port(web.Application(), HOST, ports.port, context))
        reader, writer = await asyncio.open_connection(HOST, ports.port)
        await complete_call(client.do_handshake)
        if is_closed:
            await stack.aclose()
        client.write(b"GET / HTTP/1.1\r\nHost: test\r\n\r\n")
        response = None
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            response = await complete_call(client.read)
    assert (response and response[:12]) == (None if is_closed else b"HTTP/1.1 404")
