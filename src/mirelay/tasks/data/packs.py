"""Reads a pack, which is a dataset in one safetensors file, and reports failed writes of one."""

import os
import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from safetensors import SafetensorError, safe_open

from mirelay.tasks.task import TaskError


@contextmanager
def convert_write_error(path: Path) -> Iterator[None]:
    """Raise `OSError` for a failed write of `path`. safetensors has the errno only in its text."""
    try:
        yield
    except SafetensorError as error:
        if (match := re.search(r"\(os error (\d+)\)", str(error))) is None:
            raise
        if os.name != "posix":  # The number is not an errno.
            raise OSError(f"Cannot write {path}: {error}") from error
        raise OSError(int(match[1]), os.strerror(int(match[1])), str(path)) from error


def read_pack_tensors(
    path: Path, kind: str, expected_metadata: Mapping[str, str], *tensor_names: str
) -> list[Any]:
    """Return NumPy arrays of unchecked types. `kind`, such as "photo", appears in errors."""
    try:
        with safe_open(path, "numpy") as file:
            if not expected_metadata.items() <= (file.metadata() or {}).items():
                raise TaskError(
                    f"{path} has metadata {file.metadata()}, expected a {kind} pack with "
                    f"{expected_metadata}"
                )
            return [file.get_tensor(name) for name in tensor_names]
    except (OSError, SafetensorError) as error:
        raise TaskError(
            f"{path} is neither a directory of {kind} files nor a {kind} pack: {error}"
        ) from error
