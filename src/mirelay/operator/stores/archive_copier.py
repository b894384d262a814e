"""Gives each file a verified copy in every store of the archive (journal/bugs/F855-*.md)."""

import asyncio
import logging
import secrets
import tempfile
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path

from mirelay.client.errors import FileRefusedError
from mirelay.client.network_client import NetworkClient
from mirelay.ledger import lineage
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import (
    PublicFile,
    describe_blob,
    describe_segments,
    describe_weights,
)
from mirelay.protocol.records import Version

_logger = logging.getLogger(__name__)


class ArchiveCopier:
    """`stored_sizes` may have the listing of each store. Pass archived versions in their order.

    A file joins `lost_keys` only if each store lacks it or has other content. An unreachable
    store raises `OSError`. Without `is_hashed`, a listed file of the right size counts as intact.
    """

    def __init__(
        self,
        client: NetworkClient,
        stored_sizes: dict[ObjectStore, dict[str, int] | None],
        archived_count: int,
    ) -> None:
        self.uploaded_count = 0
        self.lost_keys: list[str] = []
        self.read_errors: list[str] = []  # Of files that may be intact in a store that answers.
        self._client = client
        self._stored_sizes = stored_sizes
        self._archived_count = archived_count
        self._lost_versions: set[int] = set()  # Archived, and impossible to rebuild.

    def require_no_loss(self, *, is_loss_accepted: bool) -> None:
        if self.read_errors:
            raise OSError(
                "The other archived files are repaired, and nothing more was archived. If a "
                "store keeps failing on one of these, delete it there, so that it counts as "
                "lost:\n" + "\n".join(self.read_errors)
            )
        if self.lost_keys and not is_loss_accepted:
            raise ValueError(
                f"{len(self.lost_keys)} archived files are missing or corrupt in both "
                f"stores.{describe_failed_urls(self._client.mirrors.failed_urls)} "
                "Nothing more was archived. Copy them to either store, or pass "
                "--accept-data-loss to continue without them:\n" + "\n".join(self.lost_keys)
            )

    async def copy_version(self, version: Version, *, is_hashed: bool = True) -> None:
        await self.copy_segments(version, is_hashed=is_hashed)
        await self.copy_checkpoint(version, is_hashed=is_hashed)

    async def copy_segments(self, version: Version, *, is_hashed: bool = True) -> None:
        is_archived = version.version < self._archived_count
        if is_archived and lineage.get_base_version(version) in self._lost_versions:
            self._lost_versions.add(version.version)
        fetch_file = self._fetch_from_mirrors if is_archived else _download_file
        for file in describe_segments(self._client, version):
            if not await self._copy_file(file, fetch_file, is_hashed):
                self._lost_versions.add(version.version)

    async def copy_checkpoint(self, version: Version, *, is_hashed: bool = True) -> None:
        if version.version == 0:
            for item in (await self._client.get_genesis()).frozen_blobs or ():
                await self._copy_file(
                    describe_blob(self._client, item.blob), _download_file, is_hashed
                )
        if lineage.is_checkpoint(version):
            file = await describe_weights(self._client, version)
            if await self._copy_file(file, partial(self._fetch_weights, version), is_hashed):
                self._lost_versions.discard(version.version)

    async def _copy_file(
        self,
        file: PublicFile,
        fetch_file: Callable[[PublicFile, Path], Awaitable[bool]],
        is_hashed: bool,
    ) -> bool:
        """Return False if no store has an intact copy, and `fetch_file` supplies none."""
        listed_stores = [
            store
            for store, sizes in self._stored_sizes.items()
            if (await store.find_size(file.key) if sizes is None else sizes.get(file.key))
            == file.size_bytes
        ]
        if not is_hashed and len(listed_stores) == len(self._stored_sizes):
            return True
        with tempfile.TemporaryDirectory() as directory:
            source_path, copy_path = Path(directory, "source"), Path(directory, "copy")
            intact_stores, read_errors = [], {}
            for store in listed_stores:
                try:
                    await _verify_object(store, file, copy_path)
                except (OSError, ValueError) as error:
                    _logger.warning("%s", error)
                    if isinstance(error, OSError):
                        read_errors[store] = error
                else:
                    await store.sync_object(file.key)  # Its writer may have been killed first.
                    await asyncio.to_thread(copy_path.replace, source_path)
                    intact_stores.append(store)
            if not intact_stores and not await fetch_file(file, source_path):
                for store, read_error in read_errors.items():
                    await _require_readable_store(store, copy_path)
                    self.read_errors.append(f"{file.key}: {read_error}")
                if not read_errors:
                    self.lost_keys.append(file.key)
                return False
            for store, sizes in self._stored_sizes.items():
                if store not in intact_stores:
                    await store.upload_object(file.key, source_path)
                    await _verify_object(store, file, copy_path)
                    if sizes is not None:
                        sizes[file.key] = file.size_bytes
                    self.uploaded_count += 1
        return True

    async def _fetch_from_mirrors(self, file: PublicFile, path: Path) -> bool:
        """The client's mirrors include the archive's previous URLs."""
        await asyncio.to_thread(path.touch)
        arguments = (file.key, path, file.size_bytes, file.read_verified)
        return await self._client.mirrors.fetch_last_copy(*arguments) is not None

    async def _fetch_weights(self, version: Version, file: PublicFile, path: Path) -> bool:
        if version.source_version < self._archived_count:
            if await self._fetch_from_mirrors(file, path):
                return True
            if version.version in self._lost_versions:
                return False
            try:  # A download would retry the refusals until its timeout.
                await self._client.wait_for_file(f"/{file.key}")
            except FileRefusedError:
                return False
        return await _download_file(file, path)


def describe_failed_urls(urls: Iterable[str]) -> str:
    return "".join(f" {url} failed, and may still have them." for url in sorted(urls))


async def _require_readable_store(store: ObjectStore, path: Path) -> None:
    key = f"v1/probes/{secrets.token_hex(16)}"
    await store.upload_object(key, key.encode())
    try:
        await store.download_object(key, path)
    finally:
        await store.delete_object(key)


async def _download_file(file: PublicFile, path: Path) -> bool:
    await file.download(path)
    return True


async def _verify_object(store: ObjectStore, file: PublicFile, path: Path) -> None:
    await store.download_object(file.key, path)
    try:
        await asyncio.to_thread(file.read_verified, path)
    except ValueError as error:
        raise ValueError(f"{file.key} in {store.location} is corrupt: {error}") from error
