"""Reads a pack, which is a dataset in one safetensors file."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from safetensors import SafetensorError, safe_open

from mirelay.tasks.task import TaskError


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
