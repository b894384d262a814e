"""The final observation of each live replica: its hash chain and the weights of every version."""

import asyncio
import logging
import tempfile
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import download_weights
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Version
from mirelay.protocol.tokens import Invite
from mirelay.simulation.history import ReplicaObservation
from mirelay.weights.model_weights import Weights

# Bounds what one replica rebuilds and sends as full weights. At 200M parameters it is 2 versions.
_MAX_REBUILT_BYTES = 2 * 10**9
# A replica is silent while it rebuilds a version, which can outlast the client's default timeout.
_MIN_REBUILD_BYTES_PER_S = 4_000_000

_logger = logging.getLogger(__name__)


async def observe_replica(
    invite: Invite, replica_id: int, ledger_index: int, directory: Path
) -> ReplicaObservation | None:
    """Return None for a replica that is down, or that does not reach `ledger_index` in time."""
    # With one URL, the client cannot fail over to a replica that has what this one lacks.
    single_invite = msgspec.structs.replace(invite, urls=(invite.urls[replica_id],))
    async with NetworkClient(single_invite, min_index=ledger_index, has_fixed_urls=True) as client:
        try:
            await client.get_replica_status(0)
            entry_hashes: list[str] = []
            while len(entry_hashes) < ledger_index:
                page = await client.get_ledger(len(entry_hashes) + 1)
                entry_hashes += [entry.hash for entry in page]
            versions: list[Version] = []
            while page_of_versions := await client.get_versions(len(versions)):
                versions += page_of_versions
            size_bytes = (await client.get_genesis()).weights.size_bytes
            timeout_s = DEFAULT_TIMEOUT_S + size_bytes / _MIN_REBUILD_BYTES_PER_S
            async with NetworkClient(
                single_invite, min_index=ledger_index, timeout_s=timeout_s, has_fixed_urls=True
            ) as weights_client:
                weights_hashes = await _hash_versions(weights_client, versions, directory)
        except NetworkUnavailableError:
            return None
    return ReplicaObservation(replica_id, tuple(entry_hashes), tuple(weights_hashes))


async def _hash_versions(
    client: NetworkClient, versions: list[Version], directory: Path
) -> list[str | None]:
    """The replica rebuilds the newest versions. Older ones are replayed here from its blobs."""
    rebuilt_count = max(1, _MAX_REBUILT_BYTES // (await client.get_genesis()).weights.size_bytes)
    hashes = []
    with tempfile.TemporaryDirectory(dir=directory) as name:
        synchronizer = WeightsSynchronizer(client, Path(name))
        for version in versions[:-rebuilt_count]:
            hashes.append(await _hash_weights(client, synchronizer.get_weights(version.version)))
    for version in versions[-rebuilt_count:]:
        with tempfile.TemporaryDirectory(dir=directory) as name:
            download = download_weights(client, version, Path(name) / "weights")
            hashes.append(await _hash_weights(client, download))
    return hashes


async def _hash_weights(client: NetworkClient, download: Awaitable[Weights]) -> str | None:
    try:
        weights = await download
    except (NetworkUnavailableError, InvalidResponseError, RequestError) as error:
        await client.get_replica_status(0)  # Raises if the replica has stopped instead.
        _logger.warning("Cannot obtain a version from %s: %s", client.urls[0], error)
        return None
    return await asyncio.to_thread(weights.compute_hash)
