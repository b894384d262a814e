"""Reads archived files whose only copy may be on a slow server (journal/bug-F913-*.md)."""

import asyncio
import logging
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from mirelay.client import mirrors
from mirelay.client.transfers import count_stored_bytes

_RESPONSE_TIMEOUT_S = 30.0  # Longer than the timeout of a replica that reads the archive.
_MIN_ATTEMPT_BYTES = 64 * 1024  # A failed download resumes if it has added this many.
_CONCURRENT_PROBE_COUNT = 64

_logger = logging.getLogger(__name__)


class ArchiveReader:
    """Requests files from `urls`, in passes. An absent or corrupt file never excludes a URL.

    After a slow failure, a URL is skipped until the next pass, except for the keys of
    `start_pass` for which it answers a concurrent probe. A cache can have only some of them.
    """

    def __init__(self, urls: Sequence[str]) -> None:
        self.failures: dict[str, str] = {}  # Of this pass, by URL. Each may be temporary.
        self._urls = tuple(dict.fromkeys(urls))
        self._pending_keys: dict[str, None] = {}  # An ordered set.
        self._answered_keys: dict[str, set[str]] = {}  # By each URL that has failed slowly.

    def start_pass(self, keys: Sequence[str]) -> None:
        self.failures, self._pending_keys, self._answered_keys = {}, dict.fromkeys(keys), {}

    def is_unresponsive(self, url: str, key: str) -> bool:
        return url in self._answered_keys and key not in self._answered_keys[url]

    async def fetch_file(
        self, key: str, path: Path, size_bytes: int, read_verified: Callable[[Path], object]
    ) -> bool:
        """Return whether `path` has become a verified copy of `key`."""
        self._pending_keys.pop(key, None)
        for url in self._urls:
            if self.is_unresponsive(url, key):
                continue
            start_time = time.monotonic()
            os.truncate(path, 0)
            try:
                await _download_file(f"{url}/{key}", path, size_bytes)
                await asyncio.to_thread(read_verified, path)
                return True
            except (mirrors.MirrorMissError, ValueError) as error:
                _logger.debug("%s has no intact %s: %s", url, key, error)
            except mirrors.MirrorError as error:
                self.failures[url] = str(error)
                is_slow = time.monotonic() - start_time > mirrors.MIRROR_TIMEOUT_S
                if is_slow and url not in self._answered_keys:
                    self._answered_keys[url] = await self._probe_pending_keys(url)
        return False

    async def _probe_pending_keys(self, url: str) -> set[str]:
        """Return the keys for which `url` sends a byte, or reports the file as absent."""
        keys, answered_keys = iter(self._pending_keys), set()

        async def probe_keys() -> None:
            for key in keys:
                with tempfile.TemporaryDirectory() as name:
                    try:
                        await _download_file(f"{url}/{key}", Path(name, "object"), 1)
                    except mirrors.MirrorError as error:
                        if not isinstance(error, mirrors.MirrorMissError):
                            continue
                answered_keys.add(key)

        await asyncio.gather(*(probe_keys() for _ in range(_CONCURRENT_PROBE_COUNT)))
        return answered_keys


async def _download_file(url: str, path: Path, max_bytes: int) -> None:
    async with mirrors.create_mirror_session() as session:
        while True:
            offset = count_stored_bytes(path)
            try:
                return await mirrors.append_from_url(
                    session, url, path, max_bytes, timeout_s=_RESPONSE_TIMEOUT_S
                )
            except mirrors.MirrorError:
                if count_stored_bytes(path) < offset + _MIN_ATTEMPT_BYTES:
                    raise
