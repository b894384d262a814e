"""A loopback TCP relay that behaves like a laptop's link when its address changes."""

import asyncio
import contextlib
import sys

_HOST = "127.0.0.1"


class RoamingLink:
    def __init__(self, target_port):
        self._target_port = target_port
        self._address_number = 1
        self._writers = []

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._relay_connection, _HOST, 0)
        self.url = f"https://{_HOST}:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *exception_info):
        self._server.close()
        self.change_address(is_reset=True)

    def change_address(self, *, is_reset):
        """Existing connections are reset, or else silently drop everything."""
        self._address_number += 1
        if is_reset:
            for writer in self._writers:
                writer.transport.abort()

    async def _relay_connection(self, client_reader, client_writer):
        number = self._address_number
        source_host = f"127.0.0.{number}" if sys.platform == "linux" else _HOST
        self._writers.append(client_writer)
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(
                _HOST, self._target_port, local_addr=(source_host, 0)
            )
            self._writers.append(writer)
            await asyncio.gather(
                self._copy_stream(client_reader, writer, number),
                self._copy_stream(reader, client_writer, number),
            )

    async def _copy_stream(self, reader, writer, number):
        while data := await reader.read(1 << 16):
            if number == self._address_number:
                writer.write(data)
        if number == self._address_number:
            writer.close()
