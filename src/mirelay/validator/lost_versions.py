"""The archived versions that a validator does without. Waiting for one could stop the chain."""

import asyncio
import logging
import time
from collections.abc import Awaitable

from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.mirrors import MIN_MIRROR_BYTES_PER_S, get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import get_base_version, is_checkpoint
from mirelay.protocol.records import Version
from mirelay.protocol.types import T

# A read within this allowance costs no budget, so the number of versions does not exhaust it.
_MIN_READ_ALLOWANCE_S = 1.0
_WEIGHTS_BYTES_PER_ALLOWANCE_S = 10_000_000  # For the download and the replay of one version.
_MIN_BUDGET_S = 60.0
_BUDGET_SNAPSHOT_COUNT = 10  # The size of a checkpoint and 127 versions, which a rebuild can need.
_BUDGET_RESET_INTERVAL_S = 300.0  # Without a read beyond its allowance.

_logger = logging.getLogger(__name__)


class LostVersions:
    """A version stays lost until it is forgotten, because each attempt costs a timeout."""

    def __init__(self, client: NetworkClient) -> None:
        self._client = client
        self._versions: set[int] = set()
        self._spent_budget_s = self._budget_reset_time = 0.0

    def __contains__(self, version: int) -> bool:
        return version in self._versions

    def forget_losses(self) -> None:
        self._versions.clear()

    def forget_versions(self, *versions: int) -> None:
        self._versions.difference_update(versions)

    async def count_archived_versions(self) -> int:
        archive = (await self._client.get_network()).archive
        return archive.version_count if archive else 0

    async def is_archived(self, version: int) -> bool:
        return version < await self.count_archived_versions()

    async def detect_loss(self, record: Version) -> bool:
        """After a failed read, return whether `record` is archived and no replica rebuilds it."""
        if record.version not in self and await self.is_archived(record.version):
            try:
                await self._client.wait_for_file(f"/{get_weights_key(record)}")
            except NetworkUnavailableError as error:
                self._record_loss(record.version, str(error))
        return record.version in self

    async def limit_read_time(self, version: int, weights_bytes: int, read: Awaitable[T]) -> T:
        """Await `read`, but mark an archived `version` as lost once the shared budget is spent."""
        task = asyncio.ensure_future(read)
        allowance_s = _MIN_READ_ALLOWANCE_S + weights_bytes / _WEIGHTS_BYTES_PER_ALLOWANCE_S
        budget_s = _MIN_BUDGET_S + _BUDGET_SNAPSHOT_COUNT * weights_bytes / MIN_MIRROR_BYTES_PER_S
        try:
            await asyncio.wait([task], timeout=allowance_s)
            if not task.done() and await self.is_archived(version):
                if (start_time := time.monotonic()) > self._budget_reset_time:
                    self._spent_budget_s = 0.0
                await asyncio.wait([task], timeout=max(budget_s - self._spent_budget_s, 0))
                if version not in self:  # The timeout of a missing file shows no slow archive.
                    self._spent_budget_s += time.monotonic() - start_time
                    self._budget_reset_time = time.monotonic() + _BUDGET_RESET_INTERVAL_S
                if not task.done():
                    message = f"Reads from the archive are too slow for budget_s={budget_s:.0f}."
                    self._record_loss(version, message)
                    raise NetworkUnavailableError(message)
            return await task
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    def _record_loss(self, version: int, reason: str) -> None:
        _logger.warning("Skipping the archived version %d: %s", version, reason)
        self._versions.add(version)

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
