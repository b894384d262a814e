"""Obtains the verified weights of any version for the fewest downloaded bytes."""

import asyncio
import contextlib
import functools
import itertools
import math
import re
from collections import OrderedDict
from collections.abc import AsyncGenerator, Callable, Collection, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.frozen_blobs import fetch_frozen_tensors, repair_frozen_blobs
from mirelay.client.mirrors import get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.client.next_segment import NextSegments
from mirelay.client.transfers import (
    PARTIAL_SUFFIX,
    count_stored_bytes,
    download_blob,
    download_weights,
    get_snapshot_url_path,
)
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, iterate_lineage
from mirelay.protocol.api import NO_TURN_ID, SNAPSHOT_INTERVAL
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference
from mirelay.storage.files import attribute_full_disk
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import apply_segments

_RECORD_PAGE_SIZE = 4 * SNAPSHOT_INTERVAL
_MAX_RECORD_COUNT = 2 * _RECORD_PAGE_SIZE
_MIRROR_LAG_COUNT = 2  # A mirror may lack the head and that many of its ancestors.
_LOCAL_READ_COST = 0.1  # Of reading and decoding a local byte, relative to downloading it.
# The size limit of the directory, in snapshots: by default, and at least.
MAX_DISK_SNAPSHOT_COUNT = 4
MIN_DISK_SNAPSHOT_COUNT = 2
_FILE_NAME_REGEX = re.compile(r"\d{10,}-(weights\.safetensors|[0-9a-f]{64}\.segment)(\.partial)?")


class WeightsSynchronizer:
    """Keeps the last `cache_size` results in memory, and recent downloads in `directory`.

    The directory is a cache that one synchronizer owns. It may be deleted while none runs. Its
    files are verified on every use, since a restored ledger reuses version numbers.
    """

    def __init__(
        self,
        client: NetworkClient,
        directory: Path,
        *,
        cache_size: int = 1,
        max_disk_bytes: int | None = None,
        copy_weights: Callable[[Weights], Weights] = Weights.copy,
        count_copy_bytes: Callable[[int], int] = lambda snapshot_bytes: 0,
    ) -> None:
        """`copy_weights` gives the memory in which a cached version is replayed. It may block.

        `count_copy_bytes` returns how much of `max_disk_bytes` that function can occupy.
        """
        self._count_copy_bytes = count_copy_bytes
        self._copy_weights = copy_weights
        self._client = client
        self._directory = directory
        self._cache_size = cache_size
        self._max_disk_bytes = max_disk_bytes
        self._cache: OrderedDict[str, Weights] = OrderedDict()  # By weights hash.
        self._records: dict[int, Version] = {}
        self._last_version = math.inf  # Of the last result, or of an interrupted snapshot.
        self._lock = asyncio.Lock()
        self._next_segments = NextSegments(client)
        self._planned_total_bytes = 0  # Of the downlink, once the current version is obtained.

    @property
    def missing_bytes(self) -> int:
        """What the running `get_weights` has yet to download."""
        return max(self._planned_total_bytes - self._client.link.downlink.total_bytes, 0)

    async def get_lineage(self, version: int, count: int) -> list[Version]:
        """Return up to `count` versions of the surviving lineage of `version`, newest first."""
        get_record = functools.cache(self._records.__getitem__)  # Other calls evict records.
        while True:
            try:
                lineage = iterate_lineage(get_record, version)
                records = list(itertools.islice(lineage, count))
            except KeyError as error:
                await self._fetch_records(error.args[0])
            else:
                for old_version in sorted(self._records)[:-_MAX_RECORD_COUNT]:
                    del self._records[old_version]
                return records

    async def get_weights(self, version: int) -> Weights:
        """Return the verified weights of `version`. They are shared, so copy before writing."""
        lineage = await self._list_possible_bases(version)
        weights_hash = lineage[0].weights_hash
        async with self._lock:
            try:
                weights = self._cache.get(weights_hash) or await self._build_weights(
                    version, lineage
                )
            finally:
                self._planned_total_bytes = 0
            self.add_weights(weights_hash, weights)
            self._last_version = lineage[0].version
            if weights.frozen:
                await repair_frozen_blobs(self._client, self._directory)
            return weights

    async def get_snapshot(self, record: Version) -> Weights:
        """Like `get_weights`, but without a replay, so that it needs no segment."""
        async with self._lock:
            weights = await self._download_snapshot(record)
            self.add_weights(record.weights_hash, weights)
            return weights

    def add_weights(self, weights_hash: str, weights: Weights) -> None:
        """Cache weights that the caller has verified, as a base for later versions."""
        self._cache[weights_hash] = weights
        self._cache.move_to_end(weights_hash)
        while len(self._cache) > self._cache_size:
            self._cache.popitem(last=False)

    def discard_weights(self, weights_hash: str) -> None:
        self._cache.pop(weights_hash, None)

    def add_record(self, record: Version) -> None:
        """Remember a record that the caller has, which saves a round trip."""
        self._records[record.version] = record

    async def get_segments(self, version: int, references: Sequence[BlobReference]) -> list[bytes]:
        """Return the verified segments of `version`, which may still await the gate."""
        async with self._lock:
            return await self._download_segments(version, references)

    async def _list_possible_bases(self, version: int) -> list[Version]:
        """Extend the lineage to `_last_version` while its segments are smaller than a snapshot.

        A link that can follow the head falls behind by fewer bytes during a snapshot's download,
        so it never needs a second one.
        """
        lineage = await self.get_lineage(version, _RECORD_PAGE_SIZE)
        while lineage[-1].version > self._last_version:
            replay_bytes = sum(blob.size_bytes for record in lineage for blob in record.segments)
            if replay_bytes > (await self._client.get_genesis()).weights.size_bytes:
                break
            lineage = await self.get_lineage(version, 2 * len(lineage))
        return lineage

    async def _fetch_records(self, version: int) -> None:
        is_successor = version - 1 in self._records
        start = version if is_successor else max(0, version - _RECORD_PAGE_SIZE + 1)
        while start <= version:
            page = await self._client.get_versions(start, version - start + 1)
            if not page:
                break
            self._records.update((record.version, record) for record in page)
            start += len(page)
        if version not in self._records:
            raise RequestError(ErrorCode.NOT_FOUND, f"Version {version} does not exist.")

    async def _build_weights(self, version: int, lineage: list[Version]) -> Weights:
        base_index = await self._select_base(lineage)
        base = lineage[base_index]
        may_be_archived = base.version // CHECKPOINT_INTERVAL < version // CHECKPOINT_INTERVAL
        # The mirrors and the archive may have changed during days in the queue.
        if may_be_archived or base.weights_hash not in self._cache:
            archive = (await self._client.get_network()).archive
            if archive and base.version < archive.version_count <= version:
                lineage = self._exclude_archived_versions(version, lineage, archive.version_count)
                base_index = await self._select_base(lineage)
        base_index = await self._prefer_mirrored_snapshot(lineage, base_index)
        base = lineage[base_index]
        await self._plan_downloads(lineage[: base_index + 1])
        # A client that follows the head would only wait for a mirror, which lags behind it.
        mirrored_stop = (
            version - _MIRROR_LAG_COUNT if base.weights_hash in self._cache else math.inf
        )
        if base.weights_hash in self._cache:
            weights = self._cache[base.weights_hash]  # `add_weights` can evict it during an await.
            await self._evict_files({})
            weights = await asyncio.to_thread(self._copy_weights, weights)
        else:
            weights = await self._download_snapshot(base)
        parent = base
        downloads = self._iterate_segments(lineage[:base_index][::-1], mirrored_stop)
        async with contextlib.aclosing(downloads):
            async for record, segments in downloads:
                await asyncio.to_thread(
                    apply_segments,
                    weights,
                    segments,
                    parent_hash=parent.weights_hash,
                    turn_id=record.turn_id or NO_TURN_ID,
                    scale_percent=record.scale_percent,
                )
                parent = record
        target = lineage[0]
        if base_index and (actual := await asyncio.to_thread(weights.compute_hash)) != (
            target.weights_hash
        ):
            self._cache.clear()  # Its weights may be damaged, and would fail every later replay.
            raise InvalidResponseError(
                f"version {target.version} replays to hash {actual}, expected {target.weights_hash}"
            )
        return weights

    async def _prefer_mirrored_snapshot(self, lineage: list[Version], index: int) -> int:
        """Until a mirror has the newest snapshot, each replica would have to build and send it."""
        base, mirrors = lineage[index], self._client.mirrors
        if (
            index + SNAPSHOT_INTERVAL < len(lineage)
            and base.weights_hash not in self._cache
            and not count_stored_bytes(self._get_snapshot_path(base))
            and not await mirrors.has_file(get_weights_key(base))
            and await mirrors.has_file(get_weights_key(lineage[index + SNAPSHOT_INTERVAL]))
        ):
            return index + SNAPSHOT_INTERVAL
        return index

    async def _iterate_segments(
        self, records: list[Version], mirrored_stop: float
    ) -> AsyncGenerator[tuple[Version, list[bytes]], None]:
        """The next download runs while the caller decodes, also after the last of `records`."""
        downloads = (
            asyncio.create_task(
                self._download_segments(item.version, item.segments, item.version < mirrored_stop)
            )
            for item in records
        )
        download = next(downloads, None)
        try:
            for record in records:
                segments = await download if download else []
                if (download := next(downloads, None)) is None:
                    self._next_segments.request_children(record)
                yield record, segments
        finally:
            if download is not None:
                download.cancel()
                await asyncio.gather(download, return_exceptions=True)

    def _exclude_archived_versions(
        self, version: int, lineage: list[Version], archived_count: int
    ) -> list[Version]:
        """Shorten `lineage`, so that no replay from any of its items needs the archive."""
        kept = [record for record in lineage if record.version >= archived_count]
        archived = lineage[len(kept)]
        equal_version = (kept[-1].parent_version or 0) if kept else version
        if equal_version >= archived_count:  # It restores `archived`.
            return [*kept, replace(archived, version=equal_version)]
        return [*kept, archived] if archived.weights_hash in self._cache else kept

    async def _download_snapshot(self, record: Version) -> Weights:
        self._last_version = record.version
        weights = await self._download_trained_part(record)
        if weights.manifest.frozen_hash:
            weights.frozen = await fetch_frozen_tensors(
                self._client, weights.manifest, self._directory
            )
        return weights

    async def _download_trained_part(self, record: Version) -> Weights:
        client, path = self._client, self._get_snapshot_path(record)
        await self._evict_files({path: (await client.get_genesis()).weights.size_bytes})
        try:
            return await download_weights(client, record, path, is_mirrored=True)
        except NetworkUnavailableError:
            if client.retry_policy.is_contributor:  # It retries by itself, with less load.
                raise
        await client.wait_for_file(get_snapshot_url_path(await client.get_genesis(), record))
        return await download_weights(client, record, path, is_mirrored=True)

    async def _plan_downloads(self, lineage: list[Version]) -> None:
        *replayed, base = lineage
        sizes = {
            self._get_segment_path(record.version, blob): blob.size_bytes
            for record in replayed
            for blob in record.segments
        }
        if base.weights_hash not in self._cache:
            snapshot_bytes = (await self._client.get_genesis()).weights.size_bytes
            sizes[self._get_snapshot_path(base)] = snapshot_bytes
        missing_bytes = sum(size - count_stored_bytes(path) for path, size in sizes.items())
        self._planned_total_bytes = self._client.link.downlink.total_bytes + missing_bytes

    async def _select_base(self, lineage: list[Version]) -> int:
        """Return the index in `lineage` from which a replay is cheapest."""
        snapshot_bytes = (await self._client.get_genesis()).weights.size_bytes
        costs = []
        replay_cost = 0.0
        for record in lineage:
            path = self._get_snapshot_path(record)
            if record.weights_hash in self._cache:
                base_cost = 0.0
            elif (
                record.version % SNAPSHOT_INTERVAL == 0
                or record is lineage[-1]
                or count_stored_bytes(path)
            ):
                base_cost = _estimate_cost(path, snapshot_bytes)
            else:
                base_cost = math.inf
            costs.append(base_cost + replay_cost)
            if base_cost == 0:  # Every older base costs more.
                break
            replay_cost += sum(
                _estimate_cost(self._get_segment_path(record.version, blob), blob.size_bytes)
                for blob in record.segments
            )
        return costs.index(min(costs))

    async def _download_segments(
        self, version: int, references: Sequence[BlobReference], is_mirrored: bool = False
    ) -> list[bytes]:
        blobs = {self._get_segment_path(version, blob): blob for blob in references}
        await self._evict_files({path: blob.size_bytes for path, blob in blobs.items()})
        segments = await self._next_segments.take_segments(version, references)
        for path, content in zip(blobs, segments, strict=False):
            with attribute_full_disk(path):
                await asyncio.to_thread(path.write_bytes, content)
        return segments or [
            await download_blob(
                self._client, blob, self._get_segment_path(version, blob), is_mirrored=is_mirrored
            )
            for blob in references
        ]

    async def _evict_files(self, download_sizes: Mapping[Path, int]) -> None:
        """Delete other files of the oldest versions, so that these downloads fit the limit."""
        snapshot_bytes = (await self._client.get_genesis()).weights.size_bytes
        max_bytes = self._max_disk_bytes or MAX_DISK_SNAPSHOT_COUNT * snapshot_bytes
        if self._cache:  # Only cached weights are copied.
            max_bytes -= self._count_copy_bytes(snapshot_bytes)
        await asyncio.to_thread(
            _prepare_directory,
            self._directory,
            max_bytes - sum(download_sizes.values()),
            {path.name for path in download_sizes},
        )

    def _get_snapshot_path(self, record: Version) -> Path:
        return self._directory / f"{_format_prefix(record.version)}weights.safetensors"

    def _get_segment_path(self, version: int, blob: BlobReference) -> Path:
        return self._directory / f"{_format_prefix(version)}{blob.hash}.segment"


def _format_prefix(version: int) -> str:
    return f"{version:010d}-"


def _estimate_cost(path: Path, size_bytes: int) -> float:
    return size_bytes * (_LOCAL_READ_COST + 1) - count_stored_bytes(path)


def _prepare_directory(directory: Path, max_bytes: int, protected_names: Collection[str]) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    paths = (path for path in directory.iterdir() if _FILE_NAME_REGEX.fullmatch(path.name))
    sizes = {
        path: path.stat().st_size
        for path in sorted(paths)
        if path.name.removesuffix(PARTIAL_SUFFIX) not in protected_names
    }
    excess_bytes = sum(sizes.values()) - max_bytes
    for path, size in sizes.items():
        if excess_bytes > 0:
            path.unlink()
            excess_bytes -= size
