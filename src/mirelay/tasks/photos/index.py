"""Builds and updates the index of a photo directory. This module does not import torch."""

import contextlib
import functools
import itertools
import os
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from blake3 import blake3
from PIL import Image

from mirelay.tasks.data.selection import Review, get_active_review
from mirelay.tasks.photos.cache import (
    DamagedCacheError,
    FileRecord,
    ThumbnailCache,
    get_cache_path,
    is_damage_error,
    remove_cache,
)
from mirelay.tasks.photos.decoding import (
    Pixels,
    SkipReason,
    create_thumbnail,
    decode_thumbnail,
    has_16_bit_samples,
)
from mirelay.tasks.photos.identity import compute_content_hash
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.photos.pixels import DECODER_ERRORS
from mirelay.tasks.photos.scanning import PhotoFile, Scan, SkippedPath, scan_directory
from mirelay.tasks.photos.similarity import SIGNATURE_BYTES, compute_signature, find_originals
from mirelay.tasks.task import TaskError
from mirelay.weights.parallel import get_core_count

MAX_CACHE_BYTES = 2 << 30

# The 8-bit levels of 10 and 12 bits out of 16 reach 3 and 15, and JPEG adds its error.
_MAX_BLACK_LEVEL, _MAX_12_BIT_LEVEL = 5, 18
_MAX_THREAD_COUNT = 8
_FILES_PER_COMMIT = 128  # An interruption loses at most this many files.

# These can end without a change to the file, so every update tries the file again.
_TEMPORARY_REASONS = (SkipReason.UNREADABLE, SkipReason.NO_HEIC_DECODER, SkipReason.REVIEWED)


_PhotoKey = tuple[bytes, bytes]  # The hashes of the thumbnail and of the content.
IndexProgress = Callable[[int, int], None]  # Receives the finished and the total file count.


class EmptyIndexError(TaskError):
    """A directory has no usable photo."""


@dataclass(frozen=True)
class PhotoIndex:
    """The distinct photos of a directory, ordered by hash, which is independent of their paths."""

    photo_hashes: Sequence[bytes]  # Of the thumbnails.
    content_hashes: Sequence[bytes]
    aliases: Mapping[bytes, bytes]  # From each other hash of a photo or a copy to its content hash.
    paths: Sequence[bytes]
    copy_paths: Mapping[bytes, Sequence[bytes]]  # Of each photo and its copies, by content hash.
    labels: Sequence[int]
    file_stamps: Sequence[int]  # The hash of each `PhotoFile`.
    skipped_paths: Sequence[SkippedPath]
    cache: ThumbnailCache
    image_size: int
    is_contributed: bool
    pixel_format: str = "jpeg"

    def read_pixels(self, index: int) -> Pixels:
        """A damaged thumbnail must not end a turn, so its source file replaces it."""
        with contextlib.suppress(
            sqlite3.DatabaseError, *DECODER_ERRORS, Image.DecompressionBombError
        ):
            pixels = decode_thumbnail(self.cache.read_thumbnail(self.photo_hashes[index]))
            if compute_photo_hash(pixels) == self.photo_hashes[index]:
                return pixels
        path = self.cache.directory / os.fsdecode(self.paths[index])
        thumbnail = create_thumbnail(path, self.image_size, self.pixel_format)
        if (
            isinstance(thumbnail, SkipReason)
            or compute_content_hash(path.read_bytes()) != self.content_hashes[index]
        ):
            raise TaskError(f"the thumbnail of {path} is damaged, and that file has changed")
        return decode_thumbnail(thumbnail)


def compute_photo_hash(pixels: Pixels) -> bytes:
    """Identify a thumbnail. The same file can give another one with another version of Pillow."""
    return blake3(pixels.tobytes()).digest(16)


def update_index(
    directory: Path,
    options: PhotoOptions,
    on_progress: IndexProgress | None = None,
    *,
    is_contributed: bool = False,
    checks_pages: bool = False,
) -> PhotoIndex:
    """Decode the files that are new or changed. `on_progress` may raise to cancel the update."""
    image_size, class_names = options.resolve_preset().image_size, options.get_class_names()
    scan = scan_directory(directory, class_names, is_contributed=is_contributed)
    pixel_format = options.get_pixel_format()
    cache_path = get_cache_path(directory, image_size, class_names, pixel_format)

    def update_cache() -> PhotoIndex:
        cache = ThumbnailCache(cache_path, directory)
        if checks_pages:
            cache.check_pages()
        cache.verify_checksums()
        new_files = _remove_outdated_records(cache, _interleave_classes(scan.files))
        _decode_files(cache, directory, new_files, image_size, pixel_format, on_progress)
        cache.add_missing_signatures(_convert_thumbnail)
        _remove_excluded_copies(cache)
        cache.add_missing_checksums()
        index = _create_index(cache, scan, image_size, is_contributed)
        if not index.photo_hashes:
            raise EmptyIndexError(
                _describe_empty_index(directory, class_names, index.skipped_paths)
            )
        return replace(index, pixel_format=pixel_format)

    try:
        try:
            return update_cache()
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # It can quote the schema.
            if not is_damage_error(error):
                raise
            remove_cache(cache_path)
            return update_cache()
    except sqlite3.DatabaseError as error:
        raise TaskError(f"cannot write the photo index {cache_path}: {error}") from error


def find_black_photos(cache: ThumbnailCache, *, is_unscaled: bool = False) -> set[bytes]:
    """Return the hashes of the almost black thumbnails, or with `is_unscaled` of 16-bit files only.

    A file does not state whether its values have 10, 12 or 16 bits, so they cannot be scaled.
    """
    signatures = cache.read_signatures()
    cells = np.frombuffer(b"".join(signatures.values()), np.uint8).reshape(-1, SIGNATURE_BYTES)
    levels = {
        photo_hash: _decode_cached_thumbnail(cache.read_thumbnail(photo_hash)).max()
        for photo_hash in itertools.compress(signatures, cells.max(axis=1) <= _MAX_12_BIT_LEVEL)
    }
    hashes = {key for key, level in levels.items() if level <= _MAX_BLACK_LEVEL and not is_unscaled}
    for path, (_, result, _) in cache.read_records().items() if levels else ():
        if (
            isinstance(result, bytes)
            and levels.get(result, 255) <= _MAX_12_BIT_LEVEL
            and has_16_bit_samples(cache.directory / os.fsdecode(path))
        ):
            hashes.add(result)
    return hashes


def _interleave_classes(files: Sequence[PhotoFile]) -> list[PhotoFile]:
    """The index may be too small for all files. It then has a random sample of each class."""
    counters = defaultdict[int, Iterator[int]](itertools.count)
    shuffled = sorted(files, key=lambda file: blake3(file.path).digest())
    return sorted(shuffled, key=lambda file: next(counters[file.label]))


def _convert_thumbnail(thumbnail: bytes) -> bytes:
    """Return the signature of a cached thumbnail."""
    return compute_signature(_decode_cached_thumbnail(thumbnail))


def _decode_cached_thumbnail(thumbnail: bytes) -> Pixels:
    try:
        return decode_thumbnail(thumbnail)
    except (*DECODER_ERRORS, Image.DecompressionBombError) as error:
        raise DamagedCacheError(f"a thumbnail cannot be decoded: {error}") from error


def _remove_outdated_records(cache: ThumbnailCache, files: Sequence[PhotoFile]) -> list[PhotoFile]:
    """Return the files that are left without a complete record."""
    stamps, records = {file.path: file.stamp for file in files}, cache.read_records()
    review = get_active_review()
    outdated_paths = {
        path
        for path, record in records.items()
        if stamps.get(path) != record.stamp
        or record.result in _TEMPORARY_REASONS
        or any(map(review.is_excluded, record))
    }
    if outdated_paths:
        cache.remove_records(outdated_paths)
    complete_paths = {
        path
        for path, record in records.items()
        if record.content_hash or isinstance(record.result, SkipReason)
    } - outdated_paths
    # Incomplete records are first, because completing them is exempt from `MAX_CACHE_BYTES`.
    pending_files = (file for file in files if file.path not in complete_paths)
    return sorted(pending_files, key=lambda file: file.path not in records)


def _remove_excluded_copies(cache: ThumbnailCache) -> None:
    """Erase the resized and re-encoded copies of excluded photos."""
    if not (excluded := list(get_active_review().excluded_signatures)):
        return
    signatures, count = cache.read_signatures(), len(excluded)
    originals = find_originals(
        [*excluded, *signatures.values()], is_contributed=True, reference_count=count
    )
    hashes = {
        key for key, index in zip(signatures, originals[count:], strict=True) if index < count
    }
    if hashes:
        records = {
            path: FileRecord(record.stamp, SkipReason.REVIEWED)
            for path, record in cache.read_records().items()
            if record.result in hashes
        }
        cache.remove_records(records)
        cache.write_records(records, {})


def _decode_files(
    cache: ThumbnailCache,
    directory: Path,
    files: Sequence[PhotoFile],
    image_size: int,
    pixel_format: str,
    on_progress: IndexProgress | None,
) -> None:
    old_records = cache.read_records() if files else {}
    decode_file = functools.partial(
        _decode_file, directory, image_size, pixel_format, old_records, get_active_review()
    )
    # Pillow releases the interpreter lock while it decodes and resizes.
    executor = ThreadPoolExecutor(min(get_core_count(), _MAX_THREAD_COUNT), "photo-index")
    try:
        for start in range(0, len(files), _FILES_PER_COMMIT):
            if cache.get_size_bytes() >= MAX_CACHE_BYTES and files[start].path not in old_records:
                break
            batch = files[start : start + _FILES_PER_COMMIT]
            records, thumbnails = {}, {}
            for file, (record, thumbnail) in zip(
                batch, executor.map(decode_file, batch), strict=True
            ):
                records[file.path] = record
                if thumbnail and isinstance(record.result, bytes):
                    thumbnails[record.result] = thumbnail
                if on_progress is not None:
                    on_progress(start + len(records), len(files))
            cache.write_records(records, thumbnails)
    finally:
        executor.shutdown(cancel_futures=True)


def _decode_file(
    directory: Path,
    image_size: int,
    pixel_format: str,
    old_records: Mapping[bytes, FileRecord],
    review: Review,
    file: PhotoFile,
) -> tuple[FileRecord, bytes | None]:
    """Return the record and any new thumbnail.

    An old record keeps its thumbnail's hash, which a state directory may list as used.
    """
    path, thumbnail = directory / os.fsdecode(file.path), None
    if (record := old_records.get(file.path)) is None:
        result = create_thumbnail(path, image_size, pixel_format)
        if isinstance(result, SkipReason):
            return FileRecord(file.stamp, result), None
        thumbnail = result
        record = FileRecord(file.stamp, compute_photo_hash(decode_thumbnail(thumbnail)))
    with contextlib.suppress(OSError):  # The next update retries an incomplete record.
        record = record._replace(content_hash=compute_content_hash(path.read_bytes()))
    if any(map(review.is_excluded, record)):
        return FileRecord(file.stamp, SkipReason.REVIEWED), None
    return record, thumbnail


def _create_index(
    cache: ThumbnailCache,
    scan: Scan,
    image_size: int,
    is_contributed: bool,
    tries_conversions: bool = True,
) -> PhotoIndex:
    cache.begin_snapshot()
    records = cache.read_records()
    skipped_paths = list(scan.skipped_paths)
    # Files that share either hash are copies. The first one's two hashes are the key of all.
    keys: dict[bytes, _PhotoKey] = {}
    copies: dict[_PhotoKey, list[PhotoFile]] = {}
    black_hashes = find_black_photos(cache) if is_contributed else set()
    for file in scan.files:
        _, result, content_hash = records.get(file.path) or FileRecord("", SkipReason.CACHE_FULL)
        if isinstance(result, SkipReason):
            skipped_paths.append(SkippedPath(file.path, result))
        elif result in black_hashes:
            skipped_paths.append(SkippedPath(file.path, SkipReason.BLACK))
        elif content_hash is None:
            skipped_paths.append(SkippedPath(file.path, SkipReason.UNREADABLE))
        else:
            key = keys.get(content_hash) or keys.get(result) or (result, content_hash)
            keys[content_hash] = key
            keys.setdefault(result, key)
            copies.setdefault(key, []).append(file)
    photos = {}
    # The operator's labels are trusted, because a small detail can decide the class.
    ambiguous_keys = _find_ambiguous_photos(cache, copies) if is_contributed else set()
    for key, files in sorted(copies.items()):
        if key in ambiguous_keys or len({file.label for file in files}) > 1:
            skipped_paths += [SkippedPath(file.path, SkipReason.AMBIGUOUS_CLASS) for file in files]
        else:
            photos[key] = files[0]
            skipped_paths += [SkippedPath(file.path, SkipReason.DUPLICATE) for file in files[1:]]
    originals = _find_similar_photos(cache, photos, is_contributed, tries_conversions)
    skipped_paths += [SkippedPath(photos.pop(key).path, SkipReason.SIMILAR) for key in originals]
    keys = {alias: originals.get(key, key) for alias, key in keys.items()}
    copy_paths: dict[bytes, list[bytes]] = {}
    for key, files in copies.items():
        copy_paths.setdefault(originals.get(key, key)[1], []).extend(file.path for file in files)
    return PhotoIndex(
        photo_hashes=[photo_hash for photo_hash, _ in photos],
        content_hashes=[content_hash for _, content_hash in photos],
        aliases={alias: key[1] for alias, key in keys.items() if key in photos and alias != key[1]},
        paths=[file.path for file in photos.values()],
        copy_paths=copy_paths,
        labels=[file.label for file in photos.values()],
        file_stamps=list(map(hash, photos.values())),
        skipped_paths=sorted(skipped_paths),
        cache=cache,
        image_size=image_size,
        is_contributed=is_contributed,
    )


def _find_ambiguous_photos(
    cache: ThumbnailCache, copies: Mapping[_PhotoKey, Sequence[PhotoFile]]
) -> set[_PhotoKey]:
    """Return the photos that have an inexact copy in another class."""
    labels = {key: {file.label for file in files} for key, files in sorted(copies.items())}
    if len(set[int]().union(*labels.values())) < 2:
        return set()
    originals = _find_similar_photos(
        cache, {key: copies[key][0]._replace(label=0) for key in labels}, is_contributed=True
    )
    for key, original in originals.items():
        labels[original] |= labels[key]
    return {key for key in labels if len(labels[originals.get(key, key)]) > 1}


def _find_similar_photos(
    cache: ThumbnailCache,
    photos: Mapping[_PhotoKey, PhotoFile],
    is_contributed: bool,
    tries_conversions: bool = True,
) -> dict[_PhotoKey, _PhotoKey]:
    """Map copies to originals within each class."""
    signatures, originals = cache.read_signatures(), {}
    keys_by_label: dict[int, list[_PhotoKey]] = {}
    for key, file in photos.items():
        keys_by_label.setdefault(file.label, []).append(key)
    for keys in keys_by_label.values():
        # A signature is missing while another process is indexing.
        class_signatures = [
            signatures.get(photo_hash) or _convert_thumbnail(cache.read_thumbnail(photo_hash))
            for photo_hash, _ in keys
        ]
        indices = find_originals(class_signatures, tries_conversions, is_contributed=is_contributed)
        for key, index in zip(keys, indices, strict=True):
            if keys[index] != key:
                originals[key] = keys[index]
    return originals


def _describe_empty_index(
    directory: Path, class_names: Sequence[str], skipped_paths: Sequence[SkippedPath]
) -> str:
    message = f"{directory} has no usable photos"
    if class_names:
        message += f" in subdirectories named {', '.join(class_names)}"
    counts = Counter(skipped.reason for skipped in skipped_paths)
    return message + "".join(f"; {count} skipped: {reason}" for reason, count in counts.items())
