"""Directories that appear complete or not at all."""

import secrets
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from mirelay.storage.files import create_directory, fsync_directory

PRIVATE_DIRECTORY_MODE = 0o700


def require_empty_directory(output_directory: Path) -> None:
    target = output_directory.resolve()
    if target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise FileExistsError(
            f"{output_directory} exists and is not an empty directory; it is never overwritten."
        )
    if target.exists():
        # Unlike `Path.is_mount`, a rename also detects a bind mount and a missing permission.
        probe_path = target.with_name(f".{secrets.token_hex(8)}")
        try:
            target.rename(probe_path)
        except OSError as error:
            raise OSError(
                f"{output_directory} cannot be replaced, like any mount point: {error.strerror}. "
                f"Name a new directory inside it, such as {output_directory / 'mirelay'}."
            ) from error
        probe_path.rename(target)


@contextmanager
def stage_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a private directory that becomes `output_directory` if the block succeeds."""
    require_empty_directory(output_directory)
    target = output_directory.resolve()
    create_directory(target.parent)
    with tempfile.TemporaryDirectory(prefix=f".{target.name}.", dir=target.parent) as name:
        staging_directory = Path(name) / target.name
        staging_directory.mkdir(mode=PRIVATE_DIRECTORY_MODE)
        yield staging_directory
        fsync_directory(staging_directory)
        # rename(2) fails if a concurrent process has filled the target in the meantime.
        staging_directory.rename(target)
    fsync_directory(target.parent)
