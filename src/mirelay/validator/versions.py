"""The weights of versions, for readers that must not wait for each other."""

from collections import OrderedDict
from pathlib import Path

from mirelay.client.averages import AverageReader
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.frozen_blobs import repair_frozen_blobs
from mirelay.client.lineage_average import LineageAverage
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import MIN_DISK_SNAPSHOT_COUNT, WeightsSynchronizer
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.protocol.records import Version
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.lost_versions import LostVersions
from mirelay.weights.model_weights import Weights

_MIN_RECENT_COUNT = 2  # The head, and a child whose acceptance is not committed yet.
_MAX_RECENT_COUNT = 34  # Audits and evaluations then replay nothing.
_MAX_RECENT_BYTES = 1 << 30
_MAX_AVERAGED_COUNT = 2 * CHECKPOINT_INTERVAL


class RecentWeights:
    """The newest versions, which all readers share."""

    def __init__(self, size_bytes: int) -> None:
        self.size_bytes = size_bytes
        count = min(_MAX_RECENT_BYTES // size_bytes, _MAX_RECENT_COUNT)
        self._max_count = max(count, _MIN_RECENT_COUNT)
        self._weights: OrderedDict[str, Weights] = OrderedDict()

    def find_weights(self, weights_hash: str) -> Weights | None:
        return self._weights.get(weights_hash)

    def add_weights(self, version: HashedWeights) -> None:
        self._weights[version.weights_hash] = version.weights
        self._weights.move_to_end(version.weights_hash)
        if len(self._weights) > self._max_count:
            self._weights.popitem(last=False)


class VersionReader:
    """Keeps the last version that it returned, so ascending reads replay each version once."""

    def __init__(
        self,
        client: NetworkClient,
        directory: Path,
        recent: RecentWeights,
        lost_versions: LostVersions,
        *,
        updates_recent: bool = False,
    ) -> None:
        self._client, self._directory = client, directory
        self._lost_versions = lost_versions
        self._updates_recent = updates_recent
        self.synchronizer = WeightsSynchronizer(
            client, directory, max_disk_bytes=MIN_DISK_SNAPSHOT_COUNT * recent.size_bytes
        )
        self.recent = recent
        self._averages = AverageReader(
            client, self.synchronizer, directory, self._read_record, lost_versions.truncate_lineage
        )

    async def list_lineage(self, version: int, count: int) -> list[Version]:
        """Return up to `count` surviving versions that end with `version`, oldest first.

        None precedes a version that an earlier read has found to be lost.
        """
        lineage = (await self.synchronizer.get_lineage(version, count))[::-1]
        return self._lost_versions.truncate_lineage(lineage, version)

    async def count_archived_versions(self) -> int:
        return await self._lost_versions.count_archived_versions()

    async def get_weights(self, version: int, weights_hash: str) -> HashedWeights:
        if (weights := self.recent.find_weights(weights_hash)) is None:
            weights = await self._lost_versions.limit_read_time(
                version, self.recent.size_bytes, self._download_weights(version)
            )
            if self._updates_recent:
                self.recent.add_weights(HashedWeights(weights_hash, weights))
        else:
            self.synchronizer.add_weights(weights_hash, weights)
            if weights.frozen:
                await repair_frozen_blobs(self._client, self._directory)
        return HashedWeights(weights_hash, weights)

    async def get_average(self, version: int) -> LineageAverage:
        """Return the running average at `version`. The next call modifies it."""
        return await self._averages.get_average(version)

    async def select_average_version(self, version: int) -> int | None:
        """Return `version` or an ancestor whose average needs no long replay, or else None.

        After a long revert, replicas take a while to store the average near the head again.
        """
        lineage = await self.list_lineage(version, _MAX_AVERAGED_COUNT)
        if len(lineage) < _MAX_AVERAGED_COUNT:
            return version
        stored_versions = {item.version for item in await self._client.get_averages()}
        if stored_versions.intersection(record.version for record in lineage):
            return version
        return max((item for item in stored_versions if item < lineage[0].version), default=None)

    async def _read_record(self, record: Version) -> Weights:
        return (await self.get_weights(record.version, record.weights_hash)).weights

    async def _download_weights(self, version: int) -> Weights:
        if version in self._lost_versions:
            raise NetworkUnavailableError(f"The archive cannot supply version {version}.")
        try:
            return await self.synchronizer.get_weights(version)
        except NetworkUnavailableError:
            if not await self._lost_versions.is_archived(version):
                raise
            (record,) = await self._client.get_versions(version, 1)
            if await self._lost_versions.detect_loss(record):
                raise
        # A replica has the weights, so the replay may have needed a lost segment before them.
        return await self.synchronizer.get_snapshot(record)
