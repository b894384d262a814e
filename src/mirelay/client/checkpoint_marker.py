"""Tells other and later processes that a checkpoint file may lack an entry that a client saw.

A full or hung disk accepts no write, so the marker is created in advance. Its owner holds a lock
while the checkpoint file is complete. Releasing that needs no disk, and a crash releases it too.
"""

from contextlib import ExitStack, suppress
from pathlib import Path

from mirelay.storage.files import (
    DirectoryLockedError,
    lock_file_without_waiting,
    write_file_atomically,
)


class CheckpointMarker:
    """Only the process that takes the turns of `directory` may create, lock or remove it."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "index.marker"
        self._lock_path = directory / "index.lock"
        self._lock: ExitStack | None = None

    def is_checkpoint_incomplete(self) -> bool:
        try:
            with lock_file_without_waiting(self._lock_path, is_shared=True):
                return self._path.exists()
        except DirectoryLockedError:
            return False
        except FileNotFoundError:
            return self._path.exists()

    def create_file(self) -> None:
        if not self._path.exists():  # A turn that resumes after a crash may find the disk full.
            write_file_atomically(self._path, b"")

    def remove_file(self) -> None:
        self._path.unlink(missing_ok=True)

    def acquire_lock(self) -> None:
        """A failure is safe: other processes then need a majority's confirmation."""
        if self._lock is None:
            with suppress(OSError), ExitStack() as stack:
                stack.enter_context(lock_file_without_waiting(self._lock_path))
                self._lock = stack.pop_all()

    def release_lock(self) -> None:
        if self._lock is not None:
            self._lock.close()
            self._lock = None
