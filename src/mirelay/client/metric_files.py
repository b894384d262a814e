"""A directory of the newest metric blobs, which steering records name."""

import asyncio
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_blob
from mirelay.protocol.steering import Steering
from mirelay.storage.blobs import has_file_hash
from mirelay.storage.files import create_directory

_MAX_FILE_COUNT = 4


class MetricFiles:
    def __init__(self, client: NetworkClient, directory: Path) -> None:
        self._client = client
        self._directory = directory
        self._lock = asyncio.Lock()
        self._verified_paths: list[Path] = []  # The most recently used one is last.

    async def fetch_metric(self, steering: Steering) -> Path | None:
        """Return the file of `steering.metric`, which is downloaded again if it is damaged.

        Read it with `read_verified_blob`, because a wrong metric can forfeit a deposit.
        """
        if (blob := steering.metric) is None:
            return None
        path = self._directory / blob.hash
        is_known = path in self._verified_paths
        if not (is_known and await asyncio.to_thread(has_file_hash, path, blob.hash)):
            async with self._lock:
                await asyncio.to_thread(self._prepare_directory, path)
                await download_blob(self._client, blob, path, is_mirrored=True)
        other_paths = [item for item in self._verified_paths if item != path]
        self._verified_paths = [*other_paths, path][-_MAX_FILE_COUNT:]
        return path

    def _prepare_directory(self, next_path: Path) -> None:
        create_directory(self._directory)
        for path in self._directory.iterdir():
            if path.with_suffix("") not in (*self._verified_paths, next_path):
                path.unlink()
