"""An HTTP client that sends exactly the given bytes, to a replica."""

import asyncio
import re
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from mirelay.protocol import api
from mirelay.protocol.errors import ErrorBody
from mirelay.protocol.signing import Purpose
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context


class RawReply(NamedTuple):
    status: int
    head: bytes
    body: bytes

    @property
    def error(self):
        error = msgspec.json.decode(self.body, type=ErrorBody)
        assert self.status == error.code.http_status
        return error

    @property
    def outcome(self):
        return "ok" if self.status < 300 else self.error.code.value


class Endpoint:
    def __init__(self, url, ca_pem, traffic_class=TrafficClass.DEFAULT):
        self.address = (urlsplit(url).hostname, urlsplit(url).port)
        self._context = get_public_client_context(ca_pem, traffic_class)

    async def connect(self, *, is_encrypted=True):
        context = self._context if is_encrypted else None
        return RawConnection(*await asyncio.open_connection(*self.address, ssl=context))

    async def exchange(self, data):
        """Send `data` on a new connection, and return the first reply."""
        with await self.connect() as connection:
            return await connection.exchange(data)


class RawConnection:
    def __init__(self, reader, writer):
        self.reader = reader
        self.writer = writer

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.writer.transport.abort()

    async def exchange(self, data):
        self.writer.write(data)
        return await self.read_reply()

    async def read_reply(self):
        head = await self.reader.readuntil(b"\r\n\r\n")
        length = re.search(rb"Content-Length: (\d+)", head)
        body = await self.reader.readexactly(int(length[1])) if length else b""
        return RawReply(int(head.split()[1]), head, body)

    async def wait_until_closed(self):
        """Return the number of bytes that arrive before the server closes the connection."""
        byte_count = 0
        try:
            while block := await self.reader.read(1 << 20):
                byte_count += len(block)
        except ConnectionError:
            pass
        return byte_count


def format_request(method, path, body=b"", headers=None):
    """`body` is bytes or a message. Surrogates in a header become bytes that are not UTF-8."""
    body = body if isinstance(body, bytes) else msgspec.json.encode(body)
    headers = {"Host": "127.0.0.1", "Content-Length": len(body), **(headers or {})}
    lines = [f"{name}: {value}" for name, value in headers.items() if value is not None]
    head = "\r\n".join([f"{method} {path} HTTP/1.1", *lines, "", ""])
    return head.encode(errors="surrogateescape") + body


def format_signed(network, key, message):
    """Format a ledger request or a presence poll."""
    is_presence = isinstance(message, api.Presence)
    purpose = Purpose.PRESENCE if is_presence else Purpose.REQUEST
    checkpoint = None if is_presence else network.checkpoint
    signed = key.sign(network.invite.network_id, purpose, message, checkpoint)
    return format_request("POST", "/v1/presence" if is_presence else "/v1/requests", signed)


def format_upload(network, key, turn_id, segment, chunk, offset=0, parent_version=0):
    declaration = api.UploadDeclaration(turn_id, parent_version, segment)
    signed = key.sign(network.invite.network_id, Purpose.UPLOAD, declaration)
    headers = {api.UPLOAD_HEADER: msgspec.json.encode(signed).decode()}
    return format_request("PUT", f"/v1/segments?offset={offset}", chunk, headers)


def add_header(request, name, value):
    return request.replace(b"\r\n", f"\r\n{name}: {value}\r\n".encode(), 1)
