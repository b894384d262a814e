"""Detects changes to a contributor's files without reading them."""

import contextlib
import os
from pathlib import Path

import msgspec

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.registry import TEXT_TASK_NAME


def read_data_stamps(task: TaskSpecification, data_path: Path) -> frozenset[int]:
    """Return a hash for each file that the task may read. It changes with its path or content."""
    paths = [data_path]
    if data_path.is_dir():
        if task.name in (*PHOTO_OPTION_TYPES, TEXT_TASK_NAME):
            class_names = msgspec.json.decode(task.options_json).get("class_names", ())
            scan = scan_directory(data_path, class_names, is_contributed=True)
            return frozenset(map(hash, scan.files))
        paths = [Path(parent, name) for parent, _, names in os.walk(data_path) for name in names]
    stamps = set()
    for path in paths:
        with contextlib.suppress(OSError):
            status = path.stat()
            stamps.add(hash((path, status.st_size, status.st_mtime_ns, status.st_ctime_ns)))
    return frozenset(stamps)
