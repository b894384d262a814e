"""Photo datasets: an indexed directory, or a pack, which is one safetensors file of thumbnails."""

import copy
import json
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Self

import numpy as np
import safetensors.numpy
import torch
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.data.packs import read_pack_tensors
from mirelay.tasks.photos.decoding import Pixels
from mirelay.tasks.photos.index import PhotoIndex, compute_photo_hash, update_index
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.photos.similarity import SIGNATURE_BYTES, compute_signature, find_originals
from mirelay.tasks.task import Batch, ExampleIds, Indices, TaskError

PACK_FORMAT_VERSION = 1

_METADATA_KEY = "mirelay_photos"
_SIGNATURE_TYPE = np.dtype([("label", "<i8"), ("cells", f"V{SIGNATURE_BYTES}")])


class PhotoDataset:
    """A directory and its pack have the same examples and fingerprint.

    A pack has no `index`. Its ids are its thumbnails' hashes, which are aliases in a directory.
    """

    def __init__(
        self,
        photo_hashes: Sequence[bytes],
        labels: Indices,
        read_pixels: Callable[[int], Pixels],
        index: PhotoIndex | None = None,
    ) -> None:
        self._index = index
        self._photo_hashes = photo_hashes
        self.labels = labels
        self.file_stamps = None if index is None else np.array(index.file_stamps, np.int64)
        self.file_paths = None if index is None else index.paths
        self._read_pixels = read_pixels

    def __len__(self) -> int:
        return len(self.labels)

    def release_removed_photos(self) -> None:
        """Afterwards, reading a photo that was deleted since the load raises `TaskError`."""
        if self._index is not None:
            self._index.cache.restart_snapshot()

    def read_images(self, indices: Indices) -> Pixels:
        """Return an array of shape (examples, size, size, 3)."""
        return np.stack([self._read_pixels(index) for index in indices.tolist()])

    def load_batch(self, indices: Indices) -> Batch:
        """The images stay 8-bit, because the gate holds thousands of them at a time."""
        return {
            "images": torch.from_numpy(self.read_images(indices)),
            "labels": torch.from_numpy(self.labels[indices]),
        }

    def compute_fingerprint(self) -> str:
        return blake3(
            b"".join(self._photo_hashes) + self.labels.astype("<i8").tobytes()
        ).hexdigest()

    def get_example_ids(self) -> ExampleIds:
        return _convert_hashes(self._index.content_hashes if self._index else self._photo_hashes)

    def get_example_aliases(self) -> tuple[ExampleIds, ExampleIds]:
        aliases = self._index.aliases if self._index else {}
        return _convert_hashes(aliases.keys()), _convert_hashes(aliases.values())

    def read_signatures(self) -> NDArray[np.void]:
        cached = self._index.cache.read_signatures() if self._index else {}
        cells = (
            cached.get(photo_hash) or compute_signature(self._read_pixels(index))
            for index, photo_hash in enumerate(self._photo_hashes)
        )
        return np.array(list(zip(self.labels, cells, strict=True)), _SIGNATURE_TYPE)

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        combined, count = np.concatenate([signatures, self.read_signatures()]), len(signatures)
        is_contributed = self._index is not None and self._index.is_contributed
        originals = np.array(
            find_originals(combined["cells"].tolist(), is_contributed=is_contributed)
        )
        return np.flatnonzero(originals[count:] < count)

    def get_sources(self, indices: Indices) -> Indices:
        """Return the rank of each example's top-level subdirectory or, in a pack, its label."""
        if self._index is None:
            return self.labels[indices]
        names = [path.partition(b"/")[0] if b"/" in path else b"" for path in self._index.paths]
        return np.unique(names, return_inverse=True)[1].astype(np.int64)[indices]


def _convert_hashes(hashes: Iterable[bytes]) -> ExampleIds:
    return np.frombuffer(b"".join(digest[:8] for digest in hashes), "<u8")


class LabelledPhotoDataset(PhotoDataset):
    def get_groups(self, indices: Indices) -> Indices:
        return self.labels[indices]

    def replace_labels(self, labels: Indices) -> Self:
        """Return a dataset that shares the photos of this one."""
        dataset = copy.copy(self)
        dataset.labels = labels
        return dataset


def load_photos(
    path: Path,
    options: PhotoOptions,
    *,
    is_contributed: bool = False,
) -> PhotoDataset:
    dataset_type = LabelledPhotoDataset if options.get_class_names() else PhotoDataset
    if path.is_file():
        images, labels = _read_pack(path, options)
        photo_hashes = [compute_photo_hash(pixels) for pixels in images]
        return dataset_type(photo_hashes, labels, images.__getitem__)
    index = update_index(path, options, is_contributed=is_contributed)
    return dataset_type(
        index.photo_hashes, np.array(index.labels, np.int64), index.read_pixels, index
    )


def write_pack(dataset: PhotoDataset, options: PhotoOptions, path: Path) -> None:
    """Write pixels and labels only: no file name, date, location or other metadata."""
    images = dataset.read_images(np.arange(len(dataset)))
    metadata = {_METADATA_KEY: _describe_pack(options)}
    safetensors.numpy.save_file({"images": images, "labels": dataset.labels}, path, metadata)


def _describe_pack(options: PhotoOptions) -> str:
    return json.dumps(
        {
            "format_version": PACK_FORMAT_VERSION,
            "image_size": options.resolve_preset().image_size,
            "class_names": options.get_class_names(),
        }
    )


def _read_pack(path: Path, options: PhotoOptions) -> tuple[Pixels, Indices]:
    metadata = {_METADATA_KEY: _describe_pack(options)}
    images, labels = read_pack_tensors(path, "photo", metadata, "images", "labels")
    size, label_count = options.resolve_preset().image_size, len(options.get_class_names()) or 1
    if (
        (images.dtype, images.shape) != (np.uint8, (labels.size, size, size, 3))
        or (labels.dtype, labels.ndim) != (np.int64, 1)
        or not (labels.size and 0 <= labels.min() <= labels.max() < label_count)
    ):
        raise TaskError(
            f"{path} has {images.dtype} images of shape {images.shape} and {labels.dtype} labels "
            f"of shape {labels.shape}; expected uint8 images of shape (N, {size}, {size}, 3) and "
            f"N > 0 int64 labels from 0 to {label_count - 1}"
        )
    return images, labels
