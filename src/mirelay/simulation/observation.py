"""The final observation of each live replica: its hash chain and the weights of every version."""

import asyncio
import logging
import tempfile
from pathlib import Path

import msgspec

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_weights
from mirelay.protocol.api import Head
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Version
from mirelay.protocol.tokens import Invite
from mirelay.simulation.history import ReplicaObservation

_logger = logging.getLogger(__name__)


async def observe_replica(
    invite: Invite, replica_id: int, head: Head, directory: Path
) -> ReplicaObservation | None:
    """Return None for a replica that is down, or that does not reach `head` in time."""
    # With one URL, the client cannot fail over to a replica that has what this one lacks.
    single_invite = msgspec.structs.replace(invite, urls=(invite.urls[replica_id],))
    async with NetworkClient(single_invite, min_index=head.ledger_index) as client:
        try:
            await client.get_replica_status(0)
            entry_hashes: list[str] = []
            while len(entry_hashes) < head.ledger_index:
                page = await client.get_ledger(len(entry_hashes) + 1)
                entry_hashes += [entry.compute_hash() for entry in page]
            versions: list[Version] = []
            while page_of_versions := await client.get_versions(len(versions)):
                versions += page_of_versions
            weights_hashes = [await _hash_weights(client, item, directory) for item in versions]
        except NetworkUnavailableError:
            return None
    return ReplicaObservation(replica_id, tuple(entry_hashes), tuple(weights_hashes))


async def _hash_weights(client: NetworkClient, version: Version, directory: Path) -> str | None:
    with tempfile.TemporaryDirectory(dir=directory) as name:
        try:
            weights = await download_weights(client, version, Path(name) / "weights")
        except (NetworkUnavailableError, RequestError) as error:
            await client.get_replica_status(0)  # Raises if the replica has stopped instead.
            _logger.warning("Cannot download version %d: %s", version.version, error)
            return None
    return await asyncio.to_thread(weights.compute_hash)
