"""Detects changes to a contributor's files without reading them.

A scan must open no file: closing it would release the task's POSIX locks, such as SQLite's.
"""

import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Protocol, runtime_checkable

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.photos.scanning import PhotoFile, scan_directory
from mirelay.tasks.registry import TEXT_TASK_NAME
from mirelay.tasks.sequences.options import SEQUENCE_SUFFIXES
from mirelay.tasks.text.files import TEXT_SUFFIXES

SUFFIXES_BY_TASK = {TEXT_TASK_NAME: TEXT_SUFFIXES, **SEQUENCE_SUFFIXES}
_SCANNING_TASK_NAMES = (*PHOTO_OPTION_TYPES, *SUFFIXES_BY_TASK)  # They read only scanned files.


@runtime_checkable
class StampedDataset(Protocol):
    # For each example, the value of `read_data_stamps` for its file. A pack has None.
    file_stamps: NDArray[np.int64] | None


def read_data_stamps(task: TaskSpecification, data_path: Path) -> frozenset[int]:
    """Return a hash for each file that the task may read. It changes with its path or content."""
    if data_path.is_dir():
        if has_example_stamps(task):
            return frozenset(map(hash, list_data_files(task, data_path)))
        stamps = set[int]()
        for parent, identity, names in _walk_directories(data_path):
            # The directory's own stamp shows a file that existed only between two scans.
            stamps |= _read_stamps(Path(parent, name) for name in (os.curdir, *names))
            if Path(parent).is_symlink():  # Its files may have their stamps under another path.
                stamps.add(hash((parent, identity, os.path.realpath(parent))))
        return frozenset(stamps)
    return _read_stamps([data_path])


def read_content_stamps(directory: Path) -> frozenset[int]:
    """Return a custom task's stamps without those of directories and of empty files."""
    paths = (
        Path(parent, name) for parent, _, names in _walk_directories(directory) for name in names
    )
    return _read_stamps(paths, min_size_bytes=1)


def list_data_files(task: TaskSpecification, directory: Path) -> list[PhotoFile]:
    """Return the files that a built-in task may read, under the active `DataSelection`."""
    class_names = msgspec.json.decode(task.options_json).get("class_names", ())
    files = scan_directory(directory, class_names, is_contributed=True).files
    return [item for item in files if has_task_suffix(task, item.path)]


def has_task_suffix(task: TaskSpecification, path: bytes) -> bool:
    suffixes = SUFFIXES_BY_TASK.get(task.name)
    return not suffixes or _get_suffix(path) in suffixes


def _walk_directories(root: Path) -> Iterator[tuple[str, tuple[int, int], list[str]]]:
    """Yield each directory's path, device and inode, and file names, following links as a task may.

    A directory that another path has reached has no files or children, which ends every cycle.
    """
    visited = set()
    for parent, child_names, file_names in os.walk(root, followlinks=True):
        try:
            status = Path(parent).stat()
        except OSError:
            continue
        child_names.sort()
        # Some file systems have no inode numbers.
        identity = status.st_dev, status.st_ino or hash(os.path.realpath(parent))
        if identity in visited:
            child_names.clear()
            file_names.clear()
        visited.add(identity)
        yield parent, identity, file_names


def has_example_stamps(task: TaskSpecification) -> bool:
    """A custom task can return a built-in dataset, but `read_data_stamps` then has other values."""
    return task.name in _SCANNING_TASK_NAMES


def _read_stamps(paths: Iterable[Path], min_size_bytes: int = 0) -> frozenset[int]:
    stamps = set()
    for path in paths:
        with contextlib.suppress(OSError):
            if (status := path.stat()).st_size >= min_size_bytes:
                stamps.add(hash((path, status.st_size, status.st_mtime_ns, status.st_ctime_ns)))
    return frozenset(stamps)


def _get_suffix(path: bytes) -> str:
    return Path(os.fsdecode(path)).suffix.lower()
