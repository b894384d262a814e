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
        self.synchronizer = WeightsSynchronizer(
            client,
            directory,
            max_disk_bytes=max_disk_bytes,
            copy_weights=lambda weights: spill_weights(weights, directory) or weights.copy(),
            count_copy_bytes=count_spilled_bytes,
        )

    async def obtain_version(self, version: int) -> None:
        """Nothing may read `head` meanwhile: a large one moves to a file and yields its memory."""
        weights = await self.synchronizer.get_weights(version)
        (record,) = await self.synchronizer.get_lineage(version, 1)
        self.head = HeldVersion(version, record.weights_hash, weights)
