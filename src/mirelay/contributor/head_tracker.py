"""Holds the newest obtained version in memory. This needs no torch."""

from pathlib import Path
from typing import NamedTuple

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.spilling import count_spilled_bytes, spill_weights
from mirelay.weights.model_weights import Weights


class HeldVersion(NamedTuple):
    version: int
    weights_hash: str
    weights: Weights  # Read-only.


class HeadTracker:
    head: HeldVersion  # Set by the first `obtain_version`.

    def __init__(self, client: NetworkClient, directory: Path, max_disk_bytes: int | None) -> None:
        self._directory, self._has_session = directory, False
        self.synchronizer = WeightsSynchronizer(
            client,
            directory,
            max_disk_bytes=max_disk_bytes,
            copy_weights=self._copy_weights,
            count_copy_bytes=count_spilled_bytes,
        )

    async def obtain_version(self, version: int, *, has_session: bool = False) -> None:
        """With `has_session`, a large `head` moves to a file, so nothing may read it meanwhile."""
        self._has_session = has_session
        weights = await self.synchronizer.get_weights(version)
        (record,) = await self.synchronizer.get_lineage(version, 1)
        self.head = HeldVersion(version, record.weights_hash, weights)

    def _copy_weights(self, weights: Weights) -> Weights:
        """Without a training session, memory has room for two versions."""
        return (self._has_session and spill_weights(weights, self._directory)) or weights.copy()
