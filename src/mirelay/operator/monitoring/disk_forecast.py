"""How fast the replicas' disks fill, and whether the archive keeps up."""

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, get_retention_interval
from mirelay.protocol.api import NetworkStatus

_DAY_MS = 86_400_000
_MIN_SAMPLE_MS = 60_000  # A few versions in quick succession are no rate.
_LEDGER_BYTES_PER_VERSION = 12_000  # Of the log and the state (journal/archive-policy.md).
_MIN_KEPT_COUNT = 1024  # Validators' ancestors and the archiver's latency take fewer.


class DiskForecast(msgspec.Struct, frozen=True):
    daily_bytes: int  # That each replica keeps, at the rate of the newest versions.
    archived_count: int
    has_policy: bool
    overdue_count: int  # Of versions that the policy should have archived. They count as kept.


async def fetch_disk_forecast(client: NetworkClient, status: NetworkStatus) -> DiskForecast:
    network, genesis = await client.get_network(), await client.get_genesis()
    archived_count = network.archive.version_count if network.archive else 0
    interval, overdue_count = get_retention_interval(genesis), 0
    if policy := network.archive_policy:
        parents = [status.version, *(turn.parent_version for turn in status.open_turns)]
        stop = min(status.version - policy.keep_count, min(parents) - _MIN_KEPT_COUNT)
        overdue_count = max(stop - 2 * interval - archived_count, 0)
    start = max(status.version - CHECKPOINT_INTERVAL, 0)
    records = await client.get_versions(start, status.version - start + 1)
    daily_bytes = 0
    if turns := [item for item in records if item.turn_id]:
        size_bytes = len(turns) * _LEDGER_BYTES_PER_VERSION
        if policy is None or overdue_count:
            size_bytes += sum(blob.size_bytes for item in turns for blob in item.segments)
            size_bytes += len(turns) * genesis.weights.size_bytes // interval
        start_ms = (await client.get_turn(turns[0].turn_id or 0)).accepted_ms or 0
        daily_bytes = size_bytes * _DAY_MS // max(status.time_ms - start_ms, _MIN_SAMPLE_MS)
    return DiskForecast(daily_bytes, archived_count, policy is not None, overdue_count)
