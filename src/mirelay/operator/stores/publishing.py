"""Copies versions to a mirror. It is an anonymous client, so it can obtain only public files."""

import asyncio
import logging
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NoReturn

from mirelay.client import transfers
from mirelay.client.errors import HistoryDivergedError
from mirelay.client.mirrors import get_blob_key, get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, is_checkpoint
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.protocol.api import MAX_PAGE_SIZE, SNAPSHOT_INTERVAL
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference
from mirelay.weights.snapshot import iterate_snapshot_parts

_SEARCHED_VERSION_COUNT = 2 * CHECKPOINT_INTERVAL  # For the snapshots of an earlier process.
_MAX_LAG_COUNT = SNAPSHOT_INTERVAL  # Beyond it, publishing continues at the newest snapshot.
_POLL_INTERVAL_S, _RETRY_DELAY_S = 0.25, 5.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PublicFile:
    key: str
    size_bytes: int
    download: Callable[[Path], Awaitable[object]]
    read_verified: Callable[[Path], object]


def describe_blob(client: NetworkClient, blob: BlobReference) -> PublicFile:
    return PublicFile(
        get_blob_key(blob.hash),
        blob.size_bytes,
        partial(transfers.download_large_blob, client, blob),
        partial(transfers.verify_blob_file, blob.hash),
    )


def describe_segments(client: NetworkClient, version: Version) -> list[PublicFile]:
    return [describe_blob(client, blob) for blob in version.segments]


async def describe_weights(client: NetworkClient, version: Version) -> PublicFile:
    return PublicFile(
        get_weights_key(version),
        (await client.get_genesis()).weights.size_bytes,
        partial(transfers.download_weights, client, version, is_mirrored=True),
        partial(transfers.read_verified_weights, version.weights_hash),
    )


async def iterate_versions(client: NetworkClient, start: int, stop: int) -> AsyncIterator[Version]:
    while start < stop:
        page = await client.get_versions(start, min(stop - start, MAX_PAGE_SIZE))
        if not page:
            raise RequestError(ErrorCode.NOT_FOUND, f"Version {start} does not exist.")
        for version in page:
            yield version
        start += len(page)


async def repeat_step(name: str, run_step: Callable[[], Awaitable[float]]) -> NoReturn:
    """`run_step` returns the seconds until its next call. Only a restored ledger ends the loop."""
    while True:
        try:
            delay_s = await run_step()
        except HistoryDivergedError:
            raise
        except (OSError, RequestError, ValueError) as error:
            _logger.warning("%s is delayed: %s", name, error)
            delay_s = _RETRY_DELAY_S
        await asyncio.sleep(delay_s)


class Publisher:
    """Builds each snapshot from the segments that it publishes, so that no replica has to.

    `directory` is a cache. `client` no longer downloads from mirrors.
    """

    def __init__(self, client: NetworkClient, store: ObjectStore, directory: Path) -> None:
        self.uploaded_count = 0
        self._client = client
        self._store = store
        self._synchronizer = WeightsSynchronizer(client, directory)
        self._next_version = 0
        self._first_kept_version = 0
        client.mirrors.is_bypassed = True

    async def follow_head(self) -> NoReturn:
        async def publish_and_pause() -> float:
            await self.publish_head()
            return _POLL_INTERVAL_S

        await repeat_step("Publishing", publish_and_pause)

    async def publish_head(self) -> int:
        """Publish what a newcomer needs for the head, and return the head's version."""
        head = (await self._client.get_head()).version
        if self._next_version > head:
            return head
        if self._next_version == 0:
            self._first_kept_version = max(head - _SEARCHED_VERSION_COUNT, 0)
            for item in (await self._client.get_genesis()).frozen_blobs or ():
                await self._publish_file(describe_blob(self._client, item.blob))
        if metric := (await self._client.get_steering()).metric:
            await self._publish_file(describe_blob(self._client, metric))
        start = head - head % SNAPSHOT_INTERVAL
        if self._next_version and self._next_version + _MAX_LAG_COUNT > head:
            start = self._next_version
        async for version in iterate_versions(self._client, start, head + 1):
            self._synchronizer.add_record(version)
            segments = await self._synchronizer.get_segments(version.version, version.segments)
            for blob, content in zip(version.segments, segments, strict=True):
                if not await self._store.contains(key := get_blob_key(blob.hash)):
                    await self._upload_object(key, content)
            if version.version % SNAPSHOT_INTERVAL == 0:
                await self._publish_snapshot(version)
                await self._delete_old_snapshots(version.version)
            self._next_version = version.version + 1
        return head

    async def _publish_snapshot(self, version: Version) -> None:
        if not await self._store.contains(key := get_weights_key(version)):
            weights = await self._synchronizer.get_weights(version.version)
            parts = iterate_snapshot_parts(weights.omit_frozen())
            await self._upload_object(key, await asyncio.to_thread(b"".join, parts))

    async def _delete_old_snapshots(self, head: int) -> None:
        """Keep a snapshot until the segments after its successor are as large as it is.

        Any link that can follow the head has downloaded it by then. Checkpoints stay, because the
        store may also belong to the archive.
        """
        iterator = iterate_versions(self._client, self._first_kept_version, head + 1)
        versions = [version async for version in iterator]
        remaining_bytes = (await self._client.get_genesis()).weights.size_bytes
        while versions and remaining_bytes > 0:
            remaining_bytes -= sum(blob.size_bytes for blob in versions.pop().segments)
        for version in versions[:-SNAPSHOT_INTERVAL]:
            if version.version % SNAPSHOT_INTERVAL == 0 and not is_checkpoint(version):
                await self._store.delete_object(get_weights_key(version))
            self._first_kept_version = version.version + 1

    async def _publish_file(self, file: PublicFile) -> None:
        if not await self._store.contains(file.key):
            with tempfile.TemporaryDirectory() as directory:
                await file.download(path := Path(directory, "object"))
                await self._upload_object(file.key, path)

    async def _upload_object(self, key: str, source: Path | bytes) -> None:
        await self._store.upload_object(key, source)
        self.uploaded_count += 1
