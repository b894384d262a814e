"""Writes to an S3-compatible store or a directory. Only this module needs the `s3` extra."""

import asyncio
import logging
import os
import re
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

from obstore.exceptions import BaseError, PermissionDeniedError
from obstore.store import LocalStore, S3Store

from mirelay.client.transfers import count_stored_bytes
from mirelay.protocol.types import T
from mirelay.storage.files import create_directory, fsync_directory, fsync_file

# The timeout covers a whole object. Some S3-compatible stores lack the bulk deletion.
_DEFAULT_VARIABLES = {"AWS_TIMEOUT": "1h", "AWS_DISABLE_BULK_DELETE": "true"}
_ENDPOINT_VARIABLES = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
# obstore panics at its first request if a value does not fit into a URL or a header.
_ENDPOINT = re.compile(r"https?://([\w.-]+|\[[\da-f:.]+\])(:\d{1,5})?(/[\w./~%-]*)?", re.I | re.A)
_REGION, _HEADER_VALUE = re.compile(r"[\w-]*", re.A), re.compile(r"[ -~]*")
_BLOCK_DEVICES = Path("/sys/dev/block")
_SILENCE_TIMEOUT_S = 60.0
_MIN_UPLOAD_BYTES_PER_S = 50_000
_CHUNK_BYTES = 1 << 20
_MAX_SINGLE_PUT_BYTES = 5 * 10**9  # The limit of S3.

_logger = logging.getLogger(__name__)


class ObjectStore:
    """`location` is a directory, or `s3://BUCKET/PREFIX`, which the `AWS_*` variables configure.

    If any variable starts with `{variable_prefix}AWS_`, those variables replace all `AWS_*`.
    """

    def __init__(self, location: str, variable_prefix: str = "") -> None:
        self.location = location
        self._directory: Path | None = None
        self._endpoint: str | None = None
        self._store: S3Store | LocalStore
        with self._report_errors():
            if location.startswith("s3://"):
                self._store, self._endpoint = _open_bucket(location, variable_prefix)
            elif "://" in location or not location:
                raise ValueError(f"Expected s3://BUCKET/PREFIX or a directory, got {location!r}.")
            else:
                self._directory = Path(location)
                create_directory(self._directory)
                self._store = LocalStore(self._directory)

    def get_failure_domain(self) -> str:
        """Return the name of the server, bucket or disk whose loss destroys this store."""
        if self._endpoint:
            return f"the server {urlsplit(self._endpoint).netloc.lower()}"
        if isinstance(self._store, S3Store):
            return f"bucket {self._store.config['bucket']}"
        device = Path(self.location).stat().st_dev
        path = _BLOCK_DEVICES / f"{os.major(device)}:{os.minor(device)}"
        if not path.exists():  # Not Linux, or no block device.
            return f"file system {device}"
        path = path.resolve()
        return f"disk {path.parent.name if (path / 'partition').exists() else path.name}"

    async def contains(self, key: str) -> bool:
        return await self.find_size(key) is not None

    async def find_size(self, key: str) -> int | None:
        # S3 answers 403 for an absent key to a user who may not list the bucket.
        with self._report_errors(), suppress(FileNotFoundError, PermissionDeniedError):
            return (await _send_request(lambda: self._store.head_async(key)))["size"]
        return None

    async def list_sizes(self, prefix: str) -> dict[str, int]:
        """Return the size of each object below the directory `prefix`, by key."""
        with self._report_errors():
            pages, sizes = aiter(self._store.list(prefix)), dict[str, int]()
            while page := await _limit_wait(anext(pages, None)):
                sizes |= {item["path"]: item["size"] for item in page}
            return sizes

    async def upload_object(self, key: str, source: Path | bytes) -> None:
        """The object appears atomically, and is durable on return."""
        # obstore aborts no failed multipart upload, and a bucket bills its hidden parts.
        size_bytes = count_stored_bytes(source) if isinstance(source, Path) else len(source)
        is_multipart = size_bytes > _MAX_SINGLE_PUT_BYTES
        with self._report_errors():
            await _send_request(
                lambda: self._store.put_async(key, source, use_multipart=is_multipart),
                size_bytes / _MIN_UPLOAD_BYTES_PER_S,
            )
        await self.sync_object(key)

    async def sync_object(self, key: str) -> None:
        """Make an existing object durable. One in a bucket already is."""
        if self._directory is not None:
            await asyncio.to_thread(_sync_object, self._directory, Path(key))

    async def download_object(self, key: str, path: Path) -> None:
        with self._report_errors(), await asyncio.to_thread(path.open, "wb") as file:
            chunks = (await _send_request(lambda: self._store.get_async(key))).stream(_CHUNK_BYTES)
            while chunk := await _limit_wait(anext(chunks, None)):
                await asyncio.to_thread(file.write, chunk)

    async def delete_object(self, key: str) -> None:
        """A failure is only logged, because the remaining object costs nothing but space."""
        try:
            with self._report_errors(), suppress(FileNotFoundError):
                await _limit_wait(self._store.delete_async(key))
        except OSError as error:
            _logger.warning("Cannot delete %s. %s", key, error)

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except TimeoutError as error:
            raise OSError(f"Cannot access {self.location}: it did not answer in time.") from error
        except (BaseError, FileNotFoundError) as error:
            cause = str(error).partition("\n\nDebug source")[0]
            raise OSError(f"Cannot access {self.location}: {' '.join(cause.split())}") from error


def open_stores(location: str, second_location: str) -> tuple[ObjectStore, ObjectStore]:
    return ObjectStore(location), ObjectStore(second_location, "SECOND_")


async def _limit_wait(operation: Awaitable[T], transfer_s: float = 0) -> T:
    """obstore's own timeout must suffice for the largest object, so it detects no silence."""
    # `wait_for` of Python 3.11 discards a cancellation that coincides with the result.
    async with asyncio.timeout(_SILENCE_TIMEOUT_S + transfer_s):
        return await operation


async def _send_request(send: Callable[[], Awaitable[T]], transfer_s: float = 0) -> T:
    """Repeat an idempotent request once, because its connection may have been dropped."""
    with suppress(TimeoutError):
        return await _limit_wait(send(), transfer_s)
    return await _limit_wait(send(), transfer_s)


def _open_bucket(location: str, variable_prefix: str) -> tuple[S3Store, str | None]:
    """Configure obstore through the environment alone, and return the endpoint unless it is AWS.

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
    for name, value in variables.items():
        _check_variable(name, value, variable_prefix if prefixed else "")
    _replace_variables(original, variables)
    try:
        endpoint = next(filter(None, map(variables.get, _ENDPOINT_VARIABLES)), None)
        return S3Store.from_url(location), endpoint
    finally:
        _replace_variables(variables, original)


def _check_variable(name: str, value: str, prefix: str) -> None:
    if name in _ENDPOINT_VARIABLES and not _ENDPOINT.fullmatch(value):
        raise ValueError(f"{prefix}{name} must be a URL such as https://HOST or http://HOST:PORT.")
    if name.endswith("_REGION") and not _REGION.fullmatch(value):
        raise ValueError(f"{prefix}{name}={value!r} must be a name such as us-east-1.")
    if name.endswith(("_KEY_ID", "_TOKEN")) and not _HEADER_VALUE.fullmatch(value):
        raise ValueError(f"{prefix}{name} has a line break or another invalid character.")


def _replace_variables(previous: dict[str, str], variables: dict[str, str]) -> None:
    for name in previous:
        del os.environ[name]
    os.environ.update(variables)


def _sync_object(directory: Path, key: Path) -> None:
    with (directory / key).open("rb") as file:
        fsync_file(file.fileno())
    for parent in key.parents:
        fsync_directory(directory / parent)
