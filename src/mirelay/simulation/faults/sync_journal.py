"""Which file contents and directory entries of a node would survive a power loss."""

import os
from pathlib import Path


class SyncJournal:
    """An append-only set of keys. The launcher adds one for everything that an fsync covers."""

    def __init__(self, control_directory: Path) -> None:
        self._path = control_directory / "sync-journal"
        self._recorded_keys: set[str] = set()

    def record_fsync(self, path: Path) -> None:
        if path.is_dir():
            keys = {get_entry_key(child) for child in path.iterdir()} - self._recorded_keys
        else:
            keys = {get_content_key(path.stat())}
        with self._path.open("a") as file:
            file.write("".join(f"\n{key}" for key in keys))
        self._recorded_keys |= keys

    def record_tree(self, root: Path) -> None:
        """Declare all of `root` durable, and forget the rest. Its process must not be running."""
        self._path.unlink(missing_ok=True)
        self._recorded_keys.clear()
        for path in (root, *root.rglob("*")):
            self.record_fsync(path)

    def load_keys(self) -> set[str]:
        return set(self._path.read_text().splitlines())


def get_entry_key(path: Path) -> str:
    return f"entry {path}"


def get_content_key(status: os.stat_result) -> str:
    """A rename keeps this key, and a write changes it."""
    return f"content {status.st_ino} {status.st_size} {status.st_mtime_ns}"
