"""Obtains and maps a network's frozen blobs once for each client, and keeps them intact."""

import asyncio
import contextlib
import logging
import mmap
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from weakref import WeakKeyDictionary

import filelock
from blake3 import blake3

from mirelay.client.hub import find_hub_url, list_cached_paths
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import (
    PARTIAL_SUFFIX,
    count_stored_bytes,
    download_large_blob,
    verify_blob_file,
)
from mirelay.protocol.network import FrozenBlob
from mirelay.storage.blobs import has_file_hash
from mirelay.storage.files import create_directory
from mirelay.weights.frozen import map_file, view_frozen_tensors
from mirelay.weights.manifest import Manifest
from mirelay.weights.model_weights import Array

_MIN_ANNOUNCED_BYTES = 10**7
_VERIFICATION_INTERVAL_S = 600.0  # A disk can return other bytes for an unchanged file.
_REPAIR_CHUNK_BYTES = 1 << 20

_logger = logging.getLogger(__name__)


class FrozenWeightsError(Exception):
    """A mapping has been damaged, so every result that was computed from it may be wrong."""


class _Verification:
    """Records that the mapping of `path` is intact now."""

    def __init__(self, path: Path) -> None:
        self.path, self._time = path, time.monotonic()
        self._stamp = self._read_stamp()

    def is_outdated(self) -> bool:
        is_expired = time.monotonic() - self._time > _VERIFICATION_INTERVAL_S
        return is_expired or self._read_stamp() != self._stamp

    def _read_stamp(self) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):
            return (status := self.path.stat()).st_ino, status.st_mtime_ns
        return None


@dataclass
class _MappedBlobs:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    mappings: dict[FrozenBlob, mmap.mmap] = field(default_factory=dict)
    verifications: dict[FrozenBlob, _Verification] = field(default_factory=dict)
    tensors: dict[str, Array] | None = None
    damaged_path: Path | None = None  # It stays set after a repair.


_mapped_blobs = WeakKeyDictionary[NetworkClient, _MappedBlobs]()


async def fetch_frozen_tensors(
    client: NetworkClient, manifest: Manifest, directory: Path
) -> dict[str, Array]:
    await fetch_frozen_blobs(client, directory)
    if (blobs := _mapped_blobs[client]).tensors is None:
        blobs.tensors = view_frozen_tensors(manifest, blobs.mappings)
    return blobs.tensors


async def fetch_frozen_blobs(client: NetworkClient, directory: Path) -> None:
    """Download to `directory` those that neither `client` nor the Hugging Face cache has."""
    blobs = _mapped_blobs.setdefault(client, _MappedBlobs())
    for blob in (await client.get_genesis()).frozen_blobs or ():
        async with blobs.lock:
            if blob not in blobs.mappings:
                path = await _obtain_locked_blob(client, blob, directory)
                blobs.mappings[blob] = map_file(path)
                blobs.verifications[blob] = _Verification(path)


async def repair_frozen_blobs(client: NetworkClient, directory: Path) -> None:
    """Overwrite damage in the private mapping, of which all models and weights are views."""
    blobs = _mapped_blobs.setdefault(client, _MappedBlobs())
    for blob, mapping in list(blobs.mappings.items()):
        async with blobs.lock:
            if blobs.verifications[blob].is_outdated():
                verification = _Verification(blobs.verifications[blob].path)
                if await asyncio.to_thread(_compute_hash, mapping) != blob.blob.hash:
                    blobs.damaged_path = verification.path
                    _logger.warning("Repairing the frozen weights of %s.", verification.path)
                    path = await _obtain_locked_blob(client, blob, directory)
                    await asyncio.to_thread(_copy_differences, path, mapping)
                blobs.verifications[blob] = verification


async def verify_frozen_blobs(client: NetworkClient, *, computes_hashes: bool) -> None:
    """Raise `FrozenWeightsError` if a mapping has been repaired, or has a wrong hash now."""
    blobs = _mapped_blobs.setdefault(client, _MappedBlobs())
    for blob, mapping in list(blobs.mappings.items()) if computes_hashes else ():
        if await asyncio.to_thread(_compute_hash, mapping) != blob.blob.hash:
            blobs.damaged_path = blobs.verifications[blob].path
    if blobs.damaged_path is not None:
        raise FrozenWeightsError(f"the frozen weights of {blobs.damaged_path} were damaged")


def _compute_hash(mapping: mmap.mmap) -> str:
    return blake3(memoryview(mapping), max_threads=blake3.AUTO).hexdigest()


def _copy_differences(path: Path, mapping: mmap.mmap) -> None:
    with path.open("rb") as file:
        while chunk := file.read(_REPAIR_CHUNK_BYTES):
            if mapping[(region := slice(file.tell() - len(chunk), file.tell()))] != chunk:
                mapping[region] = chunk


async def _obtain_locked_blob(client: NetworkClient, blob: FrozenBlob, directory: Path) -> Path:
    await asyncio.to_thread(create_directory, directory)
    path = directory / f"{blob.blob.hash}.frozen"
    async with filelock.AsyncFileLock(path.with_suffix(".lock")):
        return await _obtain_blob(client, blob, path)


async def _obtain_blob(client: NetworkClient, blob: FrozenBlob, path: Path) -> Path:
    reference, partial_path = blob.blob, path.with_name(path.name + PARTIAL_SUFFIX)
    for candidate in (path, *await asyncio.to_thread(list_cached_paths, blob)):
        if await asyncio.to_thread(has_file_hash, candidate, reference.hash):
            return candidate
    await asyncio.to_thread(path.unlink, missing_ok=True)  # Truncation would end its other readers.
    if (size_bytes := reference.size_bytes - count_stored_bytes(path)) >= _MIN_ANNOUNCED_BYTES:
        _logger.warning("Downloading %d MB of frozen weights, once.", size_bytes // 10**6)
    if blob.hub_file and (url := find_hub_url(blob.hub_file)):
        verify_file = partial(verify_blob_file, reference.hash)
        if await client.mirrors.fetch_hub_file(
            url, partial_path, reference.size_bytes, verify_file
        ):
            return await asyncio.to_thread(partial_path.replace, path)
    await download_large_blob(client, reference, path)
    return path
