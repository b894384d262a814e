"""Joins a snapshot and the frozen blobs to one safetensors file, without writing it."""

import asyncio
from collections.abc import Mapping

from mirelay.protocol.network import FrozenBlob
from mirelay.replica.serving.channel import FileRange
from mirelay.replica.serving.file_ranges import read_blocks, slice_range
from mirelay.weights.snapshot import decode_header_manifest, encode_header, list_entries

_HEADER_LENGTH_BYTES = 8


async def list_model_parts(
    snapshot: FileRange, blob_files: Mapping[FrozenBlob, FileRange]
) -> list[bytes | FileRange]:
    header_length = int.from_bytes(await _read_prefix(snapshot, _HEADER_LENGTH_BYTES), "little")
    prefix = await _read_prefix(snapshot, _HEADER_LENGTH_BYTES + header_length)
    return await asyncio.to_thread(_locate_tensors, prefix, snapshot, blob_files)


async def _read_prefix(file: FileRange, size_bytes: int) -> bytes:
    return b"".join([block async for block in read_blocks(slice_range(file, 0, size_bytes))])


def _locate_tensors(
    prefix: bytes, snapshot: FileRange, blob_files: Mapping[FrozenBlob, FileRange]
) -> list[bytes | FileRange]:
    manifest = decode_header_manifest(prefix[_HEADER_LENGTH_BYTES:])
    locations = {
        entry.name: (snapshot, len(prefix) + entry.offset) for entry in list_entries(manifest, {})
    }
    dtypes = {}
    for blob, file in blob_files.items():
        for index, offset, dtype in blob.tensors:
            name = manifest.tensors[index].name
            locations[name], dtypes[name] = (file, offset), dtype
    entries = list_entries(manifest, dtypes)
    parts: list[bytes | FileRange] = [encode_header(manifest, entries)]
    for entry in entries:
        file, offset = locations[entry.spec.name]
        parts.append(slice_range(file, offset, offset + entry.spec.byte_count))
    return parts
