"""What the operator's irreversible commands require of the replicas, beyond the ledger's rules."""

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.mirrors import get_weights_key
from mirelay.client.network_client import NetworkClient
from mirelay.operator.monitoring.health import fetch_replica_health


async def require_common_history(client: NetworkClient) -> None:
    """A replica with another history may hold the newer backup."""
    for replica in await fetch_replica_health(client, client.replica_ids):
        if replica.status and replica.status.has_history_conflict:
            raise ValueError(f"Replica {replica.replica_id} reports: {replica.status.repair_error}")


async def require_restorable_weights(client: NetworkClient, version: int) -> None:
    """Let a replica rebuild `version` if it is archived. A replica sends only verified weights."""
    archive = (await client.get_network()).archive
    if archive is None or not 0 < version < (await client.get_status()).version:
        return
    (record,) = await client.get_versions(version, 1)
    if record.source_version >= archive.version_count:
        return
    try:
        await client.wait_for_file(f"/{get_weights_key(record)}")
    except NetworkUnavailableError as error:
        raise NetworkUnavailableError(
            f"Nothing was reverted, because no replica can rebuild version {version} from the "
            f"archive {archive.url}. Repair the archive, or revert to another version. {error}"
        ) from error
