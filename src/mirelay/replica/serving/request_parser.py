"""aiohttp's HTTP parser, with limits on the memory that one connection's requests can occupy."""

import asyncio
from typing import Any

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.http import HttpRequestParser, RawRequestMessage
from aiohttp.http_exceptions import BadHttpMessage

MAX_HEADER_COUNT = 32
MAX_HEADER_BYTES = 4096
MAX_TOTAL_HEADER_BYTES = 16 * 1024
MAX_QUEUED_REQUEST_COUNT = 2  # With 1, every request would pause and resume its transport.
READ_BUFFER_BYTES = 16 * 1024
# An unfinished head is measured with its request line and separators.
_MAX_UNFINISHED_BYTES = MAX_TOTAL_HEADER_BYTES + 2 * MAX_HEADER_BYTES


class RequestParser(HttpRequestParser):
    def __init__(self, protocol: web.RequestHandler) -> None:
        super().__init__(
            protocol,
            asyncio.get_running_loop(),
            READ_BUFFER_BYTES,
            max_line_size=MAX_HEADER_BYTES,
            max_field_size=MAX_TOTAL_HEADER_BYTES,  # `_check_head` limits all but `Cookie`.
            max_headers=MAX_HEADER_COUNT,
            payload_exception=web.RequestPayloadError,
            auto_decompress=False,  # A compressed body is then just a malformed one.
            max_msg_queue_size=MAX_QUEUED_REQUEST_COUNT,
        )
        self._last_body: StreamReader = EMPTY_PAYLOAD
        self._unfinished_bytes = 0

    def feed_data(
        self, data: bytes, *arguments: Any, **options: Any
    ) -> tuple[list[tuple[RawRequestMessage, StreamReader]], bool, bytes]:
        is_head = self._last_body.is_eof()
        messages, is_upgraded, tail = super().feed_data(data, *arguments, **options)
        if is_head and not is_upgraded:
            self._unfinished_bytes += len(data)
        for message, body in messages:
            _check_head(message)
            self._last_body, self._unfinished_bytes = body, 0
        _check_header_size(self._unfinished_bytes, _MAX_UNFINISHED_BYTES)
        return messages, is_upgraded, tail


def _check_head(message: RawRequestMessage) -> None:
    size_bytes = sum(len(name) + len(value) for name, value in message.raw_headers)
    _check_header_size(size_bytes, MAX_TOTAL_HEADER_BYTES)
    for name, value in message.raw_headers:
        # A browser joins the cookies of every port of the host in one header.
        if len(name) + len(value) > MAX_HEADER_BYTES and name.lower() != b"cookie":
            raise BadHttpMessage(f"A header other than Cookie exceeds {MAX_HEADER_BYTES} bytes.")
    try:
        # aiohttp decodes these only where it handles no error.
        _ = message.url.host, message.url.port
    except ValueError as error:
        raise BadHttpMessage(f"The target has an invalid host: {error}") from error


def _check_header_size(size_bytes: int, max_bytes: int) -> None:
    if size_bytes > max_bytes:
        raise BadHttpMessage(f"The headers exceed {MAX_TOTAL_HEADER_BYTES} bytes in total.")
