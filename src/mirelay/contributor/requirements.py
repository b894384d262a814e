"""The time, the disk space and the link rates that a network's turns need. This needs no torch."""

import math
from dataclasses import dataclass

from mirelay.client.hub import is_revision_cached
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import MAX_DISK_SNAPSHOT_COUNT, MIN_DISK_SNAPSHOT_COUNT
from mirelay.client.transfers import fetch_manifest
from mirelay.contributor.pacing import MAX_UPLOAD_SHARE, count_min_turn_bytes
from mirelay.contributor.spilling import count_spilled_bytes
from mirelay.protocol.network import Genesis, Parameters
from mirelay.weights.manifest import Manifest
from mirelay.weights.segment import get_minimum_segment_size, get_turn_byte_budget

BYTES_PER_UNIT = {"GB": 10**9, "Mbit/s": 125_000}
# The session's weights, two moments of its optimizer, its activations and the head.
_RESIDENT_SNAPSHOT_COUNT = 5
_LIBRARY_MEMORY_BYTES = 300_000_000
_MIN_RATE_VERSION_COUNT, _MAX_RATE_VERSION_COUNT = 8, 64


class LimitError(ValueError):
    """A limit under which no turn can succeed."""


@dataclass(frozen=True, kw_only=True)
class Limits:
    """What the contributor allows. None is unlimited."""

    download_bytes_per_s: float | None = None
    upload_bytes_per_s: float | None = None
    disk_bytes: int | None = None  # Of the state directory.


class Requirements:
    def __init__(self, genesis: Genesis, parameters: Parameters) -> None:
        self.snapshot_bytes = genesis.weights.size_bytes
        frozen_blobs = genesis.frozen_blobs or ()
        self.min_memory_bytes = (
            _RESIDENT_SNAPSHOT_COUNT * self.snapshot_bytes
            + sum(item.blob.size_bytes for item in frozen_blobs)
            + _LIBRARY_MEMORY_BYTES
        )
        self._other_disk_bytes = parameters.max_upload_bytes + sum(
            item.blob.size_bytes for item in frozen_blobs if not is_revision_cached(item)
        )
        download_bytes = max(self.snapshot_bytes, parameters.max_upload_bytes)
        self.min_disk_bytes = self._other_disk_bytes + max(
            MIN_DISK_SNAPSHOT_COUNT * self.snapshot_bytes,
            count_spilled_bytes(self.snapshot_bytes) + download_bytes,
        )

    def compute_cache_bytes(self, disk_bytes: int | None) -> int:
        """Return the share of `disk_bytes` that remains for downloaded and spilled weights."""
        max_bytes = max(MAX_DISK_SNAPSHOT_COUNT * self.snapshot_bytes, self.min_disk_bytes)
        return min(disk_bytes or max_bytes, max_bytes) - self._other_disk_bytes

    def compute_disk_bytes(self, disk_bytes: int | None) -> int:
        """Return the most that the state directory holds under the limit `disk_bytes`."""
        return self._other_disk_bytes + self.compute_cache_bytes(disk_bytes)

    def check_limits(self, limits: Limits) -> None:
        _check_limit("--max-disk", limits.disk_bytes, self.min_disk_bytes, "GB")


class LinkRequirements:
    """They follow from the manifest, because a segment omits frozen tensors and has raw buffers."""

    def __init__(
        self,
        genesis: Genesis,
        parameters: Parameters,
        manifest: Manifest,
        chain_bytes_per_s: float | None = None,
    ) -> None:
        """Without a measured `chain_bytes_per_s`, a full turn in each interval is assumed."""
        self.snapshot_bytes = genesis.weights.size_bytes
        self.turn_bytes = get_turn_byte_budget(manifest, parameters.bits_per_parameter)
        planned_bytes_per_s = 1000 * self.turn_bytes / parameters.interval_ms
        self.chain_bytes_per_s = chain_bytes_per_s or planned_bytes_per_s
        # Below this rate, a call ends before the device has the snapshot and all later deltas.
        # With frozen layers, a call lasts half an hour longer, so the snapshot hardly counts.
        call_s = math.inf if genesis.frozen_blobs else parameters.call_timeout_ms / 1000
        self.min_download_bytes_per_s = self.chain_bytes_per_s + self.snapshot_bytes / call_s
        # The smallest turn must fit its slot.
        reserved_ms = MAX_UPLOAD_SHARE * parameters.slot_ms
        min_turn_bytes = count_min_turn_bytes(self.turn_bytes, get_minimum_segment_size(manifest))
        self.min_upload_bytes_per_s = 1000 * min_turn_bytes / reserved_ms

    def check_limits(self, limits: Limits) -> None:
        _check_limit(
            "--max-download", limits.download_bytes_per_s, self.min_download_bytes_per_s, "Mbit/s"
        )
        _check_limit(
            "--max-upload", limits.upload_bytes_per_s, self.min_upload_bytes_per_s, "Mbit/s"
        )


async def fetch_link_requirements(client: NetworkClient) -> LinkRequirements:
    genesis, parameters = await client.get_genesis(), await client.get_parameters()
    manifest = await fetch_manifest(client)
    return LinkRequirements(genesis, parameters, manifest, await _measure_chain_rate(client))


async def _measure_chain_rate(client: NetworkClient) -> float | None:
    """Return the bytes per second by which the chain has grown since a recent version."""
    status = await client.get_status()
    start = max(status.version - _MAX_RATE_VERSION_COUNT, 0)
    versions = await client.get_versions(start, status.version - start + 1)
    turn_ids = [item.turn_id for item in versions if item.turn_id is not None]
    if len(turn_ids) < _MIN_RATE_VERSION_COUNT:
        return None
    first = await client.get_turn(turn_ids[0])
    later = (item for item in versions if item.version > (first.version or 0))
    byte_count = sum(blob.size_bytes for item in later for blob in item.segments)
    start_ms = first.submission.time_ms if first.submission else first.assigned_ms
    return 1000 * byte_count / max(status.time_ms - start_ms, 1)


def _check_limit(option: str, limit: float | None, minimum: float, unit: str) -> None:
    if limit is not None and limit < minimum:
        raise LimitError(
            f"{option} {limit / BYTES_PER_UNIT[unit]:g} cannot work: a turn on this network needs "
            f"{math.ceil(100 * minimum / BYTES_PER_UNIT[unit]) / 100:g} {unit} or more."
        )
