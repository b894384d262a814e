"""Copies versions to a mirror. It is an anonymous client, so it can obtain only public files."""

import asyncio
import contextlib
import logging
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

from mirelay.client import transfers
from mirelay.client.errors import FileRefusedError, NetworkUnavailableError
from mirelay.client.mirrors import get_blob_key, get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import is_checkpoint
from mirelay.operator.archive_reader import ArchiveReader
from mirelay.operator.object_store import ObjectStore
from mirelay.protocol.api import MAX_PAGE_SIZE, SNAPSHOT_INTERVAL
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Archive, Version

_LOST_FILE_RETRY_DELAY_S = 2.0
_OUTAGE_TIMEOUT_S = 60.0
_SLOW_FAILURE_S = 8.0  # Less than the timeout of a replica that reads the archive.

_logger = logging.getLogger(__name__)


class Publisher:
    """With `is_verified`, every object is read back and hashed, and a corrupt one is replaced.

    A file of a version in `archive` joins `lost_keys` if no replica, `archive.url` or any of
    `mirror_urls` supplies it.
    """

    def __init__(
        self,
        client: NetworkClient,
        store: ObjectStore,
        *,
        is_verified: bool,
        archive: Archive | None = None,
        mirror_urls: Sequence[str] = (),
    ) -> None:
        self.uploaded_count = 0
        self._lost_file_retries: dict[str, Callable[[], Awaitable[None]]] = {}  # By key.
        self._archived_count = archive.version_count if archive else 0
        self._reader = ArchiveReader((archive.url, *mirror_urls) if archive else ())
        self._replica_failure: str | None = None  # Of this pass. It may be temporary.
        self._slow_keys: set[str] = set()  # An attempt for each has failed after `_SLOW_FAILURE_S`.
        self._client = client
        self._store = store
        self._is_verified = is_verified
        self._next_version = 0

    @property
    def lost_keys(self) -> list[str]:
        return list(self._lost_file_retries)

    async def retry_lost_files(self) -> None:
        """Request `lost_keys` again until a pass recovers none, since an outage may have ended.

        If a server fails in it, that pass must start `_OUTAGE_TIMEOUT_S` after the last recovery
        or new slow key. A request for a slow key can occupy the server's connections after its
        timeout, so only that pass has them, and after the other keys. They get two such passes,
        because one can coincide with another brief outage.
        """
        deadline, has_retried_slow_keys = time.monotonic() + _OUTAGE_TIMEOUT_S, False
        while keys := self.lost_keys:
            await asyncio.sleep(_LOST_FILE_RETRY_DELAY_S)
            is_overdue = time.monotonic() > deadline
            slow_keys = self._slow_keys.intersection(keys)
            self._reader.failures.clear()
            self._replica_failure = None
            for key in sorted(keys, key=slow_keys.__contains__):
                if is_overdue or key not in slow_keys:
                    await self._lost_file_retries.pop(key)()
            causes = list(filter(None, (*self._reader.failures.values(), self._replica_failure)))
            if len(self.lost_keys) < len(keys) or self._slow_keys.intersection(keys) != slow_keys:
                deadline = time.monotonic() + _OUTAGE_TIMEOUT_S
            elif is_overdue and slow_keys and not has_retried_slow_keys:
                deadline, has_retried_slow_keys = time.monotonic() + _OUTAGE_TIMEOUT_S, True
            elif is_overdue or not (causes or slow_keys):
                return
            elif causes:
                _logger.info("Requesting %d files again: %s", len(keys), "; ".join(causes))

    async def publish_head(self) -> int:
        """Publish what a newcomer needs for the head, and return the head's version."""
        head = (await self._client.get_head()).version
        start = max(head - head % SNAPSHOT_INTERVAL, self._next_version)
        async for version in self.iterate_versions(start, head + 1):
            await self.publish_segments(version)
            if version.version % SNAPSHOT_INTERVAL == 0:
                await self.publish_weights(version)
                await self._delete_snapshot(version.version - 2 * SNAPSHOT_INTERVAL)
            self._next_version = version.version + 1
        return head

    async def publish_segments(self, version: Version) -> None:
        for blob in version.segments:
            await self._publish_file(
                version,
                get_blob_key(blob.hash),
                blob.size_bytes,
                partial(transfers.download_blob, self._client, blob, is_mirrored=True),
                partial(transfers.read_verified_blob, blob.hash),
                has_retry_delay=False,  # `retry_lost_files` has one delay for all segments.
            )

    async def publish_weights(self, version: Version) -> None:
        await self._publish_file(
            version,
            get_weights_key(version),
            (await self._client.get_genesis()).weights.size_bytes,
            partial(transfers.download_weights, self._client, version, is_mirrored=True),
            partial(transfers.read_verified_weights, version.weights_hash),
        )

    async def iterate_versions(self, start: int, stop: int) -> AsyncIterator[Version]:
        while start < stop:
            page = await self._client.get_versions(start, min(stop - start, MAX_PAGE_SIZE))
            if not page:
                raise RequestError(ErrorCode.NOT_FOUND, f"Version {start} does not exist.")
            for version in page:
                yield version
            start += len(page)

    async def _delete_snapshot(self, number: int) -> None:
        """Checkpoints stay, because the store may also be the archive."""
        async for version in self.iterate_versions(max(number, 0), number + 1):
            if not is_checkpoint(version):
                await self._store.delete_object(get_weights_key(version))

    async def _publish_file(
        self,
        version: Version,
        key: str,
        size_bytes: int,
        download: Callable[[Path], Awaitable[object]],
        read_verified: Callable[[Path], object],
        *,
        has_retry_delay: bool = True,
        is_retry: bool = False,
    ) -> None:
        with tempfile.TemporaryDirectory() as name:
            path = Path(name) / "object"
            if await self._store.contains(key):
                with contextlib.suppress(ValueError):
                    await self._verify_object(key, path, read_verified)
                    await self._store.sync_object(key)  # Its writer may have been killed first.
                    return
            if version.source_version < self._archived_count:
                path.write_bytes(b"")
                arguments = (key, path, size_bytes, read_verified)
                start_time = time.monotonic()
                if not (
                    await self._client.mirrors.fetch_file(*arguments) is not None
                    or await self._reader.fetch_file(*arguments)
                    or await self._probe_replicas(key, has_retry_delay, is_retry)
                ):
                    if time.monotonic() - start_time > _SLOW_FAILURE_S:
                        self._slow_keys.add(key)
                    self._lost_file_retries[key] = lambda: self._publish_file(
                        version,
                        key,
                        size_bytes,
                        download,
                        read_verified,
                        has_retry_delay=False,
                        is_retry=True,
                    )
                    return
            await download(path)
            await self._store.upload_object(key, path)
            self.uploaded_count += 1
            await self._verify_object(key, path, read_verified)

    async def _probe_replicas(self, key: str, has_retry_delay: bool, is_retry: bool) -> bool:
        """Return whether a replica serves `key`. A download retries refusals until its timeout."""
        try:
            await self._client.wait_for_file(f"/{key}", has_retry_delay=has_retry_delay)
        except NetworkUnavailableError as error:
            _logger.log(logging.DEBUG if is_retry else logging.WARNING, "%s", error)
            if not isinstance(error, FileRefusedError):
                self._replica_failure = str(error)
            return False
        return True

    async def _verify_object(
        self, key: str, path: Path, read_verified: Callable[[Path], object]
    ) -> None:
        if self._is_verified:
            await self._store.download_object(key, path)
            try:
                await asyncio.to_thread(read_verified, path)
            except ValueError as error:
                raise ValueError(f"{key} in {self._store.location} is corrupt: {error}") from error
