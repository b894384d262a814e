"""Lists the items of a dataset with the readers that a turn uses. It does not import torch."""

import functools
import io
import os
import wave
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.data.selection import EXAMPLE_ID_BYTES, DataSelection, get_parent_path
from mirelay.tasks.photos.decoding import (
    SIGNATURE_BYTES,
    SkipReason,
    create_thumbnail,
    detect_format,
)
from mirelay.tasks.photos.index import EmptyIndexError, update_index
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES, PhotoOptions
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.sequences.comparison import skip_duplicates
from mirelay.tasks.sequences.examples import Example, ExampleReader, is_pack
from mirelay.tasks.sequences.options import SEQUENCE_SUFFIXES
from mirelay.tasks.sequences.readers import create_reader
from mirelay.tasks.speech.audio import SAMPLE_RATE
from mirelay.tasks.task import TaskError, parse_options

_THUMBNAIL_SIZE = 256


class Item(NamedTuple):
    """A photo, a recording, a text file, or a record, whose `path` ends with its line number."""

    path: bytes
    album: bytes
    """Its directory, or the file of a record."""
    ids: frozenset[bytes] = frozenset()
    """Of its examples and their copies. An unlabelled photo has none."""
    copy_paths: tuple[bytes, ...] = ()
    """Of the skipped copies of a photo."""
    albums: frozenset[bytes] = frozenset()
    """Of its copies."""
    is_used: bool = True
    is_skipped: bool = False
    """Such a record only gives its exclusion the current line number."""
    label: str = ""
    has_own_label: bool = False
    """From a decision, and not only from its directory."""
    stamp: str = ""
    text: str = ""
    media_type: str = ""
    read_media: Callable[[], bytes | str] = str
    """A string is the reason for a failure."""
    fingerprints: bytes = b""


def list_items(task: TaskSpecification, data_path: Path, selection: DataSelection) -> list[Item]:
    """Also erase the thumbnails of excluded photos from the index."""
    fields = msgspec.json.decode(task.options_json)
    with selection.activate():
        if task.name in SEQUENCE_SUFFIXES and not is_pack(data_path):
            return list(_iterate_sequences(create_reader(task.name, fields), data_path))
        if task.name not in PHOTO_OPTION_TYPES or not data_path.is_dir():
            raise TaskError(
                f"Cannot review {data_path} for the task {task.name!r}: expected the files of a "
                "built-in task for photos, chat or speech."
            )
        options = parse_options(task.name, fields, PHOTO_OPTION_TYPES[task.name])
        return sorted(_iterate_photos(data_path, options, selection), key=lambda item: item.path)


def _iterate_photos(root: Path, options: PhotoOptions, selection: DataSelection) -> Iterator[Item]:
    def create_item(path: bytes, stamp: str) -> Item:
        def read_thumbnail() -> bytes | str:
            return create_thumbnail(root / os.fsdecode(path), _THUMBNAIL_SIZE)

        album = get_parent_path(path)
        return Item(path, album, stamp=stamp, media_type="image/jpeg", read_media=read_thumbnail)

    class_names = options.get_class_names()
    files = scan_directory(root, class_names, is_contributed=True).files
    stamps = {file.path: file.stamp for file in files}
    ambiguous_paths = set()
    with suppress(EmptyIndexError):
        index = update_index(root, options, is_contributed=True)
        ids = {digest: {digest[:EXAMPLE_ID_BYTES]} for digest in index.content_hashes}
        for alias, digest in index.aliases.items():
            ids[digest].add(alias[:EXAMPLE_ID_BYTES])
        for path, digest, label in zip(
            index.paths, index.content_hashes, index.labels, strict=True
        ):
            item = create_item(path, stamps.get(path, ""))
            copy_paths = tuple(other for other in index.copy_paths[digest] if other != path)
            yield item._replace(
                ids=frozenset(ids[digest]),
                copy_paths=copy_paths,
                albums=frozenset(map(get_parent_path, copy_paths)),
                label=(class_names or [""])[label],
                has_own_label=bool(selection.review.find_class_name(path, item.stamp)),
            )
        ambiguous_paths = {
            path for path, reason in index.skipped_paths if reason is SkipReason.AMBIGUOUS_CLASS
        }
    if class_names:  # A label confirms its photo, so the directory needs no confirmation.
        declined = selection.declined_directories
        with replace(selection.ignore_confirmations(), declined_directories=declined).activate():
            files = scan_directory(root, (), is_contributed=True).files
            sorted_files = scan_directory(root, class_names, is_contributed=True).files
        labels = {file.path: class_names[file.label] for file in sorted_files}
        for path, stamp, _ in files:
            is_unused = path not in stamps or path in ambiguous_paths
            if is_unused and _is_photo(root / os.fsdecode(path)):
                # Its directory's class replaces the model's suggestion.
                yield create_item(path, stamp)._replace(is_used=False, label=labels.get(path, ""))


def _is_photo(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as file:
        return detect_format(file.read(SIGNATURE_BYTES)) is not None
    return False


def _iterate_sequences(reader: ExampleReader, data_path: Path) -> Iterator[Item]:
    reader.collects_fingerprints = True
    reader.read_path(data_path)
    skip_duplicates(reader)
    hashes = defaultdict[tuple[bytes, int], list[bytes]](list)
    for digest, location in reader.locations.items():
        hashes[location].append(digest)

    def get_album(path: bytes, line_number: int) -> bytes:
        return path if line_number else get_parent_path(path)

    albums = defaultdict[bytes, set[bytes]](set)  # By id.
    for location, ids in reader.content_ids.items():
        for content_id in () if location in hashes else ids:
            albums[content_id].add(get_album(*location))
        if location[1] and location not in hashes:
            yield Item(b"%s:%d" % location, location[0], frozenset(ids), is_skipped=True)
    for (path, line_number), digests in hashes.items():
        first, *others = (reader.examples[digest] for digest in digests)
        tokens = [*first.tokens, *(token for item in others for token in item.tokens[1:])]
        yield Item(
            b"%s:%d" % (path, line_number) if line_number else path,
            get_album(path, line_number),
            frozenset(reader.content_ids[path, line_number]),
            albums=frozenset(albums.get(digests[0][:EXAMPLE_ID_BYTES], ())),
            text=reader.decode_tokens(tokens),
            media_type="audio/wav" if len(first.samples) else "",
            read_media=functools.partial(_encode_wav, first),
            fingerprints=reader.fingerprints.get((path, line_number), b""),
        )


def _encode_wav(example: Example) -> bytes:
    with wave.open(content := io.BytesIO(), "wb") as file:
        file.setparams((1, example.samples.itemsize, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(example.samples.tobytes())
    return content.getvalue()
