"""Selects a directory's photos as the first release did, to whose hash a ledger may commit."""

from pathlib import Path

import numpy as np

from mirelay.tasks.photos.dataset import PhotoDataset
from mirelay.tasks.photos.decoding import Pixels, create_thumbnail, decode_thumbnail, detect_format
from mirelay.tasks.photos.index import compute_photo_hash
from mirelay.tasks.photos.options import PhotoOptions, normalize_class_name

_FORMATS = ("JPEG", "PNG", "WEBP", "HEIF")
_SIGNATURE_BYTES = 12


def load_format1_photos(directory: Path, options: PhotoOptions) -> PhotoDataset:
    """Skip only hidden paths, other formats, exact copies and photos with several labels."""
    names, image_size = options.get_class_names(), options.resolve_preset().image_size
    class_labels = {normalize_class_name(name): label for label, name in enumerate(names)}
    photos: dict[bytes, tuple[Pixels, set[int]]] = {}
    for path in directory.rglob("*"):
        parts = path.relative_to(directory).parts
        label = class_labels.get(normalize_class_name(parts[0])) if names else 0
        if label is None or any(part.startswith(".") for part in parts) or not path.is_file():
            continue
        if isinstance(thumbnail := create_thumbnail(path, image_size), bytes) and _has_format(path):
            pixels = decode_thumbnail(thumbnail)
            photos.setdefault(compute_photo_hash(pixels), (pixels, set()))[1].add(label)
    hashes = sorted(key for key, (_, labels) in photos.items() if len(labels) == 1)
    labels = np.array([min(photos[key][1]) for key in hashes], np.int64)
    return PhotoDataset(hashes, labels, lambda index: photos[hashes[index]][0])


def _has_format(path: Path) -> bool:
    with path.open("rb") as file:
        return detect_format(file.read(_SIGNATURE_BYTES)) in _FORMATS
