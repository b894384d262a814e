"""Obtains, verifies and maps a network's frozen blobs, once for each client."""

import asyncio
import logging
import mmap
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from weakref import WeakKeyDictionary

import filelock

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

_logger = logging.getLogger(__name__)


@dataclass
class _MappedBlobs:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    mappings: dict[FrozenBlob, mmap.mmap] = field(default_factory=dict)
    tensors: dict[str, Array] | None = None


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
                await asyncio.to_thread(create_directory, directory)
                path = directory / f"{blob.blob.hash}.frozen"
                async with filelock.AsyncFileLock(path.with_suffix(".lock")):
                    blobs.mappings[blob] = map_file(await _obtain_blob(client, blob, path))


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
