"""Stores the selection of each data directory in the state directory, so for one network."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import filelock
import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.contributor.state import StateDirectory, StateError, StateFile
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.data.selection import DataSelection, Review

_REVIEW_PATTERN = "review-*.json"


class _SelectionFile(StateFile, frozen=True):
    selection: DataSelection


class _ReviewFile(StateFile, frozen=True):
    """It is separate, so that no other command can overwrite a decision."""

    review: Review


def load_selection(directory: StateDirectory, data_path: Path) -> DataSelection:
    content = directory.read_file(_get_file_name("selection", data_path), _SelectionFile)
    selection = DataSelection() if content is None else content.selection
    files = {
        path.name: directory.read_file(path.name, _ReviewFile)
        for path in directory.path.glob(_REVIEW_PATTERN)
    }
    own_file = files.pop(_get_file_name("review", data_path), None)
    ids = frozenset[bytes]().union(*(item.review.excluded_ids for item in files.values() if item))
    review = own_file.review if own_file else Review()
    return replace(selection, review=replace(review, other_excluded_ids=ids))


def read_review_stamps(directory: StateDirectory) -> set[tuple[int, int, int]]:
    """The result changes with each decision of `mirelay review`."""
    statuses = map(Path.stat, directory.path.glob(_REVIEW_PATTERN))
    return {(item.st_ino, item.st_size, item.st_mtime_ns) for item in statuses}


def save_selection(directory: StateDirectory, data_path: Path, selection: DataSelection) -> None:
    content = _SelectionFile(replace(selection, review=Review()))
    _write_file(directory.path / _get_file_name("selection", data_path), content)


def save_review(directory: StateDirectory, data_path: Path, review: Review) -> None:
    _write_file(directory.path / _get_file_name("review", data_path), _ReviewFile(review))


@contextmanager
def lock_review(directory: StateDirectory, data_path: Path) -> Iterator[None]:
    path = directory.path / _get_file_name("review", data_path)
    try:
        lock = filelock.FileLock(path.with_suffix(".lock")).acquire(blocking=False)
    except filelock.Timeout as error:
        raise StateError(f"Another `mirelay review` of {data_path} is running.") from error
    with lock:
        yield


def _write_file(path: Path, content: StateFile) -> None:
    write_file_atomically(path, msgspec.json.encode(content), mode=0o600)


def _get_file_name(kind: str, data_path: Path) -> str:
    return f"{kind}-{blake3(bytes(data_path.resolve())).hexdigest(16)}.json"
