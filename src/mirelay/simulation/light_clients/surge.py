"""All online light clients reconnect at once, and a part of them then downloads the head."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import MIN_DOWNLOAD_CHUNK_BYTES
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.simulation.history import SurgeEnded
from mirelay.simulation.light_clients.accounts import LightAccounts
from mirelay.simulation.performance.settings import SurgeSettings

_POLL_INTERVAL_S = 0.2


class Surge:
    """The share of one process."""

    def __init__(self, accounts: LightAccounts, settings: SurgeSettings) -> None:
        self._accounts = accounts
        self._settings = settings
        self._start_s = self._end_s = math.inf
        self._reconnect_delays_ms: list[int] = []
        self._download_bytes = self._download_count = 0

    async def wait_for_start(self) -> None:
        async with self._accounts.create_client(None) as client:
            while not (await client.get_status()).open_turns:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_INTERVAL_S)
        await asyncio.sleep(self._settings.at_seconds)
        self._start_s = time.monotonic()
        self._end_s = self._start_s + self._settings.duration_seconds

    async def handle_reconnect(self, client: NetworkClient, account_index: int) -> None:
        """Call this when the client's first poll has been answered."""
        self._reconnect_delays_ms.append(round(1000 * (time.monotonic() - self._start_s)))
        if account_index < self._settings.download_count:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._end_s - time.monotonic()):
                    await download_head(client, self._count_bytes)
                self._download_count += 1

    async def record_result(self) -> None:
        await asyncio.sleep(self._end_s - time.monotonic())
        delays_ms = tuple(self._reconnect_delays_ms)
        record = SurgeEnded(
            self._start_s, self._end_s, delays_ms, self._download_bytes, self._download_count
        )
        self._accounts.history.write_record(record)

    def _count_bytes(self, byte_count: int) -> None:
        self._download_bytes += byte_count


async def download_head(client: NetworkClient, count_bytes: Callable[[int], None]) -> None:
    """Make the requests of a newcomer, but discard the bytes."""
    head_version = (await client.get_head()).version
    versions = await client.get_versions(head_version - head_version % SNAPSHOT_INTERVAL)
    snapshot_bytes = (await client.get_genesis()).weights.size_bytes
    files = {f"/v1/versions/{versions[0].version}/weights": snapshot_bytes}
    for version in versions[1:]:
        files |= {f"/v1/blobs/{blob.hash}": blob.size_bytes for blob in version.segments}
    for path, size_bytes in files.items():
        replica_id = None
        for offset in range(0, size_bytes, MIN_DOWNLOAD_CHUNK_BYTES):
            byte_count = min(MIN_DOWNLOAD_CHUNK_BYTES, size_bytes - offset)
            chunk = await client.get_byte_range(path, offset, byte_count, replica_id)
            replica_id = chunk.replica_id
            count_bytes(len(chunk.data))
