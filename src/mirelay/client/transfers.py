"""Chunked and resumable downloads and uploads. Every chunk of a client passes through here."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from blake3 import blake3

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.link import RateMeter
from mirelay.client.mirrors import get_blob_key, get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES, UploadDeclaration
from mirelay.protocol.averages import AVERAGES_PATH
from mirelay.protocol.network import Genesis
from mirelay.protocol.records import Version
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import BlobReference, T
from mirelay.storage.blobs import has_file_hash
from mirelay.storage.files import attribute_full_disk
from mirelay.weights.manifest import Manifest
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import decode_header_manifest, load_weights

MIN_DOWNLOAD_CHUNK_BYTES = 4 * 1024 * 1024
MAX_DOWNLOAD_CHUNK_BYTES = 32 * 1024 * 1024
_TARGET_DOWNLOAD_CHUNK_S = 3.0  # The link is idle for one round trip after each chunk.
PARTIAL_SUFFIX = ".partial"
_HEADER_LENGTH_BYTES = 8
_INITIAL_UPLOAD_CHUNK_BYTES = 256 * 1024
_MIN_UPLOAD_CHUNK_BYTES = 16 * 1024
_TARGET_UPLOAD_CHUNK_S = 1.0  # Bounds the queueing delay of heartbeats on a slow uplink.


def describe_blob(data: bytes) -> BlobReference:
    return BlobReference(blake3(data).hexdigest(), len(data))


def read_verified_blob(blob_hash: str, path: Path) -> bytes:
    data = path.read_bytes()
    if (actual := blake3(data).hexdigest()) != blob_hash:
        raise InvalidResponseError(f"blob has hash {actual}, expected {blob_hash}")
    return data


def verify_blob_file(blob_hash: str, path: Path) -> Path:
    if not has_file_hash(path, blob_hash):
        raise InvalidResponseError(f"blob does not have the expected hash {blob_hash}")
    return path


def read_verified_weights(weights_hash: str, path: Path) -> Weights:
    weights = load_weights(path)
    if (actual := weights.compute_hash()) != weights_hash:
        raise InvalidResponseError(f"weights have hash {actual}, expected {weights_hash}")
    return weights


async def download_blob(
    client: NetworkClient, blob: BlobReference, path: Path, *, is_mirrored: bool = False
) -> bytes:
    """Make `path` a verified copy of `blob`, and return its content.

    Set `is_mirrored` only for a public blob: a mirror must not even learn the hash of another.
    """
    key, read_verified = get_blob_key(blob.hash), partial(read_verified_blob, blob.hash)
    mirror_key = key if is_mirrored else None
    return await _download_file(client, f"/{key}", mirror_key, path, blob.size_bytes, read_verified)


async def download_large_blob(client: NetworkClient, blob: BlobReference, path: Path) -> None:
    """Make `path` a verified copy of the public `blob`, without holding it in memory."""
    key, verify_file = get_blob_key(blob.hash), partial(verify_blob_file, blob.hash)
    await _download_file(client, f"/{key}", key, path, blob.size_bytes, verify_file)


def get_snapshot_url_path(genesis: Genesis, version: Version) -> str:
    """Without the hash, the route adds the frozen blobs."""
    if genesis.frozen_blobs:
        return f"/{get_weights_key(version)}"
    return f"/v1/versions/{version.version}/weights"


async def download_weights(
    client: NetworkClient, version: Version, path: Path, *, is_mirrored: bool = False
) -> Weights:
    """Make `path` a verified snapshot of `version`, and return its weights."""
    # All snapshots of a network have the same header and tensor sizes.
    genesis = await client.get_genesis()
    url_path, size_bytes = get_snapshot_url_path(genesis, version), genesis.weights.size_bytes
    mirror_key = get_weights_key(version) if is_mirrored else None
    read_verified = partial(read_verified_weights, version.weights_hash)
    return await _download_file(client, url_path, mirror_key, path, size_bytes, read_verified)


async def download_average(client: NetworkClient, average_hash: str, path: Path) -> Weights:
    size_bytes = (await client.get_genesis()).weights.size_bytes
    url_path, read = f"{AVERAGES_PATH}/{average_hash}", partial(read_verified_weights, average_hash)
    return await _download_file(client, url_path, None, path, size_bytes, read)


async def fetch_manifest(client: NetworkClient) -> Manifest:
    """Read only the header of version 0. No hash covers that part alone, so it is unverified."""
    blob = (await client.get_genesis()).weights

    async def read_range(start: int, stop: int) -> bytes:
        data, path = b"", f"/{get_blob_key(blob.hash)}"
        while (offset := start + len(data)) < stop:
            byte_count = min(stop - offset, MIN_DOWNLOAD_CHUNK_BYTES)
            data += (await client.get_byte_range(path, offset, byte_count)).data
        return data

    stop = _HEADER_LENGTH_BYTES + int.from_bytes(
        await read_range(0, _HEADER_LENGTH_BYTES), "little"
    )
    if stop > blob.size_bytes:
        raise InvalidResponseError(
            f"blob {blob.hash} of {blob.size_bytes} bytes has a header of {stop}"
        )
    return decode_header_manifest(await read_range(_HEADER_LENGTH_BYTES, stop))


def count_stored_bytes(path: Path) -> int:
    """A partial download counts, so that a restart resumes it even if the head has moved."""
    for candidate in (path, path.with_name(path.name + PARTIAL_SUFFIX)):
        with contextlib.suppress(FileNotFoundError):
            return candidate.stat().st_size
    return 0


async def _download_file(
    client: NetworkClient,
    url_path: str,
    mirror_key: str | None,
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
    if mirror_key is not None:
        result = await client.mirrors.fetch_file(
            mirror_key, partial_path, size_bytes, read_verified
        )
        if result is not None:
            await asyncio.to_thread(partial_path.replace, path)
            return result
    replica_id: int | None = None
    failures: list[str] = []
    # The first pass may only verify local bytes. Each later one starts at the next replica.
    for _ in range(client.replica_count + 1):
        replica_id = await _append_chunks(
            client, url_path, partial_path, size_bytes, replica_id, is_retry=bool(failures)
        )
        try:
            result = await asyncio.to_thread(read_verified, partial_path)
        except ValueError as error:
            os.truncate(partial_path, 0)
            if replica_id is not None:
                failures.append(f"replica {replica_id}: {error}")
                later_ids = [item for item in client.replica_ids if item > replica_id]
                replica_id = (later_ids or client.replica_ids)[0]
        else:
            await asyncio.to_thread(partial_path.replace, path)
            return result
    raise NetworkUnavailableError(f"No replica sent a valid {url_path} ({'; '.join(failures)})")


async def _append_chunks(
    client: NetworkClient,
    url_path: str,
    path: Path,
    size_bytes: int,
    replica_id: int | None,
    *,
    is_retry: bool,
) -> int | None:
    """Extend `path` to `size_bytes`, and return the replica that sent the last chunk.

    A retry stays with one replica while that responds, so a hash mismatch has one suspect.
    """
    downlink = client.link.downlink
    with attribute_full_disk(path), await asyncio.to_thread(path.open, "ab") as file:
        while (offset := file.tell()) < size_bytes:
            byte_count = min(_get_download_chunk_bytes(downlink), size_bytes - offset)
            byte_count = downlink.limit_chunk_bytes(byte_count)
            start_time = await downlink.wait_for_allowance()
            chunk = await client.get_byte_range(
                url_path, offset, byte_count, replica_id, can_switch_replica=not is_retry
            )
            downlink.charge_allowance(len(chunk.data), start_time)
            downlink.record_transfer(len(chunk.data), time.monotonic() - start_time)
            is_switch = not is_retry and len(chunk.data) < byte_count
            replica_id = client.select_fastest_replica() if is_switch else chunk.replica_id
            await asyncio.to_thread(file.write, chunk.data)
            # Python 3.14 buffers 128 KiB, which on a slow link a crash would lose.
            await asyncio.to_thread(file.flush)
    return replica_id


async def upload_segment(
    client: NetworkClient,
    key: SigningKey,
    turn_id: int,
    parent_version: int,
    segment: bytes,
    *,
    on_progress: Callable[[int], None] = lambda received_bytes: None,
    awaits_storage: bool = True,
) -> BlobReference:
    """Store `segment` on the leader, from whatever offset the current leader reports.

    Without `awaits_storage`, it may return once the last bytes are sent. The leader handles them
    before the next request, which gets `segment_missing` if they were lost. Then call this again.
    """
    reference = describe_blob(segment)
    declaration = UploadDeclaration(turn_id, parent_version, reference)
    message = key.sign(client.network_id, Purpose.UPLOAD, declaration)
    uplink = client.link.uplink
    offset = await client.stream_segment(
        message, segment, on_progress, awaits_storage=awaits_storage
    )
    while offset < len(segment):
        chunk = segment[offset : offset + uplink.limit_chunk_bytes(_get_upload_chunk_bytes(uplink))]
        start_time = await uplink.wait_for_allowance()
        uplink.charge_allowance(len(chunk), start_time)
        offset = (await client.upload_chunk(message, offset, chunk)).received_bytes
        uplink.record_transfer(len(chunk), time.monotonic() - start_time)
        on_progress(offset)
    return reference


def _get_upload_chunk_bytes(uplink: RateMeter) -> int:
    if not uplink.is_measured:
        return _INITIAL_UPLOAD_CHUNK_BYTES
    chunk_bytes = _count_bytes_within(uplink, _TARGET_UPLOAD_CHUNK_S)
    return min(max(chunk_bytes, _MIN_UPLOAD_CHUNK_BYTES), MAX_UPLOAD_CHUNK_BYTES)


def _get_download_chunk_bytes(downlink: RateMeter) -> int:
    chunk_bytes = _count_bytes_within(downlink, _TARGET_DOWNLOAD_CHUNK_S)
    return min(max(chunk_bytes, MIN_DOWNLOAD_CHUNK_BYTES), MAX_DOWNLOAD_CHUNK_BYTES)


def _count_bytes_within(meter: RateMeter, duration_s: float) -> int:
    return int((meter.bytes_per_s or 0) * duration_s)
