"""Which file contents and directory entries of a node would survive a power loss."""

import os
from pathlib import Path


class SyncJournal:
    """An append-only set of keys. The launcher adds one for everything that an fsync covers."""

    def __init__(self, control_directory: Path) -> None:
        self._path = control_directory / "sync-journal"
        self._listed_names: dict[Path, set[str]] = {}  # By directory, at its last fsync.

    def record_fsync(self, path: Path) -> None:
        if path.is_dir():
            names = set(os.listdir(path))  # noqa: PTH208 (it creates no paths)
            keys = {
                get_entry_key(path / name) for name in names - self._listed_names.get(path, set())
            }
        else:
            keys = {get_content_key(path.stat())}
        with self._path.open("a") as file:
            file.write("".join(f"\n{key}" for key in keys))
        if path.is_dir():
            self._listed_names[path] = names

    def record_tree(self, root: Path) -> None:
        """Declare all of `root` durable, and forget the rest. Its process must not be running."""
        self._path.unlink(missing_ok=True)
        self._listed_names.clear()
        for path in (root, *root.rglob("*")):
            self.record_fsync(path)

    def load_keys(self) -> set[str]:
        return set(self._path.read_text().splitlines())


def get_entry_key(path: Path) -> str:
    return f"entry {path}"


def get_content_key(status: os.stat_result) -> str:
    """A rename keeps this key, and a write changes it."""
    return f"content {status.st_ino} {status.st_size} {status.st_mtime_ns}"
