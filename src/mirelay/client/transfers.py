"""Chunked, verified and resumable downloads and uploads."""

import asyncio
import os
import time
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES, UploadDeclaration
from mirelay.protocol.records import Version
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import BlobReference, T
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import load_weights

DOWNLOAD_CHUNK_BYTES = 4 * 1024 * 1024
PARTIAL_SUFFIX = ".partial"
_INITIAL_UPLOAD_CHUNK_BYTES = 256 * 1024
_MIN_UPLOAD_CHUNK_BYTES = 16 * 1024
_TARGET_UPLOAD_CHUNK_S = 1.0


def describe_blob(data: bytes) -> BlobReference:
    return BlobReference(blake3(data).hexdigest(), len(data))


async def download_blob(client: NetworkClient, blob: BlobReference, path: Path) -> bytes:
    """Make `path` a verified copy of `blob`, and return its content."""

    def read_verified(candidate: Path) -> bytes:
        data = candidate.read_bytes()
        if (actual := blake3(data).hexdigest()) != blob.hash:
            raise InvalidResponseError(f"blob has hash {actual}, expected {blob.hash}")
        return data

    url_path = f"/v1/blobs/{blob.hash}"
    return await _download_file(client, url_path, path, blob.size_bytes, read_verified)


async def download_weights(client: NetworkClient, version: Version, path: Path) -> Weights:
    """Make `path` a verified snapshot of `version`, and return its weights."""

    def read_verified(candidate: Path) -> Weights:
        weights = load_weights(candidate)
        if (actual := weights.compute_hash()) != version.weights_hash:
            raise InvalidResponseError(
                f"weights have hash {actual}, expected {version.weights_hash}"
            )
        return weights

    # All snapshots of a network have the same header and tensor sizes.
    size_bytes = (await client.get_genesis()).weights.size_bytes
    url_path = f"/v1/versions/{version.version}/weights"
    return await _download_file(client, url_path, path, size_bytes, read_verified)


async def _download_file(
    client: NetworkClient,
    url_path: str,
    path: Path,
    size_bytes: int,
    read_verified: Callable[[Path], T],
) -> T:
    """Resume or restart the download until `read_verified` raises no ValueError.

    The files need no fsync, because every use verifies them.
    """
    partial_path = path.with_name(path.name + PARTIAL_SUFFIX)
    try:
        await asyncio.to_thread(path.replace, partial_path)
    except FileNotFoundError:
        partial_path.touch()
    replica_id: int | None = None
    failures = []
    # The first pass may only verify local bytes. Each later one starts at the next replica.
    for _ in range(client.replica_count + 1):
        replica_id = await _append_chunks(client, url_path, partial_path, size_bytes, replica_id)
        try:
            result = await asyncio.to_thread(read_verified, partial_path)
        except ValueError as error:
            os.truncate(partial_path, 0)
            if replica_id is not None:
                failures.append(f"replica {replica_id}: {error}")
                replica_id = (replica_id + 1) % client.replica_count
        else:
            await asyncio.to_thread(partial_path.replace, path)
            return result
    raise NetworkUnavailableError(f"No replica sent a valid {url_path} ({'; '.join(failures)})")


async def _append_chunks(
    client: NetworkClient, url_path: str, path: Path, size_bytes: int, replica_id: int | None
) -> int | None:
    """Extend `path` to `size_bytes`, and return the replica that sent the last chunk.

    The download stays with one replica while that responds, so a hash mismatch has one suspect.
    """
    with await asyncio.to_thread(path.open, "ab") as file:
        while (offset := file.tell()) < size_bytes:
            byte_count = min(DOWNLOAD_CHUNK_BYTES, size_bytes - offset)
            chunk = await client.get_byte_range(url_path, offset, byte_count, replica_id)
            replica_id = chunk.replica_id
            await asyncio.to_thread(file.write, chunk.data)
    return replica_id


async def upload_segment(
    client: NetworkClient, key: SigningKey, turn_id: int, segment: bytes
) -> BlobReference:
    """Store `segment` on the leader, from whatever offset the current leader reports."""
    reference = await asyncio.to_thread(describe_blob, segment)
    declaration = key.sign(client.network_id, Purpose.UPLOAD, UploadDeclaration(turn_id, reference))
    offset, chunk_bytes = 0, _INITIAL_UPLOAD_CHUNK_BYTES
    while offset < len(segment):
        start_time = time.monotonic()
        chunk = segment[offset : offset + chunk_bytes]
        offset = (await client.upload_chunk(declaration, offset, chunk)).received_bytes
        # Short chunks bound the queueing delay of heartbeats on a slow uplink.
        if time.monotonic() - start_time < _TARGET_UPLOAD_CHUNK_S / 2:
            chunk_bytes = min(4 * chunk_bytes, MAX_UPLOAD_CHUNK_BYTES)
        elif time.monotonic() - start_time > _TARGET_UPLOAD_CHUNK_S * 2:
            chunk_bytes = max(chunk_bytes // 2, _MIN_UPLOAD_CHUNK_BYTES)
    return reference
