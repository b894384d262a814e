"""Stores the selection of each data directory in the state directory, so for one network."""

from pathlib import Path

import msgspec
from blake3 import blake3

from mirelay.contributor.state import StateDirectory, StateFile
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.selection import DataSelection


class _SelectionFile(StateFile, frozen=True):
    selection: DataSelection


def load_selection(directory: StateDirectory, data_path: Path) -> DataSelection:
    content = directory.read_file(_get_file_name(data_path), _SelectionFile)
    return DataSelection() if content is None else content.selection


def save_selection(directory: StateDirectory, data_path: Path, selection: DataSelection) -> None:
    content = msgspec.json.encode(_SelectionFile(selection))
    write_file_atomically(directory.path / _get_file_name(data_path), content, mode=0o600)


def _get_file_name(data_path: Path) -> str:
    return f"selection-{blake3(bytes(data_path.resolve())).hexdigest(16)}.json"
