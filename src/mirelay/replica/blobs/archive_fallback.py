"""Fetches the segments of archived versions for a log that lacks the entry which archived them.

That entry has the archive's URLs, so a copy of them is kept outside the log.
"""

import asyncio
import logging
import tempfile
from functools import partial
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec

from mirelay.client import mirrors
from mirelay.protocol.records import Archive
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.archive_selector import ArchiveSelector
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.blobs import BlobStore, has_file_hash
from mirelay.storage.files import TEMPORARY_SUFFIX, write_file_atomically

_CHECK_INTERVAL_S = 0.2
_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class _Network(msgspec.Struct):
    archive: Archive | None = None


class ArchiveFallback:
    """A failure is only logged, because the operator can copy the segments instead."""

    def __init__(
        self,
        core: ReplicaCore,
        directory: DataDirectory,
        store: BlobStore,
        peer_session: aiohttp.ClientSession,
    ) -> None:
        self._core = core
        self._directory = directory
        self._store = store
        self._peer_session = peer_session
        self._selector = ArchiveSelector()
        self._stored_urls: tuple[str, ...] = ()
        self._queried_index = 0

    async def run(self) -> NoReturn:
        """Store the applied URLs, whose entry a salvage can lose."""
        while True:
            if self._core.is_serving:
                await self._store_urls(self._core.get_ledger().state.archive)
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def learn_urls(self, peer_url: str, release_index: int) -> None:
        """Store the URLs of a peer that has released a blob at `release_index`."""
        if release_index <= self._queried_index:
            return
        try:
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._peer_session.get(f"{peer_url}/v1/network", raise_for_status=True) as response,
            ):
                network = msgspec.json.decode(await response.read(), type=_Network)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            _logger.debug("Cannot read the archive's URL from %s: %r", peer_url, error)
        else:
            await self._store_urls(network.archive)
            self._queried_index = max(self._queried_index, release_index)

    async def fetch_blob(self, blob: BlobReference) -> bool:
        """Return whether the log may lack the release of `blob`, and the archive supplied it."""
        name = self._core.inventory.find_missing_name(blob.hash)
        if name is None or not self._core.node.may_lack_release(name.entry_index):
            return False
        try:
            text = await asyncio.to_thread(self._directory.archive_url_path.read_text, "utf-8")
            return await self._selector.fetch_file(text.split(), partial(self._download_blob, blob))
        except (OSError, ValueError) as error:
            _logger.debug("No archive supplies blob %s: %r", blob.hash, error)
            return False

    async def _download_blob(self, blob: BlobReference, base_url: str) -> bool:
        with tempfile.NamedTemporaryFile(
            suffix=TEMPORARY_SUFFIX, prefix=".", dir=self._directory.snapshot_directory
        ) as file:
            path, url = Path(file.name), f"{base_url}/{mirrors.get_blob_key(blob.hash)}"
            async with mirrors.create_mirror_session() as session:
                await mirrors.append_from_url(
                    session, url, path, blob.size_bytes, timeout_s=_TIMEOUT_S
                )
            if not await asyncio.to_thread(has_file_hash, path, blob.hash):
                raise mirrors.MirrorError(f"{url} is corrupt")
            return await asyncio.to_thread(self._store.put_file, path) == blob.hash

    async def _store_urls(self, archive: Archive | None) -> None:
        if archive is None or archive.urls == self._stored_urls:
            return
        path = self._directory.archive_url_path
        try:
            await asyncio.to_thread(write_file_atomically, path, "\n".join(archive.urls).encode())
            self._stored_urls = archive.urls
        except OSError as error:
            _logger.debug("Cannot write %s: %r", path, error)
