"""Directories that appear complete or not at all."""

import errno
import glob
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from mirelay.storage.files import (
    create_directory,
    fsync_directory,
    lock_directory,
    lock_directory_for_reading,
    lock_files,
    recreate_directory,
    write_file_atomically,
)

PRIVATE_DIRECTORY_MODE = 0o700
NEW_VOLUME_NAMES = frozenset({"lost+found", "System Volume Information", "$RECYCLE.BIN"})

# Neither prefix is hidden, because a task may skip the files below a hidden directory.
_STAGING_PREFIX = "mirelay-staging-"  # A killed command leaves such a directory.
_TEMPORARY_PREFIX = "mirelay-temporary-"
_RECORD_FILE = "temporary-path-prefix"


def require_empty_directory(output_directory: Path) -> None:
    def is_ignored(path: Path) -> bool:
        return path.name in NEW_VOLUME_NAMES or _is_staging_path(path, _STAGING_PREFIX)

    target = output_directory.resolve()
    if target.exists() and not (target.is_dir() and all(map(is_ignored, target.iterdir()))):
        raise FileExistsError(
            f"{output_directory} exists and is not an empty directory; it is never overwritten."
        )


@contextmanager
def stage_directory(
    output_directory: Path, last_name: str = "", record_directory: Path | None = None
) -> Iterator[Path]:
    """Yield a private directory that becomes `output_directory` if the block succeeds.

    A mount point cannot be replaced. It receives the entries one by one, ending with `last_name`.
    For secrets, give `record_directory`, as in `record_temporary_paths`.
    """
    require_empty_directory(output_directory)
    target = output_directory.resolve()
    is_replaceable = _is_replaceable(target)
    create_directory(parent := target.parent if is_replaceable else target)
    if not is_replaceable:
        target.chmod(PRIVATE_DIRECTORY_MODE)
    prefix = f"{target.name}.{_STAGING_PREFIX}" if is_replaceable else _STAGING_PREFIX
    with ExitStack() as stack:
        own_prefix = prefix + secrets.token_hex(4)
        if record_directory is not None:
            stack.enter_context(record_temporary_paths(record_directory, parent / own_prefix))
        name = stack.enter_context(tempfile.TemporaryDirectory(prefix=own_prefix, dir=parent))
        staging_directory = Path(name) / target.name
        staging_directory.mkdir(mode=PRIVATE_DIRECTORY_MODE)
        yield staging_directory
        fsync_directory(staging_directory)
        if is_replaceable:
            # rename(2) fails if a concurrent process has filled the target in the meantime.
            staging_directory.rename(target)
            # Only now, because no concurrent process can rename a partly deleted directory.
            _remove_staging_directories(Path(name), prefix)
        else:
            require_empty_directory(output_directory)
            _remove_staging_directories(Path(name), prefix)
            for path in sorted(
                staging_directory.iterdir(), key=lambda item: item.name == last_name
            ):
                path.rename(target / path.name)
                fsync_directory(target)
    fsync_directory(parent)


def remove_abandoned_directories(parent: Path) -> None:
    """Delete the temporary directories of killed processes, and the paths that they recorded."""
    for path in list(parent.glob(f"{_TEMPORARY_PREFIX}*")):
        # `DirectoryLockedError` means that the owner runs. Any error keeps the record.
        with suppress(OSError), lock_files(parent):
            with lock_directory_for_reading(path), suppress(FileNotFoundError):
                prefix = Path(os.fsdecode((path / _RECORD_FILE).read_bytes()))
                for item in list(prefix.parent.glob(f"{glob.escape(prefix.name)}*")):
                    (shutil.rmtree if item.is_dir() else os.unlink)(item)
            shutil.rmtree(path)


@contextmanager
def record_temporary_paths(record_directory: Path, prefix: Path) -> Iterator[None]:
    """After a kill, `remove_abandoned_directories` deletes the paths that start with `prefix`."""
    with create_temporary_directory(record_directory) as directory:
        write_file_atomically(directory.with_name(_RECORD_FILE), os.fsencode(prefix.absolute()))
        fsync_directory(record_directory)
        yield


@contextmanager
def create_temporary_directory(parent: Path) -> Iterator[Path]:
    """Yield a private directory in `parent`, after deleting those of killed processes."""
    recreate_directory(parent)
    remove_abandoned_directories(parent)
    with ExitStack() as stack:
        with lock_files(parent):  # No other process sees the new directory before it is locked.
            name = stack.enter_context(
                tempfile.TemporaryDirectory(prefix=_TEMPORARY_PREFIX, dir=parent)
            )
            stack.enter_context(lock_directory(Path(name)))
        (directory := Path(name, "files")).mkdir()
        yield directory


def _remove_staging_directories(own_directory: Path, prefix: str) -> None:
    """Those of killed commands can hold valid keys. A failure must not discard the output."""
    for path in own_directory.parent.iterdir():
        if _is_staging_path(path, prefix) and path != own_directory:
            shutil.rmtree(path, ignore_errors=True)


def _is_staging_path(path: Path, prefix: str) -> bool:
    """Those that a killed command of release 0.4.0 has left are hidden."""
    return path.name.startswith((prefix, f".{prefix}"))


def _is_replaceable(target: Path) -> bool:
    """Unlike `Path.is_mount`, a rename also detects a bind mount."""
    if not target.exists():
        return True
    if any(target.iterdir()):
        return False
    probe_path = target.with_name(f".{secrets.token_hex(8)}")
    try:
        target.rename(probe_path)
    except OSError as error:
        if error.errno not in (errno.EBUSY, errno.EACCES, errno.EPERM, errno.EROFS, errno.EXDEV):
            raise
        return False
    probe_path.rename(target)
    return True
