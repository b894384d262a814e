"""Reads archived files whose only copy may be on a slow server (journal/bug-F913-*.md)."""

import asyncio
import logging
import os
from collections.abc import Callable, Sequence
from pathlib import Path

from mirelay.client import mirrors
from mirelay.client.transfers import count_stored_bytes

_RESPONSE_TIMEOUT_S = 30.0  # Longer than the timeout of a replica that reads the archive.
_MIN_ATTEMPT_BYTES = 64 * 1024  # A failed download resumes if it has added this many.

_logger = logging.getLogger(__name__)


class ArchiveReader:
    """Requests each file from each of `urls`. No failure excludes a URL for another file.

    Requests are serial, because unanswered ones can exhaust a server's connection limit (F942).
    """

    def __init__(self, urls: Sequence[str]) -> None:
        self.failures: dict[str, str] = {}  # By URL. Each may be temporary.
        self._urls = tuple(dict.fromkeys(urls))

    async def fetch_file(
        self, key: str, path: Path, size_bytes: int, read_verified: Callable[[Path], object]
    ) -> bool:
        """Return whether `path` has become a verified copy of `key`."""
        for url in self._urls:
            os.truncate(path, 0)
            try:
                await _download_file(f"{url}/{key}", path, size_bytes)
                await asyncio.to_thread(read_verified, path)
                return True
            except (mirrors.MirrorMissError, ValueError) as error:
                _logger.debug("%s has no intact %s: %s", url, key, error)
            except mirrors.MirrorError as error:
                self.failures[url] = str(error)
        return False


async def _download_file(url: str, path: Path, max_bytes: int) -> None:
    async with mirrors.create_mirror_session() as session:
        while True:
            offset = count_stored_bytes(path)
            try:
                return await mirrors.append_from_url(
                    session,
                    url,
                    path,
                    max_bytes,
                    timeout_s=_RESPONSE_TIMEOUT_S,
                    chunk_bytes=_MIN_ATTEMPT_BYTES,  # Resuming needs `Range` support.
                )
            except mirrors.MirrorError:
                if count_stored_bytes(path) < offset + _MIN_ATTEMPT_BYTES:
                    raise
