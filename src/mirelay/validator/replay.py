"""One ascending pass over versions, which continues without those that the archive lacks."""

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import is_checkpoint
from mirelay.protocol.records import Version
from mirelay.validator.lost_versions import LostVersions
from mirelay.validator.versions import VersionReader
from mirelay.weights.model_weights import Weights

_PAGE_SIZE = 64
# One lost segment causes one failure. An outage causes another at every checkpoint.
_MAX_CONSECUTIVE_FAILURE_COUNT = 2


class VersionReplay:
    """`fails_fast` is for a pass that jobs wait for.

    It asks the replicas before an archived download, whose timeout is much longer than their
    refusal, and skips the rest of an archive that is unavailable.
    """

    def __init__(
        self,
        client: NetworkClient,
        reader: VersionReader,
        lost_versions: LostVersions,
        *,
        fails_fast: bool,
    ) -> None:
        self._client, self._reader, self._lost_versions = client, reader, lost_versions
        self._fails_fast = fails_fast
        self._records: dict[int, Version] = {}
        self._archived_count = self._failure_count = 0
        self._last_version = -1
        self._last_weights: Weights | None = None

    async def find_weights(self, version: int) -> Weights | None:
        """Return None if only the archive can have them, and does not supply them."""
        if version != self._last_version:
            self._last_weights = await self._read_weights(await self._get_record(version))
            self._last_version = version
        return self._last_weights

    async def _get_record(self, version: int) -> Version:
        if version not in self._records:
            records = await self._client.get_versions(version, _PAGE_SIZE)
            if not records:
                raise InvalidResponseError(f"The replica has no record of version {version}.")
            self._records = {record.version: record for record in records}
            self._archived_count = await self._lost_versions.count_archived_versions()
        return self._records[version]

    async def _read_weights(self, record: Version) -> Weights | None:
        lost_versions, is_archived = self._lost_versions, record.version < self._archived_count
        is_kept = record.restored_version is not None and not is_archived  # By the replicas.
        if not is_kept and lost_versions.propagate_loss(record):
            return None
        try:
            if self._fails_fast and is_archived and record.version:
                if self._failure_count >= _MAX_CONSECUTIVE_FAILURE_COUNT:
                    return None
                await self._probe_archive(record)
            _, weights = await self._reader.get_weights(record.version, record.weights_hash)
        except NetworkUnavailableError:
            if not await lost_versions.detect_loss(record):
                raise
            self._failure_count += 1
            return None
        self._failure_count = 0
        return weights

    async def _probe_archive(self, record: Version) -> None:
        """Raise `NetworkUnavailableError` if the first of consecutive reads would fail."""
        is_consecutive = (
            self._last_weights is not None and 0 < self._last_version == record.version - 1
        )
        if is_checkpoint(record) or not is_consecutive:
            lost_versions, size_bytes = self._lost_versions, self._reader.recent.size_bytes
            probe = lost_versions.detect_loss(record)
            if await lost_versions.limit_read_time(record.version, size_bytes, probe):
                raise NetworkUnavailableError(f"No replica serves version {record.version}.")
