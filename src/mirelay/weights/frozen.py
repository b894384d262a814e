"""Stores frozen tensors in blobs, and maps them from there (docs/formats.md#frozen-blobs)."""

import mmap
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from mirelay.protocol.network import FrozenBlob, HubFile
from mirelay.protocol.types import BlobReference
from mirelay.weights.manifest import NUMPY_DTYPES, Manifest
from mirelay.weights.model_weights import (
    Array,
    Weights,
    get_little_endian_bytes,
    has_equal_values,
)

_ALIGNMENT_BYTES = 64
_HEADER_LENGTH_BYTES = 8
_MIN_USED_SHARE = 0.5  # Of a hub file, whose other bytes every machine would download in vain.

_TensorLocation = tuple[int, int, str]


def map_file(path: Path) -> mmap.mmap:
    """With a read-only mapping, a task's write would end the process."""
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)


def view_frozen_tensors(
    manifest: Manifest, mappings: Mapping[FrozenBlob, mmap.mmap]
) -> dict[str, Array]:
    return {
        manifest.tensors[index].name: np.ndarray(
            manifest.tensors[index].shape, dtype, mapping, offset
        )
        for blob, mapping in mappings.items()
        for index, offset, dtype in blob.tensors
    }


def write_frozen_blobs(
    weights: Weights, directory: Path, hub_paths: Mapping[HubFile, Path]
) -> dict[FrozenBlob, Path]:
    """Return files with all frozen tensors. Those that no hub file has go to `directory`."""
    manifest = weights.manifest
    remaining = {
        index: weights.frozen[spec.name]
        for index, spec in enumerate(manifest.tensors)
        if spec.name in weights.frozen
    }
    blobs = {}
    for hub_file, path in hub_paths.items():
        matches = _match_tensors(manifest, remaining, path)
        if sum(matches.values()) >= _MIN_USED_SHARE * path.stat().st_size:
            blobs[FrozenBlob(_describe_file(path), tuple(sorted(matches)), hub_file)] = path
            for index, _, _ in matches:
                del remaining[index]
    if remaining:
        locations = _write_tensors(remaining, path := directory / "frozen")
        blobs[FrozenBlob(_describe_file(path), locations)] = path
    return blobs


def _match_tensors(
    manifest: Manifest, tensors: Mapping[int, Array], path: Path
) -> dict[_TensorLocation, int]:
    """Match by value, because libraries rename tensors. Return the size at each location."""
    indices_by_shape = defaultdict(list)
    for index, tensor in tensors.items():
        indices_by_shape[tensor.shape].append(index)
    matches = {}
    for offset, stored in _iterate_aligned_tensors(path):
        for index in list(indices := indices_by_shape[stored.shape]):
            dtypes = manifest.list_storage_dtypes(manifest.tensors[index])
            if stored.dtype in dtypes and has_equal_values(tensors[index], stored):
                matches[index, offset, stored.dtype.name] = stored.nbytes
                indices.remove(index)
    return matches


def _iterate_aligned_tensors(path: Path) -> Iterator[tuple[int, Array]]:
    """Early safetensors files have misaligned tensors, from which torch cannot compute."""
    mapping = map_file(path)
    start = _HEADER_LENGTH_BYTES + int.from_bytes(mapping[:_HEADER_LENGTH_BYTES], "little")
    for entry in msgspec.json.decode(mapping[_HEADER_LENGTH_BYTES:start]).values():
        if entry and "data_offsets" in entry and (dtype := NUMPY_DTYPES.get(entry["dtype"])):
            offset = start + entry["data_offsets"][0]
            if offset % np.dtype(dtype).itemsize == 0:
                yield offset, np.ndarray(entry["shape"], dtype, mapping, offset)


def _write_tensors(tensors: Mapping[int, Array], path: Path) -> tuple[_TensorLocation, ...]:
    locations = []
    with path.open("wb") as file:
        for index, tensor in tensors.items():
            locations.append((index, file.tell(), tensor.dtype.name))
            file.write(get_little_endian_bytes(tensor))
            file.write(bytes(_ALIGNMENT_BYTES - tensor.nbytes % _ALIGNMENT_BYTES))
    return tuple(locations)


def _describe_file(path: Path) -> BlobReference:
    return BlobReference(blake3().update_mmap(path).hexdigest(), path.stat().st_size)
