"""Makes a client's later reads reflect every entry that has been acknowledged so far."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection

from mirelay.client.base_client import BaseClient
from mirelay.client.errors import NetworkUnavailableError
from mirelay.protocol.api import RecoveryState, ReplicaStatus
from mirelay.protocol.errors import RequestError

LEADER_CHANGE_TIMEOUT_S = 12.0  # An election timeout, and the replicas' two grace periods.
_RETRY_INTERVAL_S = 0.2


class OutdatedViewError(NetworkUnavailableError):
    """No majority confirms that the reachable replicas have the newest entries."""


async def confirm_current_view(
    client: BaseClient, timeout_s: float = LEADER_CHANGE_TIMEOUT_S
) -> int:
    """Return the id of the most advanced replica, or raise `OutdatedViewError`."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            generations, replica_ids = Counter(client.generations), client.replica_ids
            status = await _fetch_newest_status(client)
            # A follower applies an entry only after the leader has acknowledged it.
            index = status.applied_index if status.is_leader else status.last_index
            await client.get_network(min_index=index)
            if (client.generations, client.replica_ids) != (generations, replica_ids):
                raise NetworkUnavailableError("A replaced replica may have been counted.")
            client.record_confirmation()
            return status.replica_id
        except NetworkUnavailableError as error:
            if time.monotonic() >= deadline:
                raise OutdatedViewError(f"The values may be outdated. {error}") from error
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def _fetch_newest_status(client: BaseClient) -> ReplicaStatus:
    """If a majority follows one leader, no other has been elected since that one."""
    majority_count = client.replica_count // 2 + 1
    statuses: dict[int, ReplicaStatus] = {}
    quorum: list[ReplicaStatus] = []
    errors = ""
    tasks = [asyncio.create_task(client.get_replica_status(i)) for i in client.replica_ids]
    try:
        for next_task in asyncio.as_completed(tasks):
            try:
                status = await next_task
            except (NetworkUnavailableError, RequestError) as error:
                errors += f" {str(error).rstrip('.')}."
                continue
            statuses[status.replica_id] = status
            quorum = _select_quorum(statuses.values())
            if len(quorum) >= majority_count and any(item.is_leader for item in quorum):
                break
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    if len(quorum) < majority_count:
        raise NetworkUnavailableError(
            f"{len(quorum)} of {client.replica_count} replicas answered with a current leader, "
            f"and {majority_count} are needed.{errors}"
        )
    return max(quorum, key=lambda item: (item.is_leader, item.last_index))


def _select_quorum(statuses: Collection[ReplicaStatus]) -> list[ReplicaStatus]:
    """A recovering replica may have forgotten a later term."""
    term = max(status.term for status in statuses)
    return [
        status
        for status in statuses
        if status.term == term
        and status.leader_id is not None
        and status.recovery_state is not RecoveryState.RECOVERING
    ]
