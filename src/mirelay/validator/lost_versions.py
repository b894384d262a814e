"""The archived versions that a validator does without. Waiting for one could stop the chain."""

import logging

from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.mirrors import get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import get_base_version, is_checkpoint
from mirelay.protocol.records import Version

_logger = logging.getLogger(__name__)


class LostVersions:
    """A version stays lost until the process ends, because each attempt costs a timeout."""

    def __init__(self, client: NetworkClient) -> None:
        self._client = client
        self._versions: set[int] = set()

    def __contains__(self, version: int) -> bool:
        return version in self._versions

    async def is_archived(self, version: int) -> bool:
        archive = (await self._client.get_network()).archive
        return archive is not None and version < archive.version_count

    async def detect_loss(self, record: Version) -> bool:
        """After a failed read, return whether `record` is archived and no replica rebuilds it."""
        if record.version not in self and await self.is_archived(record.version):
            try:
                await self._client.wait_for_file(f"/{get_weights_key(record)}")
            except NetworkUnavailableError as error:
                _logger.warning("Skipping the archived version %d: %s", record.version, error)
                self._versions.add(record.version)
        return record.version in self

    def propagate_loss(self, record: Version) -> bool:
        """Return whether `record` or its base is lost. Call it in ascending order of versions."""
        if not is_checkpoint(record) and get_base_version(record) in self._versions:
            self._versions.add(record.version)
        return record.version in self

    def truncate_lineage(self, lineage: list[Version], version: int) -> list[Version]:
        """Return the part of the lineage of `version` after its last lost item, oldest first.

        If a restore has the weights of that item, the item stays, with the restore's number.
        """
        indexes = [index for index, record in enumerate(lineage) if self.propagate_loss(record)]
        if not indexes:
            return lineage
        lost, *kept = lineage[indexes[-1] :]
        equal_version = (kept[0].parent_version or 0) if kept else version
        if kept and equal_version in self:
            return kept
        return [replace(lost, version=equal_version), *kept]
