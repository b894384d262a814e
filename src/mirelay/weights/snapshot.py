"""Weights as a safetensors file. With its frozen tensors, plain PyTorch loads it."""

import struct
import sys
from collections.abc import Iterator, Mapping
from io import BufferedReader
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from mirelay.weights.manifest import (
    NUMPY_DTYPES,
    SAFETENSORS_DTYPES,
    Manifest,
    TensorRole,
    TensorSpec,
)
from mirelay.weights.model_weights import Weights, compute_frozen_hash, get_little_endian_bytes

SNAPSHOT_FORMAT_VERSION = "1"
_FORMAT_VERSION_KEY = "mirelay.format_version"
_MANIFEST_KEY = "mirelay.manifest"


class SnapshotError(ValueError):
    """A file is not a valid snapshot."""


class _Header(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


class FileEntry(NamedTuple):
    name: str
    spec: TensorSpec  # With the dtype that the file has.
    offset: int  # From the end of the header.


def save_weights(weights: Weights, path: Path) -> None:
    """Write a snapshot to `path`. For an atomic write, use `write_weights` on a temporary file."""
    with path.open("wb") as file:
        write_weights(weights, file)


def write_weights(weights: Weights, file: BinaryIO) -> None:
    file.writelines(iterate_snapshot_parts(weights))


def iterate_snapshot_parts(weights: Weights) -> Iterator[bytes | memoryview]:
    """Yield the bytes of a snapshot, which depend only on `weights`.

    The safetensors writer is not used because it orders metadata keys randomly, and a download
    can only resume on another replica if both replicas serve the same bytes.
    """
    dtypes = {name: array.dtype.name for name, array in weights.frozen.items()}
    yield encode_header(weights.manifest, entries := list_entries(weights.manifest, dtypes))
    tensors = weights.get_tensors()
    for entry in entries:
        yield get_little_endian_bytes(tensors[entry.spec.name])


def list_entries(manifest: Manifest, frozen_dtypes: Mapping[str, str]) -> list[FileEntry]:
    """With a `frozen_hash`, the file has only the frozen tensors of `frozen_dtypes`."""
    specs = [
        msgspec.structs.replace(spec, dtype=frozen_dtypes.get(spec.name, spec.dtype))
        for spec in manifest.tensors
        if spec.name in frozen_dtypes
        or spec.role is not TensorRole.FROZEN
        or not manifest.frozen_hash
    ]
    entries, offset = [], 0
    # Descending item size keeps every tensor aligned without padding, which the format forbids.
    for spec in sorted(specs, key=lambda spec: -np.dtype(spec.dtype).itemsize):
        for name in (spec.name, *spec.aliases):
            entries.append(FileEntry(name, spec, offset))
            offset += spec.byte_count
    return entries


def encode_header(manifest: Manifest, entries: list[FileEntry]) -> bytes:
    header: dict[str, object] = {
        "__metadata__": {
            "format": "pt",
            _FORMAT_VERSION_KEY: SNAPSHOT_FORMAT_VERSION,
            _MANIFEST_KEY: msgspec.json.encode(manifest).decode(),
        }
    }
    for name, spec, offset in entries:
        header[name] = {
            "dtype": SAFETENSORS_DTYPES[spec.dtype],
            "shape": spec.shape,
            "data_offsets": (offset, offset + spec.byte_count),
        }
    header_bytes = msgspec.json.encode(header)
    header_bytes += b" " * (-len(header_bytes) % 8)
    return struct.pack("<Q", len(header_bytes)) + header_bytes


def load_weights(path: Path) -> Weights:
    """Read an untrusted snapshot. The caller compares `compute_hash()` with the expected hash."""
    try:
        with safe_open(path, framework="numpy") as file:
            manifest = _read_manifest(file.metadata() or {})
            entries = list_entries(manifest, dtypes := _read_frozen_dtypes(file, manifest))
            _check_layout(file, entries)
        with path.open("rb") as stream:
            _check_header(stream, encode_header(manifest, entries))
            weights = _read_tensors(stream, manifest, entries)
        if dtypes and compute_frozen_hash(manifest, weights.frozen) != manifest.frozen_hash:
            raise SnapshotError("its frozen tensors differ from its manifest's frozen_hash")
    except (SafetensorError, msgspec.DecodeError, ValueError) as error:
        raise SnapshotError(f"{path} is not a valid weights file: {error}") from error
    return weights


def decode_header_manifest(header: bytes) -> Manifest:
    """Return the manifest in a snapshot's JSON header, which follows the 8 bytes of its length."""
    try:
        return _read_manifest(msgspec.json.decode(header, type=_Header).metadata)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise SnapshotError(f"the header of the weights file is invalid: {error}") from error


def _read_frozen_dtypes(file: Any, manifest: Manifest) -> dict[str, str]:
    """Return the `frozen_dtypes` of a file that has all tensors that `frozen_hash` covers."""
    names = {spec.name for spec in manifest.frozen_specs}
    if not (manifest.frozen_hash and names.issubset(file.keys())):
        return {}
    dtypes = {}
    for spec in manifest.frozen_specs:
        dtype = NUMPY_DTYPES.get(file.get_slice(spec.name).get_dtype(), spec.dtype)
        dtypes[spec.name] = dtype if dtype in manifest.list_storage_dtypes(spec) else spec.dtype
    return dtypes


def _check_header(file: BufferedReader, expected_header: bytes) -> None:
    """The weights hash omits parts of the header, and a replica serves the file as it is."""
    if file.read(len(expected_header)) != expected_header:
        raise SnapshotError("its header differs from the one that its manifest determines")


def _read_manifest(metadata: dict[str, str]) -> Manifest:
    if _MANIFEST_KEY not in metadata:
        raise SnapshotError(f"its metadata has no {_MANIFEST_KEY!r} entry")
    if (version := metadata.get(_FORMAT_VERSION_KEY)) != SNAPSHOT_FORMAT_VERSION:
        raise SnapshotError(f"format version is {version!r}, expected {SNAPSHOT_FORMAT_VERSION!r}")
    return msgspec.json.decode(metadata[_MANIFEST_KEY], type=Manifest)


def _check_layout(file: Any, entries: list[FileEntry]) -> None:
    """Compare the manifest with the stored tensors, which bounds allocation by the file size."""
    specs = {name: spec for name, spec, _ in entries}
    if names := sorted(specs.keys() ^ file.keys()):
        raise SnapshotError(f"tensors {names} are in only one of the file and its manifest")
    for name, spec in specs.items():
        stored = file.get_slice(name)
        actual = (stored.get_dtype(), tuple(stored.get_shape()))
        expected = (SAFETENSORS_DTYPES[spec.dtype], spec.shape)
        if actual != expected:
            raise SnapshotError(f"tensor {name!r} is stored as {actual}, expected {expected}")


def _read_tensors(file: BufferedReader, manifest: Manifest, entries: list[FileEntry]) -> Weights:
    """Read into the final arrays. The safetensors reader copies each tensor and holds the GIL."""
    weights = Weights.allocate(manifest)
    tensors = weights.get_tensors()
    for name, spec, _ in entries:
        if spec.name not in tensors:
            tensors[name] = weights.frozen[name] = np.empty(spec.shape, spec.dtype)
        tensor = tensors[spec.name]
        if name == spec.name:
            if file.readinto(tensor.reshape(-1).view(np.uint8).data) != spec.byte_count:
                raise SnapshotError(f"tensor {name!r} is truncated")
            if sys.byteorder == "big":
                tensor.byteswap(inplace=True)
        # The weights hash covers only canonical tensors, but PyTorch also loads the aliases.
        elif file.read(spec.byte_count) != get_little_endian_bytes(tensor):
            raise SnapshotError(f"alias {name!r} differs from tensor {spec.name!r}")
    return weights
