"""File system operations whose effects survive a power loss."""

import errno
import os
import re
import secrets
import stat
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, BinaryIO

if sys.platform == "win32":
    import filelock
else:
    import fcntl

TEMPORARY_SUFFIX = ".tmp"
_MAX_UNSYNCED_BYTES = 8 << 20
_REPLACE_RETRY_DELAYS_S = (0.01, 0.1, 0.5, 2.0) if sys.platform == "win32" else ()
_UNSUPPORTED_ERRNOS = (errno.ENOTSUP, errno.EINVAL, errno.ENOTTY)
FULL_DISK_ERRNOS = (errno.ENOSPC, errno.EDQUOT)
_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN)

_lock_descriptors: set[int] = set()
_lock_descriptors_mutex = threading.RLock()  # A fork must find every open lock file in the set.


class DirectoryLockedError(OSError):
    """Another process holds the lock of a data directory."""


def is_unreadable_file_error(error: OSError) -> bool:
    """Return whether a failed read is due to the file, and not to this process's resources.

    File systems report damage in many ways, such as EIO, EUCLEAN, EBADMSG and ESTALE.
    """
    return error.errno not in _RESOURCE_ERRNOS


@contextmanager
def attribute_full_disk(path: Path) -> Iterator[None]:
    """Name `path` in the error of a full disk, because a write to a descriptor names no file."""
    try:
        yield
    except OSError as error:
        if error.errno in FULL_DISK_ERRNOS and error.filename is None:
            error.filename = str(path)
        raise


def fsync_file(descriptor: int) -> None:
    """Flush an open file to stable storage."""
    if sys.platform == "darwin":
        # On macOS, fsync(2) leaves the data in the volatile cache of the drive.
        try:
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
            return
        except OSError as error:
            # SMB and NTFS volumes have only fsync. After an I/O error, it could falsely succeed.
            if error.errno not in _UNSUPPORTED_ERRNOS:
                raise
    os.fsync(descriptor)


def fsync_directory(path: Path) -> None:
    """Make the creations, renames and deletions of entries in `path` durable."""
    if sys.platform != "win32":  # There, `os.open` cannot open a directory.
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fsync_file(descriptor)
        finally:
            os.close(descriptor)


def create_directory(path: Path) -> None:
    """Durably create `path` and its missing parents. An existing directory is accepted."""
    path = path.absolute()
    if not path.parent.is_dir():
        create_directory(path.parent)
    path.mkdir(exist_ok=True)
    # Unconditional, because an earlier process may have crashed between mkdir and fsync.
    fsync_directory(path.parent)


def recreate_directory(path: Path) -> None:
    """Like `create_directory`, but without an fsync unless `path` was deleted."""
    if not path.is_dir():
        create_directory(path)


@contextmanager
def open_atomically(path: Path, *, mode: int = 0o644) -> Iterator[BinaryIO]:
    """Yield a temporary file that durably replaces `path` if the block raises no exception."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")
    # Unlike `tempfile` with a `chmod`, this applies the umask.
    file = open(temporary_path, "xb", opener=partial(os.open, mode=mode))  # noqa: SIM115
    try:
        with attribute_full_disk(path), file:
            yield file
            file.flush()
            fsync_file(file.fileno())
        _replace_file(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    fsync_directory(path.parent)


def find_temporary_file_target(path: Path) -> str | None:
    """Return the name of the target, if `path` is a temporary file of `open_atomically`."""
    match = re.fullmatch(rf"\.(.+)\.[0-9a-f]{{8}}{re.escape(TEMPORARY_SUFFIX)}", path.name)
    return match[1] if match and stat.S_ISREG(path.lstat().st_mode) else None


def is_special_file(path: Path) -> bool:
    return path.exists() and not path.is_file()


@contextmanager
def open_output(path: Path, *, is_private: bool = False) -> Iterator[BinaryIO]:
    """Open a path that a user chose. A link, a pipe, a device and a public file's mode are kept."""
    if is_special_file(path):
        with attribute_full_disk(path), path.open("wb") as stream:
            yield stream
    else:
        mode = stat.S_IMODE(path.stat().st_mode) if path.exists() else 0o644
        with open_atomically(
            Path(os.path.realpath(path)), mode=0o600 if is_private else mode
        ) as file:
            yield file


def write_output(path: Path, data: bytes, *, is_private: bool = False) -> None:
    with open_output(path, is_private=is_private) as file:
        file.write(data)


def _replace_file(source: Path, target: Path) -> None:
    """Windows refuses while a reader or a virus scanner has either file open."""
    for delay_s in _REPLACE_RETRY_DELAYS_S:
        try:
            source.replace(target)
            return
        except PermissionError:
            time.sleep(delay_s)
    source.replace(target)


def write_gradually(file: BinaryIO, parts: Iterable[bytes | memoryview]) -> None:
    """Write `parts` with an fsync after every few megabytes.

    One fsync of a whole large file would fill the disk's queue, and delay the fsync of the log.
    """
    unsynced_bytes = 0
    for part in parts:
        for offset in range(0, len(part), _MAX_UNSYNCED_BYTES):
            unsynced_bytes += file.write(part[offset : offset + _MAX_UNSYNCED_BYTES])
            if unsynced_bytes >= _MAX_UNSYNCED_BYTES:
                file.flush()
                fsync_file(file.fileno())
                unsynced_bytes = 0


def write_file_atomically(path: Path, data: bytes, *, mode: int = 0o644) -> None:
    """Durably write `data`. After a crash, `path` has either its old or its new content."""
    with open_atomically(path, mode=mode) as file:
        file.write(data)


def remove_temporary_files(directory: Path) -> None:
    """Delete the temporary files of crashed writers. No writer may be active in `directory`."""
    for path in directory.glob(f".*{TEMPORARY_SUFFIX}"):
        path.unlink(missing_ok=True)


def _detach_inherited_locks() -> None:
    """A forked child shares each `flock`, and would hold it after a crash of its parent.

    The descriptors stay valid, because the child may still close them.
    """
    _lock_descriptors_mutex.release()
    while _lock_descriptors:
        with Path(os.devnull).open("rb") as file:
            os.dup2(file.fileno(), _lock_descriptors.pop(), inheritable=False)


if sys.platform != "win32":
    os.register_at_fork(
        before=_lock_descriptors_mutex.acquire,
        after_in_parent=_lock_descriptors_mutex.release,
        after_in_child=_detach_inherited_locks,
    )


@contextmanager
def _open_lock_file(path: Path, mode: str) -> Iterator[IO[Any]]:
    with _lock_descriptors_mutex:
        file = path.open(mode)
        _lock_descriptors.add(file.fileno())
    try:
        yield file
    finally:
        with _lock_descriptors_mutex, file:
            _lock_descriptors.discard(file.fileno())


@contextmanager
def _lock_file(path: Path, *, is_blocking: bool, is_shared: bool = False) -> Iterator[None]:
    """filelock polls, so it is used only where `flock` is missing."""
    with ExitStack() as stack:
        try:
            if sys.platform == "win32":
                stack.enter_context(filelock.FileLock(path, blocking=is_blocking))
            else:
                file = stack.enter_context(_open_lock_file(path, "rb" if is_shared else "ab"))
                operation = fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX
                fcntl.flock(file, operation | (0 if is_blocking else fcntl.LOCK_NB))
        except (BlockingIOError, TimeoutError):
            raise DirectoryLockedError(
                f"directory {path.parent} is in use by another process"
            ) from None
        yield


@contextmanager
def lock_file_without_waiting(path: Path, *, is_shared: bool = False) -> Iterator[None]:
    """Raise `DirectoryLockedError` at a conflict. A shared lock needs an existing `path`."""
    with _lock_file(path, is_blocking=False, is_shared=is_shared):
        yield


@contextmanager
def lock_files(directory: Path) -> Iterator[None]:
    """Serialize short updates of files in `directory`, independently of `lock_directory`."""
    with _lock_file(directory / "files.lock", is_blocking=True):
        yield


@contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Hold an exclusive lock on the directory `path`, which is created if it is missing.

    The kernel releases the lock when the process exits, so a crash leaves no stale lock.
    """
    create_directory(path)
    with _lock_file(path / "lock", is_blocking=False):
        yield


@contextmanager
def lock_directory_for_reading(path: Path) -> Iterator[None]:
    """Exclude `lock_directory` without a write. No writer holds a directory without a lock file."""
    with ExitStack() as stack:
        with suppress(FileNotFoundError):
            stack.enter_context(_lock_file(path / "lock", is_blocking=False, is_shared=True))
        yield
