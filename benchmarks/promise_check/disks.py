"""Puts a directory on its own ext4 image, which can lose its unsynced writes. It needs root."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

_IMAGE_SIZE = "4G"  # The file is sparse.
# Without an fsync, the journal is then not committed, and a rename does not flush its file.
_MOUNT_OPTIONS = "loop,discard,commit=600,noauto_da_alloc"
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_UNMOUNT_TIMEOUT_S = 30
_CANARY_NAME = "unsynced-canary"


class DiskImage:
    def __init__(self, directory: Path, image_path: Path) -> None:
        self._directory = directory
        self._image_path = image_path

    @contextlib.contextmanager
    def mount_copy(self) -> Iterator[None]:
        """Move the directory's content to the image. It stays there after the unmount."""
        self._directory.mkdir(parents=True, exist_ok=True)
        self._image_path.parent.mkdir(exist_ok=True)
        _run_command("mkfs.ext4", "-q", "-d", self._directory, self._image_path, _IMAGE_SIZE)
        shutil.rmtree(self._directory)
        self._directory.mkdir()
        self._mount_image()
        try:
            yield
        finally:
            subprocess.run(["umount", "--lazy", self._directory], check=False)

    def sync_files(self) -> None:
        _run_command("sync", "--file-system", self._directory)

    def drop_unsynced_writes(self) -> bool:
        """Return whether a file without an fsync was lost. No process may use the directory."""
        (canary_path := self._directory / _CANARY_NAME).write_text("content")
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            flags = struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        self._unmount_image()
        self._mount_image()
        return not (canary_path.exists() and canary_path.read_text())

    def _unmount_image(self) -> None:
        """A process that was killed, or whose parent was, can take a moment to close its files."""
        deadline = time.monotonic() + _UNMOUNT_TIMEOUT_S
        while subprocess.run(["umount", self._directory], capture_output=True).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._directory} is busy after {_UNMOUNT_TIMEOUT_S} s.")
            time.sleep(0.1)

    def _mount_image(self) -> None:
        _run_command("mount", "-o", _MOUNT_OPTIONS, self._image_path, self._directory)


def _run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)
