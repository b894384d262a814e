"""Anonymous downloads from untrusted HTTP servers (journal/mirrors.md)."""

import asyncio
import functools
import itertools
import logging
import os
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path

import aiohttp
from aiohttp import hdrs

from mirelay.client.link import RateMeter
from mirelay.client.proxies import ProxySettingError, find_proxy
from mirelay.protocol.api import NetworkDescription
from mirelay.protocol.records import Version
from mirelay.protocol.types import T
from mirelay.storage.files import attribute_full_disk

MIRROR_TIMEOUT_S = 3.0  # For a response, and for each chunk beyond its time at the minimum rate.
MIN_MIRROR_BYTES_PER_S = 1_250_000  # What following the head needs at 200M parameters.
_CHUNK_BYTES = 4 * 1024 * 1024
_RETRY_DELAY_S = 300.0
_HUB_TIMEOUT_S = 15.0
_MAX_MISS_S = 1.0
_LAST_COPY_TIMEOUT_FACTOR = 10

_logger = logging.getLogger(__name__)


class MirrorError(OSError):
    """A server is unreachable, too slow, or sent something else than the file."""


class MirrorMissError(MirrorError):
    """A server does not have the file."""


def get_blob_key(blob_hash: str) -> str:
    """Keys are the paths of a replica's routes, so that a cache in front of one is a mirror."""
    return f"v1/blobs/{blob_hash}"


def get_weights_key(version: Version) -> str:
    return f"v1/versions/{version.version}/weights/{version.weights_hash}"


def create_mirror_session() -> aiohttp.ClientSession:
    # aiohttp reads this variable on import, which is before the service restores its environment.
    path = os.environ.get("SSL_CERT_FILE")
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=_create_tls_context(path) if path else True),
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        auto_decompress=False,
        skip_auto_headers=(hdrs.ACCEPT_ENCODING,),
    )


@functools.cache
def _create_tls_context(certificate_path: str) -> ssl.SSLContext:
    """OpenSSL reads `certificate_path` from the environment."""
    return ssl.create_default_context()


async def append_from_url(
    session: aiohttp.ClientSession,
    url: str,
    path: Path,
    max_bytes: int,
    *,
    timeout_s: float,
    downlink: RateMeter | None = None,
    chunk_bytes: int | None = None,
    allows_redirects: bool = False,
) -> None:
    """Extend `path` to the end of the file at `url`, or to `max_bytes`. Nothing is verified."""
    downlink, chunk_bytes = downlink or RateMeter(), chunk_bytes or _CHUNK_BYTES
    with attribute_full_disk(path), await asyncio.to_thread(path.open, "ab") as file:
        if (offset := file.tell()) >= max_bytes:
            return
        headers = {"Range": f"bytes={offset}-"} if offset else {}
        try:
            async with asyncio.timeout(timeout_s):
                # A redirect would let a mirror send requests into the client's own network.
                response = await session.get(
                    url,
                    headers=headers,
                    allow_redirects=allows_redirects,
                    proxy=find_proxy(url),
                    timeout=aiohttp.ClientTimeout(),  # A session's default ends it after 300 s.
                )
            async with response:
                _check_status(url, response.status)
                if response.status == HTTPStatus.OK:  # A server may ignore the range.
                    offset = file.truncate(0)
                while offset < max_bytes and not response.content.at_eof():
                    byte_count = downlink.limit_chunk_bytes(min(chunk_bytes, max_bytes - offset))
                    start_time = await downlink.wait_for_allowance()
                    chunk = bytearray()
                    try:
                        async with asyncio.timeout(timeout_s + byte_count / MIN_MIRROR_BYTES_PER_S):
                            await _read_chunk(response, byte_count, chunk)
                    except (TimeoutError, aiohttp.ClientError):
                        await asyncio.to_thread(file.write, chunk)  # The next attempt resumes.
                        raise
                    downlink.charge_allowance(len(chunk), start_time)
                    downlink.record_transfer(len(chunk), time.monotonic() - start_time)
                    offset += await asyncio.to_thread(file.write, chunk)
        except TimeoutError as error:
            raise MirrorError(f"{url} is too slow for timeout_s={timeout_s}") from error
        except aiohttp.ClientHttpProxyError as error:
            raise MirrorError(f"the proxy refused {url} with status {error.status}") from None
        except aiohttp.ClientResponseError as error:  # Its text can have the proxy's password.
            raise MirrorError(f"{url} sent an invalid response: {error.message}") from None
        except (aiohttp.ClientError, ProxySettingError) as error:
            raise MirrorError(f"{url} failed: {error}") from error


def _check_status(url: str, status: int) -> None:
    # S3 answers 403 for an absent key to a reader who may not list the bucket.
    if status in (HTTPStatus.NOT_FOUND, HTTPStatus.FORBIDDEN):
        raise MirrorMissError(f"{url} is absent or not public (status {status})")
    if status == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
        raise MirrorMissError(f"{url} is truncated (status {status})")
    if status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
        raise MirrorError(f"{url} answered with status {status}")


async def _read_chunk(response: aiohttp.ClientResponse, byte_count: int, chunk: bytearray) -> None:
    while len(chunk) < byte_count and (
        block := await response.content.read(byte_count - len(chunk))
    ):
        chunk += block


class MirrorSet:
    """The network's mirrors in the operator's order. One that fails is skipped for a while."""

    def __init__(self, downlink: RateMeter) -> None:
        self.failed_urls: set[str] = set()  # Each may have a file that `fetch_last_copy` missed.
        self.is_bypassed = False  # By `fetch_file`, for a process that fills the mirrors.
        self._unreachable_urls: set[str] = set()
        self._downlink = downlink
        self._session: aiohttp.ClientSession | None = None
        self._retry_times: dict[str, float] = {}  # By URL.

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        """A newcomer downloads dozens of segments, and a handshake takes longer than one."""
        if self._session is None or self._session.closed:
            self._session = create_mirror_session()
        return self._session

    def _iterate_available_urls(self) -> Iterator[str]:
        for url, retry_time in list(self._retry_times.items()):
            if time.monotonic() >= retry_time and not self.is_bypassed:
                yield url

    async def has_file(self, key: str) -> bool:
        """Return whether a mirror claims to have it."""
        for url in self._iterate_available_urls():
            try:
                async with (
                    asyncio.timeout(MIRROR_TIMEOUT_S),
                    self._get_session().head(f"{url}/{key}", proxy=find_proxy(url)) as response,
                ):
                    if response.status == HTTPStatus.OK:
                        return True
            except (TimeoutError, aiohttp.ClientError, ProxySettingError):
                _logger.info("Skipping the mirror %s for %d s.", url, _RETRY_DELAY_S)
                self._retry_times[url] = time.monotonic() + _RETRY_DELAY_S
        return False

    def update_urls(self, network: NetworkDescription) -> None:
        stores = (item.urls for item in (network.archive_policy, network.archive) if item)
        urls = itertools.chain(network.mirror_urls, *stores)
        self._retry_times = {url: self._retry_times.get(url, 0.0) for url in urls}

    async def fetch_file(
        self, key: str, path: Path, size_bytes: int, read_verified: Callable[[Path], T]
    ) -> T | None:
        """Complete `path`, or return None and leave what has arrived for the replicas to resume."""
        for url in self._iterate_available_urls():
            start_time = time.monotonic()
            try:
                return await self._fetch_url(
                    f"{url}/{key}", path, size_bytes, read_verified, MIRROR_TIMEOUT_S
                )
            except MirrorMissError as error:
                _logger.debug("%s", error)
                if time.monotonic() - start_time > _MAX_MISS_S:  # Each file would wait as long.
                    self._retry_times[url] = time.monotonic() + _RETRY_DELAY_S
            except (MirrorError, ValueError) as error:
                _logger.info("Skipping the mirror %s for %d s: %s", url, _RETRY_DELAY_S, error)
                self._retry_times[url] = time.monotonic() + _RETRY_DELAY_S
        return None

    async def fetch_last_copy(
        self, key: str, path: Path, size_bytes: int, read_verified: Callable[[Path], T]
    ) -> T | None:
        """As `fetch_file`, for a file that no replica has. It skips only unreachable servers."""
        timeout_s = _LAST_COPY_TIMEOUT_FACTOR * MIRROR_TIMEOUT_S
        for url in list(self._retry_times):
            deadline = time.monotonic() + timeout_s
            while url not in self._unreachable_urls:
                try:
                    return await self._fetch_url(
                        f"{url}/{key}", path, size_bytes, read_verified, timeout_s
                    )
                except (MirrorMissError, ValueError):
                    break
                except MirrorError as error:
                    if time.monotonic() >= deadline:
                        _logger.warning("%s", error)
                        await self._record_failure(url, timeout_s)
                        break
                    await asyncio.sleep(timeout_s / 100)
        return None

    async def fetch_hub_file(
        self, url: str, path: Path, size_bytes: int, read_verified: Callable[[Path], T]
    ) -> T | None:
        """As `fetch_file`. The hub may redirect, because the network does not choose its host."""
        await asyncio.to_thread(path.touch)
        try:
            return await self._fetch_url(
                url, path, size_bytes, read_verified, _HUB_TIMEOUT_S, allows_redirects=True
            )
        except (MirrorError, ValueError) as error:
            _logger.info("Skipping the hub: %s", error)
            return None

    async def _record_failure(self, url: str, timeout_s: float) -> None:
        """A request for an absent file tells an outage from one unreadable file."""
        self.failed_urls.add(url)
        try:
            with tempfile.NamedTemporaryFile() as file, suppress(MirrorMissError):
                await self._fetch_url(f"{url}/v1/probes/0", Path(file.name), 1, str, timeout_s)
        except MirrorError:
            self._unreachable_urls.add(url)
            self._retry_times[url] = time.monotonic() + _RETRY_DELAY_S

    async def _fetch_url(
        self,
        url: str,
        path: Path,
        size_bytes: int,
        read_verified: Callable[[Path], T],
        timeout_s: float,
        *,
        allows_redirects: bool = False,
    ) -> T:
        is_resumed = (await asyncio.to_thread(path.stat)).st_size > 0
        await append_from_url(
            self._get_session(),
            url,
            path,
            size_bytes,
            timeout_s=timeout_s,
            downlink=self._downlink,
            allows_redirects=allows_redirects,
        )
        try:
            return await asyncio.to_thread(read_verified, path)
        except ValueError:
            os.truncate(path, 0)
            if not is_resumed:  # Otherwise another source may have sent the wrong bytes.
                raise
        return await self._fetch_url(
            url, path, size_bytes, read_verified, timeout_s, allows_redirects=allows_redirects
        )
