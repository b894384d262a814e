"""Reads that describe the network, and not one replica's lag or the moment of an election."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from mirelay.client.confirmed_reads import (
    LEADER_CHANGE_TIMEOUT_S,
    OutdatedViewError,
    confirm_current_view,
)
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.overview import Overview
from mirelay.protocol.stalls import Stall, StallScope
from mirelay.protocol.types import T

_RETRY_INTERVAL_S = 0.5  # A replica polls the status of the others at this interval.
_UNCONFIRMED_VIEW = Stall(
    "no_majority", StallScope.LEDGER, "This machine reaches no majority of replicas with a leader."
)


async def fetch_conclusive_result(
    fetch_result: Callable[[], Awaitable[T]], get_stall: Callable[[T], Stall | None]
) -> T:
    """Repeat `fetch_result` during a leader change. After the timeout, return the last result."""
    deadline = time.monotonic() + LEADER_CHANGE_TIMEOUT_S
    while True:
        stall = get_stall(result := await fetch_result())
        if stall is None or stall.scope is not StallScope.UNKNOWN or time.monotonic() >= deadline:
            return result
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def fetch_conclusive_overview(client: NetworkClient) -> Overview:
    """Unless its stall says otherwise, the result and all later reads of `client` are current."""

    async def fetch_overview() -> Overview:
        overview = await fetch_best_overview(client)
        if overview.stall is not None and not overview.stall.is_view_current:
            return overview
        try:
            replica_id = await confirm_current_view(client)
        except OutdatedViewError:
            return replace(overview, stall=_UNCONFIRMED_VIEW)
        return await client.get_overview(replica_id)

    return await fetch_conclusive_result(fetch_overview, lambda overview: overview.stall)


async def fetch_best_overview(client: NetworkClient) -> Overview:
    """Ask the other replicas if the first has no leader, because it may be the one cut off."""
    first = await client.get_overview()
    if not _has_ledger_stall(first):
        return first
    for replica_id in client.replica_ids:
        if replica_id != first.replica_id:
            overview = await client.get_overview(replica_id)
            if not _has_ledger_stall(overview):
                return overview
    return first


def _has_ledger_stall(overview: Overview) -> bool:
    return overview.stall is not None and overview.stall.scope is StallScope.LEDGER
