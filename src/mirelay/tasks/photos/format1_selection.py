"""Selects a directory's photos as the first release did, to whose hash a ledger may commit."""

from pathlib import Path

import numpy as np
from PIL import Image, PngImagePlugin

from mirelay.tasks.photos.dataset import PhotoDataset
from mirelay.tasks.photos.decoding import (
    SIGNATURE_BYTES,
    Pixels,
    create_thumbnail,
    decode_thumbnail,
    detect_format,
)
from mirelay.tasks.photos.index import compute_photo_hash
from mirelay.tasks.photos.options import PhotoOptions, normalize_class_name
from mirelay.tasks.photos.pixels import read_orientation

_FORMATS = ("JPEG", "PNG", "WEBP", "HEIF")
_MAX_PNG_CHUNK_BYTES = 1 << 20


def load_format1_photos(directory: Path, options: PhotoOptions) -> PhotoDataset:
    """Skip only hidden paths, unsupported files, exact copies and photos with several labels."""
    names, image_size = options.get_class_names(), options.resolve_preset().image_size
    class_labels = {normalize_class_name(name): label for label, name in enumerate(names)}
    photos: dict[bytes, tuple[Pixels, set[int]]] = {}
    for path in directory.rglob("*"):
        parts = path.relative_to(directory).parts
        label = class_labels.get(normalize_class_name(parts[0])) if names else 0
        if label is None or any(part.startswith(".") for part in parts) or not path.is_file():
            continue
        thumbnail = create_strict_thumbnail(path, image_size, _FORMATS)
        if thumbnail is not None:
            pixels = decode_thumbnail(thumbnail)
            photos.setdefault(compute_photo_hash(pixels), (pixels, set()))[1].add(label)
    hashes = sorted(key for key, (_, labels) in photos.items() if len(labels) == 1)
    labels = np.array([min(photos[key][1]) for key in hashes], np.int64)
    return PhotoDataset(hashes, labels, lambda index: photos[hashes[index]][0])


def create_strict_thumbnail(path: Path, image_size: int, formats: tuple[str, ...]) -> bytes | None:
    """Earlier releases skipped files with invalid EXIF data or a large compressed PNG chunk."""
    max_chunk_bytes = PngImagePlugin.MAX_TEXT_CHUNK
    PngImagePlugin.MAX_TEXT_CHUNK = _MAX_PNG_CHUNK_BYTES
    try:
        thumbnail = create_thumbnail(path, image_size)
    finally:
        PngImagePlugin.MAX_TEXT_CHUNK = max_chunk_bytes
    if not isinstance(thumbnail, bytes):
        return None
    with path.open("rb") as file:
        if (image_format := detect_format(file.read(SIGNATURE_BYTES))) not in formats:
            return None
    with Image.open(path, formats=[str(image_format)]) as image:
        return thumbnail if read_orientation(image) else None
