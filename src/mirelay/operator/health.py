"""The state of each replica and of the ledger, as an operator sees them."""

import asyncio
from collections.abc import Iterable

import msgspec

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import NetworkStatus, ReplicaStatus
from mirelay.protocol.errors import RequestError
from mirelay.protocol.tokens import Invite

_LEDGER_TIMEOUT_S = 5.0


class ReplicaHealth(msgspec.Struct, frozen=True):
    replica_id: int
    status: ReplicaStatus | None
    error: str | None = None  # Why `status` is None.


class NetworkHealth(msgspec.Struct, frozen=True):
    replicas: list[ReplicaHealth]
    network: NetworkStatus | None  # None if no replica serves.

    @property
    def is_healthy(self) -> bool:
        return self.network is not None and find_common_leader(self.replicas) is not None


async def fetch_network_health(invite: Invite) -> NetworkHealth:
    async with NetworkClient(invite, timeout_s=_LEDGER_TIMEOUT_S) as client:
        replicas = await fetch_replica_health(client, range(client.replica_count))
        if not any(replica.status and replica.status.is_serving for replica in replicas):
            return NetworkHealth(replicas, None)
        try:
            return NetworkHealth(replicas, await client.get_status())
        except NetworkUnavailableError:
            return NetworkHealth(replicas, None)


async def fetch_replica_health(
    client: NetworkClient, replica_ids: Iterable[int]
) -> list[ReplicaHealth]:
    async def fetch_one(replica_id: int) -> ReplicaHealth:
        try:
            return ReplicaHealth(replica_id, await client.get_replica_status(replica_id))
        except (NetworkUnavailableError, RequestError) as error:
            return ReplicaHealth(replica_id, None, str(error))

    return list(await asyncio.gather(*map(fetch_one, replica_ids)))


def find_common_leader(replicas: list[ReplicaHealth]) -> int | None:
    """Return the leader's id if all of `replicas` serve and follow one of them."""
    statuses = [item.status for item in replicas if item.status and item.status.is_serving]
    if len(statuses) < len(replicas):
        return None
    for leader in statuses:
        if leader.is_leader and all(status.leader_id == leader.replica_id for status in statuses):
            return leader.replica_id
    return None
