"""Measures the accuracy of the simulation's link shaper: `python -m benchmarks.link_shaping`."""

import argparse
import asyncio
import contextlib
import statistics
import struct
import time
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

from mirelay.operator.configuration.specification import LOOPBACK_HOST
from mirelay.simulation.performance.hardware import BYTES_PER_MBIT, LinkProfile
from mirelay.simulation.performance.shaping import AccessLink

# Downlink and uplink in Mbit/s, and round trip in ms: the target link, that link as
# scenarios/home-links.toml scales it, and a slow one.
LINKS = ((100, 20, 40), (49.5, 9.9, 0.89), (5, 1, 200))
TRANSFER_S = 1.0
CONNECTION_COUNT = 4
PING_COUNT = 15
_HEADER = struct.Struct("!II")  # The sizes of the request's body and of the reply.

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
        while True:
            request_bytes, reply_bytes = _HEADER.unpack(await reader.readexactly(_HEADER.size))
            await reader.readexactly(request_bytes)
            writer.write(bytes(reply_bytes))


@contextlib.asynccontextmanager
async def open_connections(profile: LinkProfile, count: int) -> AsyncIterator[list[Connection]]:
    """Connect to one server through `count` proxies of one link, as a client does to replicas."""
    link = AccessLink(profile)
    async with await asyncio.start_server(serve_client, LOOPBACK_HOST, 0) as server:
        url = f"https://{LOOPBACK_HOST}:{server.sockets[0].getsockname()[1]}"
        ports = [urlsplit(proxy_url).port for proxy_url in await link.start_proxies([url] * count)]
        connections = [await asyncio.open_connection(LOOPBACK_HOST, port) for port in ports]
        await time_exchanges(connections, 0, count)
        yield connections
        for reader, writer in connections:
            writer.write_eof()
            await reader.read()
            writer.close()
        await link.close()


async def time_exchanges(connections: list[Connection], up_bytes: int, down_bytes: int) -> float:
    """Divide one request and its reply among `connections`, and return the seconds for all."""
    request_bytes, reply_bytes = up_bytes // len(connections), down_bytes // len(connections)
    start_s = time.monotonic()
    for _, writer in connections:
        writer.write(_HEADER.pack(request_bytes, reply_bytes) + bytes(request_bytes))
    await asyncio.gather(*(reader.readexactly(reply_bytes) for reader, _ in connections))
    return time.monotonic() - start_s


async def measure_link(downlink_mbit_s: float, uplink_mbit_s: float, round_trip_ms: float) -> str:
    profile = LinkProfile(
        downlink_mbit_s * BYTES_PER_MBIT, uplink_mbit_s * BYTES_PER_MBIT, round_trip_ms / 1000
    )
    down_bytes = int(profile.downlink_bytes_s * TRANSFER_S)
    up_bytes = int(profile.uplink_bytes_s * TRANSFER_S)
    async with open_connections(profile, CONNECTION_COUNT) as connections:
        pings_s = [await time_exchanges(connections[:1], 0, 1) for _ in range(PING_COUNT)]
        cells = [f"{downlink_mbit_s} / {uplink_mbit_s} / {round_trip_ms}"]
        for selected in (connections[:1], connections):
            down_s = await time_exchanges(selected, 0, down_bytes) - profile.round_trip_s
            up_s = await time_exchanges(selected, up_bytes, len(selected)) - profile.round_trip_s
            rates = (down_bytes / down_s / BYTES_PER_MBIT, up_bytes / up_s / BYTES_PER_MBIT)
            cells.append("{:.2f} / {:.2f}".format(*rates))
    return f"| {' | '.join(cells)} | {statistics.median(pings_s) * 1000:.1f} |"


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    print(f"| Setting | 1 connection | {CONNECTION_COUNT} connections | Round trip, ms |")
    for settings in LINKS:
        print(asyncio.run(measure_link(*settings)))
