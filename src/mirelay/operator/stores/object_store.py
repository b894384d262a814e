"""Writes to an S3-compatible store or a directory. Only this module needs the `s3` extra."""

import asyncio
import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from obstore.exceptions import BaseError, PermissionDeniedError
from obstore.store import LocalStore, S3Store

from mirelay.client.transfers import count_stored_bytes
from mirelay.storage.files import create_directory, fsync_directory, fsync_file

# The timeout covers a whole object. Some S3-compatible stores lack the bulk deletion.
_DEFAULT_VARIABLES = {"AWS_TIMEOUT": "1h", "AWS_DISABLE_BULK_DELETE": "true"}
_MAX_SINGLE_PUT_BYTES = 5 * 10**9  # The limit of S3.

_logger = logging.getLogger(__name__)


class ObjectStore:
    """`location` is a directory, or `s3://BUCKET/PREFIX`, which the `AWS_*` variables configure.

    If any variable starts with `{variable_prefix}AWS_`, those variables replace all `AWS_*`.
    """

    def __init__(self, location: str, variable_prefix: str = "") -> None:
        self.location = location
        self._directory: Path | None = None
        self._store: S3Store | LocalStore
        with self._report_errors():
            if location.startswith("s3://"):
                self._store = _open_bucket(location, variable_prefix)
            elif "://" in location or not location:
                raise ValueError(f"Expected s3://BUCKET/PREFIX or a directory, got {location!r}.")
            else:
                self._directory = Path(location)
                create_directory(self._directory)
                self._store = LocalStore(self._directory)

    def get_failure_domain(self) -> str:
        """Return the name of the bucket or file system whose loss destroys this store."""
        if isinstance(self._store, S3Store):
            return f"bucket {self._store.config['bucket']}"
        return f"file system {Path(self.location).stat().st_dev}"

    async def contains(self, key: str) -> bool:
        # S3 answers 403 for an absent key to a user who may not list the bucket.
        with self._report_errors(), suppress(FileNotFoundError, PermissionDeniedError):
            await self._store.head_async(key)
            return True
        return False

    async def list_sizes(self, prefix: str) -> dict[str, int]:
        """Return the size of each object below the directory `prefix`, by key."""
        with self._report_errors():
            pages = self._store.list(prefix)
            return {item["path"]: item["size"] async for page in pages for item in page}

    async def upload_object(self, key: str, source: Path | bytes) -> None:
        """The object appears atomically, and is durable on return."""
        # obstore aborts no failed multipart upload, and a bucket bills its hidden parts.
        size_bytes = count_stored_bytes(source) if isinstance(source, Path) else len(source)
        is_multipart = size_bytes > _MAX_SINGLE_PUT_BYTES
        with self._report_errors():
            await self._store.put_async(key, source, use_multipart=is_multipart)
        await self.sync_object(key)

    async def sync_object(self, key: str) -> None:
        """Make an existing object durable. One in a bucket already is."""
        if self._directory is not None:
            await asyncio.to_thread(_sync_object, self._directory, Path(key))

    async def download_object(self, key: str, path: Path) -> None:
        with self._report_errors(), await asyncio.to_thread(path.open, "wb") as file:
            async for chunk in await self._store.get_async(key):
                await asyncio.to_thread(file.write, chunk)

    async def delete_object(self, key: str) -> None:
        """A failure is only logged, because the remaining object costs nothing but space."""
        try:
            with self._report_errors(), suppress(FileNotFoundError):
                await self._store.delete_async(key)
        except OSError as error:
            _logger.warning("Cannot delete %s. %s", key, error)

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, FileNotFoundError) as error:
            cause = str(error).partition("\n\nDebug source")[0]
            raise OSError(f"Cannot access {self.location}: {' '.join(cause.split())}") from error


def _open_bucket(location: str, variable_prefix: str) -> S3Store:
    """Configure obstore through the environment alone.

    It would merge arguments with another store's variables, such as its session token, and
    `client_options` would disable every variable of the HTTP client.
    """
    original = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}
    prefixed = {
        name.removeprefix(variable_prefix): value
        for name, value in os.environ.items()
        if name.startswith(f"{variable_prefix}AWS_")
    }
    variables = _DEFAULT_VARIABLES | (prefixed or original)
    _replace_variables(original, variables)
    try:
        return S3Store.from_url(location)
    finally:
        _replace_variables(variables, original)


def _replace_variables(previous: dict[str, str], variables: dict[str, str]) -> None:
    for name in previous:
        del os.environ[name]
    os.environ.update(variables)


def _sync_object(directory: Path, key: Path) -> None:
    with (directory / key).open("rb") as file:
        fsync_file(file.fileno())
    for parent in key.parents:
        fsync_directory(directory / parent)
