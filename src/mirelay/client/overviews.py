"""Reads that describe the network, and not one replica's lag or the moment of an election."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.overview import Overview
from mirelay.protocol.stalls import Stall, StallScope
from mirelay.protocol.types import T

_LEADER_CHANGE_TIMEOUT_S = 12.0  # An election timeout, and the replicas' two grace periods.
_RETRY_INTERVAL_S = 0.5  # A replica polls the status of the others at this interval.


async def fetch_conclusive_result(
    fetch_result: Callable[[], Awaitable[T]], get_stall: Callable[[T], Stall | None]
) -> T:
    """Repeat `fetch_result` during a leader change. After the timeout, return the last result."""
    deadline = time.monotonic() + _LEADER_CHANGE_TIMEOUT_S
    while True:
        stall = get_stall(result := await fetch_result())
        if stall is None or stall.scope is not StallScope.UNKNOWN or time.monotonic() >= deadline:
            return result
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def fetch_conclusive_overview(client: NetworkClient) -> Overview:
    return await fetch_conclusive_result(
        lambda: fetch_best_overview(client), lambda overview: overview.stall
    )


async def fetch_best_overview(client: NetworkClient) -> Overview:
    """Ask the other replicas if the first has no leader, because it may be the one cut off.

    Later reads of `client` are at least as new as the result.
    """
    first = await client.get_overview()
    if not _has_ledger_stall(first):
        return first
    for replica_id in range(client.replica_count):
        if replica_id != first.replica_id:
            overview = await client.get_overview(replica_id)
            if not _has_ledger_stall(overview):
                return overview
    return first


def _has_ledger_stall(overview: Overview) -> bool:
    return overview.stall is not None and overview.stall.scope is StallScope.LEDGER
