"""Writes to an S3-compatible store or a directory. Only this module needs the `s3` extra."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from obstore.exceptions import BaseError
from obstore.store import LocalStore, S3Store

from mirelay.storage.files import create_directory, fsync_directory, fsync_file


class ObjectStore:
    """`location` is `s3://BUCKET/PREFIX`, configured by the `AWS_*` variables, or a directory."""

    def __init__(self, location: str) -> None:
        self.location = location
        self._directory: Path | None = None
        self._store: S3Store | LocalStore
        with self._report_errors():
            if location.startswith("s3://"):
                # The timeout covers a whole object. Given any option, obstore skips this variable.
                is_http_allowed = os.environ.get("AWS_ALLOW_HTTP", "").lower() == "true"
                self._store = S3Store.from_url(
                    location, client_options={"timeout": "1h", "allow_http": is_http_allowed}
                )
            elif "://" in location or not location:
                raise ValueError(f"Expected s3://BUCKET/PREFIX or a directory, got {location!r}.")
            else:
                self._directory = Path(location)
                create_directory(self._directory)
                self._store = LocalStore(self._directory)

    async def contains(self, key: str) -> bool:
        with self._report_errors(), suppress(FileNotFoundError):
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
        with self._report_errors():
            await self._store.put_async(key, source)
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
        with self._report_errors(), suppress(FileNotFoundError):
            await self._store.delete_async(key)

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, FileNotFoundError) as error:
            cause = str(error).partition("\n\nDebug source")[0]
            raise OSError(f"Cannot access {self.location}: {' '.join(cause.split())}") from error


def _sync_object(directory: Path, key: Path) -> None:
    with (directory / key).open("rb") as file:
        fsync_file(file.fileno())
    for parent in key.parents:
        fsync_directory(directory / parent)
