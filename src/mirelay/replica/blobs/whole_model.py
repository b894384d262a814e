"""Joins a snapshot and the frozen blobs to one safetensors file, without writing it."""

import os
from collections.abc import Mapping
from pathlib import Path

from mirelay.protocol.network import FrozenBlob
from mirelay.replica.serving.channel import FileRange
from mirelay.weights.snapshot import decode_header_manifest, encode_header, list_entries

_HEADER_LENGTH_BYTES = 8


def list_model_parts(
    snapshot_path: Path, blob_paths: Mapping[FrozenBlob, Path]
) -> list[bytes | FileRange]:
    """The caller has verified all files."""
    with snapshot_path.open("rb") as file:
        header = file.read(int.from_bytes(file.read(_HEADER_LENGTH_BYTES), "little"))
        manifest, data_offset = decode_header_manifest(header), file.tell()
    locations = {
        entry.name: (snapshot_path, data_offset + entry.offset)
        for entry in list_entries(manifest, {})
    }
    dtypes = {}
    for blob, path in blob_paths.items():
        for index, offset, dtype in blob.tensors:
            name = manifest.tensors[index].name
            locations[name], dtypes[name] = (path, offset), dtype
    entries = list_entries(manifest, dtypes)
    parts: list[bytes | FileRange] = [encode_header(manifest, entries)]
    for entry in entries:
        path, offset = locations[entry.spec.name]
        parts.append(FileRange(os.fsencode(path), offset, offset + entry.spec.byte_count))
    return parts
