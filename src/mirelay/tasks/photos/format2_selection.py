"""Selects a directory's photos as the first networks of format 2 did, which commit to its hash."""

import os
import tempfile
from pathlib import Path

import numpy as np

from mirelay.tasks.photos.cache import FileRecord, ThumbnailCache
from mirelay.tasks.photos.dataset import PhotoDataset
from mirelay.tasks.photos.decoding import SIGNATURE_BYTES, decode_thumbnail, detect_format
from mirelay.tasks.photos.format1_selection import create_strict_thumbnail
from mirelay.tasks.photos.identity import compute_content_hash
from mirelay.tasks.photos.index import _create_index, compute_photo_hash
from mirelay.tasks.photos.options import PhotoOptions, normalize_class_name
from mirelay.tasks.photos.scanning import scan_directory

_FORMATS = ("JPEG", "PNG", "WEBP", "HEIF", "AVIF", "TIFF", "BMP", "GIF")


def load_format2_photos(directory: Path, options: PhotoOptions) -> PhotoDataset:
    """Omit the files that only later decoders read, and keep those that only later rules skip."""
    names, image_size = options.get_class_names(), options.resolve_preset().image_size
    scan = scan_directory(directory, names, uses_earlier_rules=True)
    directory_names = set(map(normalize_class_name, names))
    records, thumbnails = {}, {}
    for file in scan.files:
        relative_path = Path(os.fsdecode(file.path))
        if names and normalize_class_name(relative_path.parts[0]) not in directory_names:
            continue
        thumbnail = create_strict_thumbnail(directory / relative_path, image_size, _FORMATS)
        if thumbnail and not _is_later_variant(content := (directory / relative_path).read_bytes()):
            thumbnails[photo_hash := compute_photo_hash(decode_thumbnail(thumbnail))] = thumbnail
            records[file.path] = FileRecord(file.stamp, photo_hash, compute_content_hash(content))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        cache = ThumbnailCache(Path(name, "index.sqlite3"), directory)
        cache.write_records(records, thumbnails)
        index = _create_index(
            cache, scan, image_size, is_contributed=False, tries_conversions=False
        )
    hashes, labels = index.photo_hashes, np.array(index.labels, np.int64)
    return PhotoDataset(hashes, labels, lambda item: decode_thumbnail(thumbnails[hashes[item]]))


def _is_later_variant(content: bytes) -> bool:
    """Recognize BigTIFF, and AVIF with a generic major brand."""
    is_generic = (
        content[8:12] in (b"mif1", b"msf1") and detect_format(content[:SIGNATURE_BYTES]) == "AVIF"
    )
    return is_generic or content.startswith((b"II+\0", b"MM\0+"))
