"""Chooses the store of the archive from which a replica downloads."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from mirelay.client.mirrors import MirrorError, MirrorMissError
from mirelay.protocol.types import T


class ArchiveSelector:
    """Asks the URL of the latest failure last, so that a silent store costs only one timeout."""

    def __init__(self) -> None:
        self._failed_url: str | None = None

    async def fetch_file(self, urls: Sequence[str], download: Callable[[str], Awaitable[T]]) -> T:
        """If all `urls` fail, the error is a `MirrorMissError` if any of theirs is."""
        errors = []
        for url in sorted(urls, key=lambda url: url == self._failed_url):
            try:
                return await download(url)
            except MirrorError as error:
                self._failed_url = url
                errors.append(error)
            except asyncio.CancelledError:  # A client's timeout can be the shorter one.
                self._failed_url = url
                raise
        is_miss = any(isinstance(error, MirrorMissError) for error in errors)
        raise (MirrorMissError if is_miss else MirrorError)("; ".join(map(str, errors)))
