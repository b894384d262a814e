"""Stores the selection of each data directory in the state directory, so for one network.

A decision also applies under every other path to the same files (journal/data-selection.md).
"""

import os
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import filelock
import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.contributor.state import StateDirectory, StateError, StateFile
from mirelay.storage.files import lock_files, write_file_atomically
from mirelay.tasks.data.selection import (
    DataSelection,
    Exclusion,
    RelatedSelection,
    Review,
    get_parent_path,
    matches_any_pattern,
)
from mirelay.tasks.photos.cache import list_indexed_directories

DECISION_FILE_PATTERNS = ("selection-*.json", "review-*.json")
_NO_DECISIONS_NAME = "selection-none.json"  # A copy shows that the old machine had no other file.
_SAMPLE_COUNT = 16


class Origin(msgspec.Struct, frozen=True):
    """The directory for which a selection was made."""

    path: bytes
    file_sizes: dict[bytes, int]  # Of a sample, by relative path. They identify a moved directory.
    successor_key: str = ""  # Of the record that has continued this one since a move.
    inode: tuple[int, int] | None = None  # With its device. A rename keeps it.

    def count_matching_files(self, root: Path) -> int:
        count = 0
        for path, size_bytes in self.file_sizes.items():
            with suppress(OSError):
                count += (root / os.fsdecode(path)).stat().st_size == size_bytes
        return count

    def matches_directory(self, root: Path) -> bool:
        return 2 * self.count_matching_files(root) >= max(len(self.file_sizes), 1)


class _SelectionFile(StateFile, frozen=True):
    selection: DataSelection
    origin: Origin | None = None  # Version 0.4.0 stored none.
    link_paths: frozenset[bytes] = frozenset()
    label_scan_keys: bytes = b""
    label_scan_ns: int = 0  # Unused. Files from before F2199 have it, and must still open.


class _ReviewFile(StateFile, frozen=True):
    review: Review


class DecisionRecord(NamedTuple):
    """The two files of one path of DATA."""

    selection: DataSelection
    origin: Origin | None = None
    link_paths: frozenset[bytes] = frozenset()  # They have led to DATA, and can get a new target.
    label_scan_keys: bytes = b""  # Of all files' stamps, when the labels were last located.


def get_record_key(data_path: Path) -> str:
    return _hash_path(data_path.resolve())


def get_data_root(data_path: Path) -> Path:
    """Return the directory to which the paths of a selection are relative."""
    return (data_path if data_path.is_dir() else data_path.parent).resolve()


def load_records(
    directory: StateDirectory, data_path: Path | None = None
) -> dict[str, DecisionRecord]:
    """Return the records that can apply to `data_path`, or by default all.

    If `data_path` is the new name of a directory, it first receives a copy of that one's record.
    The original stays, for any later directory at the old path.
    If `data_path` passes through a link, its record stores that path.
    """
    records = {key: _load_record(directory, key) for key in _list_record_keys(directory)}
    if data_path is None:
        return records
    own_key, link_path = get_record_key(data_path), _get_unresolved_root(data_path)
    if own_key in records and data_path.is_dir() and link_path != get_data_root(data_path):

        def add_link_path(record: DecisionRecord) -> DecisionRecord:
            return record._replace(link_paths=record.link_paths | {bytes(link_path)})

        if bytes(link_path) not in records[own_key].link_paths:
            update_record(directory, own_key, add_link_path)
    current = {
        key: record
        for key, record in records.items()
        if not (record.origin and record.origin.successor_key in records)
    }
    if own_key not in current and data_path.is_dir():
        for key, record in current.items():
            origin = record.origin
            if origin and not os.path.lexists(origin.path) and origin.matches_directory(data_path):
                _copy_record(directory, key, data_path, origin)
                return load_records(directory, data_path)
    return current | ({own_key: records[own_key]} if own_key in records else {})


def load_selection(directory: StateDirectory, data_path: Path) -> DataSelection:
    return combine_records(load_records(directory, data_path), data_path)


def combine_records(records: dict[str, DecisionRecord], data_path: Path) -> DataSelection:
    """Return the record of `data_path`, with all that the other records decide about its files."""
    own_key = get_record_key(data_path)
    selection = records.get(own_key, DecisionRecord(DataSelection())).selection
    contents: list[Exclusion] = list(selection.pattern_contents)
    related_selections = []
    for key, record in records.items():
        if key == own_key:
            continue
        other, dropped = record.selection, selection.dropped_patterns
        contents += other.review.exclusions
        contents += [item for item in other.pattern_contents if item.path not in dropped]
        if (related := relate_record(key, record, data_path)) is None:
            continue
        kept_patterns = other.exclude_patterns - dropped
        related = replace(related, selection=replace(other, exclude_patterns=kept_patterns))
        related_selections.append(related)
    review = replace(selection.review, other_exclusions=tuple(contents))
    return replace(selection, review=review, related_selections=tuple(related_selections))


def relate_record(key: str, record: DecisionRecord, data_path: Path) -> RelatedSelection | None:
    """Return how the paths of `data_path` map to those of `record`, or None if they do not."""
    root, (selection, origin, link_paths, _) = get_data_root(data_path), record
    for ancestor in (root, *root.parents):
        if get_record_key(ancestor) == key:
            return RelatedSelection(selection, outer_prefix=_get_prefix(root, ancestor))
    if get_record_key(data_path) == key:
        return RelatedSelection(selection)
    # A stored path can have become a link, or its link can have another target.
    for stored_path in sorted(link_paths.union([origin.path] if origin else [])):
        path = Path(os.fsdecode(stored_path))
        target = Path(os.path.realpath(path))
        if target == path and stored_path not in link_paths:
            continue
        if root.is_relative_to(target):
            return RelatedSelection(selection, outer_prefix=_get_prefix(root, target))
        if target.is_relative_to(root):
            return RelatedSelection(selection, inner_prefix=_get_prefix(target, root))
    if origin is None:
        if _hash_path(_get_unresolved_root(data_path)) == key:
            return RelatedSelection(selection)
        # Version 0.4.0 stored the path only with the thumbnails.
        paths = (path for path in list_indexed_directories() if _hash_path(path) == key)
        names = selection.confirmed_directories or frozenset()
        is_same = _has_common_files(names, root, next(paths, root))
        return RelatedSelection(selection, has_unknown_root=not is_same)
    if (origin_path := Path(os.fsdecode(origin.path))).is_relative_to(root):
        return RelatedSelection(selection, inner_prefix=_get_prefix(origin_path, root))
    if origin.matches_directory(root):
        return RelatedSelection(selection)
    if origin_path.exists():
        return None
    # It may have moved to an unknown location, such as a subdirectory of `root`.
    has_layout = _has_layout(selection, origin, root)
    return RelatedSelection(selection, has_unknown_root=True, has_same_layout=has_layout)


def _has_layout(selection: DataSelection, origin: Origin, root: Path) -> bool:
    """Return whether `root` can be the lost directory `origin`, with other files."""
    names = selection.confirmed_directories or set(map(get_parent_path, origin.file_sizes))
    if names - {b""}:
        return _has_common_files(names, root, root)
    # Any directory can have files at its top, and file systems reuse inode numbers.
    patterns = selection.include_patterns or frozenset([b"*"])
    if origin.inode == read_inode(root) or Path(os.fsdecode(origin.path)).name == root.name:
        with suppress(OSError):
            return any(matches_any_pattern(os.fsencode(p.name), patterns) for p in root.iterdir())
    return False


def read_inode(path: Path) -> tuple[int, int]:
    """A missing directory has the inode 0."""
    with suppress(OSError):
        return (status := path.stat()).st_dev, status.st_ino
    return 0, 0


def _has_common_files(directories: Set[bytes], root: Path, original_root: Path) -> bool:
    """Return whether most `directories` have a file of `original_root` in `root` too.

    A directory is confirmed for the files directly in it. Its name alone says little, because each
    DATA of a classifier has the same classes.
    """

    def has_common_file(name: str) -> bool:
        with suppress(OSError), os.scandir(original_root / name) as entries:
            files = (item for item in entries if item.is_file() and not item.name.startswith("."))
            sizes = {os.fsencode(f.name): f.stat().st_size for f in islice(files, _SAMPLE_COUNT)}
            return Origin(b"", sizes).count_matching_files(root / name) > 0
        return False

    names = sorted(directories - {b""})
    sample = names[:: max(1, len(names) // _SAMPLE_COUNT)]
    return 2 * sum(has_common_file(os.fsdecode(name)) for name in sample) > len(sample)


def read_decision_stamps(directory: StateDirectory) -> set[tuple[int, int, int]]:
    """The result changes with each pattern, confirmation and decision of `mirelay review`."""
    statuses = map(Path.stat, _list_decision_files(directory))
    return {(item.st_ino, item.st_size, item.st_mtime_ns) for item in statuses}


def update_record(
    directory: StateDirectory, key: str, update: Callable[[DecisionRecord], DecisionRecord]
) -> None:
    """Apply `update` to the stored record, so that no other process's decision is overwritten."""
    with lock_files(directory.path):
        new = update(old := _load_record(directory, key))
        for path, content, old_content in zip(
            _list_record_paths(directory, key), *map(_split_record, (new, old)), strict=True
        ):
            if content != old_content or (new != old and not path.exists()):
                write_file_atomically(path, msgspec.json.encode(content), mode=0o600)


def record_absent_decisions(directory: StateDirectory) -> None:
    if not (_list_decision_files(directory) or (directory.path / _NO_DECISIONS_NAME).exists()):
        with suppress(OSError):  # Without it, a move only needs `key restore --new-data`.
            directory.write_file(_NO_DECISIONS_NAME, StateFile())


def list_missing_decision_files(directory: StateDirectory) -> list[str]:
    """Each record has both of its files, unless version 0.4.0 was the last to write it."""
    keys = _list_record_keys(directory)
    if not (keys or (directory.path / _NO_DECISIONS_NAME).exists()):
        return list(DECISION_FILE_PATTERNS)
    paths = (path for key in keys for path in _list_record_paths(directory, key))
    return [path.name for path in paths if not path.exists()]


def update_review(directory: StateDirectory, key: str, update: Callable[[Review], Review]) -> None:
    def replace_review(record: DecisionRecord) -> DecisionRecord:
        review = update(record.selection.review)
        return record._replace(selection=replace(record.selection, review=review))

    update_record(directory, key, replace_review)


def save_selection(directory: StateDirectory, data_path: Path, selection: DataSelection) -> None:
    """The decisions of `mirelay review` stay unchanged."""

    def replace_selection(record: DecisionRecord) -> DecisionRecord:
        return record._replace(selection=replace(selection, review=record.selection.review))

    update_record(directory, get_record_key(data_path), replace_selection)


@contextmanager
def lock_review(directory: StateDirectory, data_path: Path) -> Iterator[None]:
    path = directory.path / f"review-{get_record_key(data_path)}.lock"
    try:
        lock = filelock.FileLock(path).acquire(blocking=False)
    except filelock.Timeout as error:
        raise StateError(f"Another `mirelay review` of {data_path} is running.") from error
    with lock:
        yield


def _copy_record(directory: StateDirectory, key: str, data_path: Path, origin: Origin) -> None:
    new_key, new_origin = (
        get_record_key(data_path),
        replace(origin, path=bytes(data_path.resolve()), inode=read_inode(data_path)),
    )
    update_record(
        directory, new_key, lambda _: _load_record(directory, key)._replace(origin=new_origin)
    )
    old_origin = replace(origin, successor_key=new_key)
    update_record(directory, key, lambda record: record._replace(origin=old_origin))


def _hash_path(path: Path) -> str:
    return blake3(bytes(path)).hexdigest(16)


def _get_unresolved_root(data_path: Path) -> Path:
    return Path(os.path.abspath(data_path if data_path.is_dir() else data_path.parent))  # noqa: PTH100


def _list_decision_files(directory: StateDirectory) -> list[Path]:
    paths = (path for pattern in DECISION_FILE_PATTERNS for path in directory.path.glob(pattern))
    return [path for path in paths if path.name != _NO_DECISIONS_NAME]


def _list_record_keys(directory: StateDirectory) -> list[str]:
    return sorted({path.stem.partition("-")[2] for path in _list_decision_files(directory)})


def _list_record_paths(directory: StateDirectory, key: str) -> tuple[Path, Path]:
    return directory.path / f"review-{key}.json", directory.path / f"selection-{key}.json"


def _load_record(directory: StateDirectory, key: str) -> DecisionRecord:
    content = directory.read_file(f"selection-{key}.json", _SelectionFile)
    content = content or _SelectionFile(DataSelection())
    review = directory.read_file(f"review-{key}.json", _ReviewFile) or _ReviewFile(Review())
    selection = replace(content.selection, review=review.review)
    return DecisionRecord(selection, content.origin, content.link_paths, content.label_scan_keys)


def _split_record(record: DecisionRecord) -> tuple[_ReviewFile, _SelectionFile]:
    selection = replace(record.selection, review=Review(), related_selections=())
    return (
        _ReviewFile(record.selection.review),
        _SelectionFile(selection, record.origin, record.link_paths, record.label_scan_keys),
    )


def _get_prefix(path: Path, ancestor: Path) -> bytes:
    return b"".join(os.fsencode(name) + b"/" for name in path.relative_to(ancestor).parts)
