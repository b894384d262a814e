"""Whether the ledger keeps committing if the keys of some replicas are revoked."""

import asyncio
import time

from mirelay.client.network_client import NetworkClient
from mirelay.operator.monitoring.health import fetch_replica_health, get_majority_count

# Longer than an election, which is in progress if the old replica has just failed as the leader.
MAJORITY_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.2


async def fetch_majority_problems(
    client: NetworkClient, revoked_ids: set[int], voter_count: int | None = None
) -> str | None:
    """Return why the replicas outside `revoked_ids` are no healthy majority, or None."""
    other_ids = [index for index in client.replica_ids if index not in revoked_ids]
    majority_count = get_majority_count(voter_count or client.replica_count)
    if len(other_ids) < majority_count:
        return f"only {len(other_ids)} would remain"
    deadline = time.monotonic() + MAJORITY_TIMEOUT_S
    while True:
        replicas = await fetch_replica_health(client, other_ids)
        problems = [
            f"replica {item.replica_id} {item.problem}" for item in replicas if item.problem
        ]
        if len(other_ids) - len(problems) >= majority_count:
            return None
        if time.monotonic() > deadline:
            return ", ".join(problems)
        await asyncio.sleep(POLL_INTERVAL_S)
