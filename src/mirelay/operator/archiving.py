"""Moves old versions to an archive: copy, read back, and only then record (journal/mirrors.md)."""

import itertools
import secrets
import tempfile
from pathlib import Path

import msgspec

from mirelay.client import mirrors
from mirelay.client.network_client import NetworkClient
from mirelay.ledger import lineage
from mirelay.ledger.rules.archives import get_archive_limit
from mirelay.operator.administration import Operator
from mirelay.operator.object_store import ObjectStore
from mirelay.operator.publishing import Publisher
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.records import Archive

# A validator reads 256 ancestors of a turn, and replays each from one of its own last 64.
MIN_KEPT_ANCESTOR_COUNT = 320
_PROBE_TIMEOUT_S = 10.0
_CLIENT_TIMEOUT_S = 600.0  # Checkpoints count against the replicas' quota for rebuilds.


class ArchiveSummary(msgspec.Struct, frozen=True):
    url: str
    version_count: int
    uploaded_count: int
    lost_keys: tuple[str, ...] = ()


async def archive_versions(
    operator: Operator,
    store: ObjectStore,
    url: str,
    keep_count: int,
    *,
    is_full_check: bool = False,
    is_loss_accepted: bool = False,
) -> ArchiveSummary:
    """Archive all but at least the newest `keep_count` versions. An interrupted call resumes.

    The store must have every file that is already archived, unless `is_loss_accepted`. With
    `is_full_check` or a new `url`, their hashes are checked too, and not only their sizes.
    """
    await _check_url(store, url)
    async with (
        operator.connect() as current,
        NetworkClient(
            operator.invite,
            min_index=current.index,
            generation_file=operator.generation_file,
            timeout_s=_CLIENT_TIMEOUT_S,
        ) as client,
    ):
        status, network = await client.get_status(), await client.get_network()
        previous = network.archive
        archived_count = previous.version_count if previous else 0
        is_move = previous is not None and previous.url != url
        publisher = Publisher(
            client, store, is_verified=True, archive=previous, mirror_urls=network.mirror_urls
        )
        first_needed = await _find_first_needed_version(publisher, status, archived_count)
        max_version = min(max(status.version + 1 - keep_count, 0), first_needed)
        limit = get_archive_limit(max_version, status.open_turns)
        is_extension = previous is not None and not is_move and not is_full_check
        first_version, stop = archived_count if is_extension else 0, max(limit, archived_count)
        stored_sizes = await store.list_sizes("v1") if is_extension else {}
        await _repair_archived_versions(client, publisher, archived_count, stored_sizes)
        await publisher.retry_lost_files()
        _check_lost_keys(publisher.lost_keys, store, is_loss_accepted)
        # The archive also has the weights at `stop`, from which an empty replica starts.
        async for version in publisher.iterate_versions(archived_count, stop + 1):
            number = version.version
            if lineage.is_checkpoint(version):
                await publisher.publish_weights(version)
                if mirrors.get_weights_key(version) in publisher.lost_keys:  # Of a revert.
                    await publisher.retry_lost_files()
                _check_lost_keys(publisher.lost_keys, store, is_loss_accepted)
            is_boundary = number % lineage.CHECKPOINT_INTERVAL == 0
            if is_boundary and number > archived_count:
                await operator.record_archive(Archive(url, number), first_version)
            if number < stop:
                await publisher.publish_segments(version)
        if stop > first_version:
            # It may repeat the last request: a replica deletes only after one further entry.
            await operator.record_archive(Archive(url, stop), first_version)
    return ArchiveSummary(url, stop, publisher.uploaded_count, tuple(publisher.lost_keys))


def _check_lost_keys(lost_keys: list[str], store: ObjectStore, is_loss_accepted: bool) -> None:
    if lost_keys and not is_loss_accepted:
        raise ValueError(
            f"{len(lost_keys)} archived files are missing or corrupt in {store.location}, and "
            "no replica or mirror supplies them. Nothing more was archived. Restore them, or "
            "pass --accept-data-loss to continue without them:\n" + "\n".join(lost_keys)
        )


async def _repair_archived_versions(
    client: NetworkClient, publisher: Publisher, archived_count: int, stored_sizes: dict[str, int]
) -> None:
    """Verify or replace each file for which `stored_sizes` lacks the expected size."""
    weights_bytes = (await client.get_genesis()).weights.size_bytes
    async for version in publisher.iterate_versions(0, archived_count):
        key = mirrors.get_weights_key(version)
        if lineage.is_checkpoint(version) and stored_sizes.get(key) != weights_bytes:
            await publisher.publish_weights(version)
        if any(
            stored_sizes.get(mirrors.get_blob_key(blob.hash)) != blob.size_bytes
            for blob in version.segments
        ):
            await publisher.publish_segments(version)


async def _find_first_needed_version(
    publisher: Publisher, status: NetworkStatus, archived_count: int
) -> int:
    """Return the oldest version that validators read for the open turns and the next one."""
    versions = publisher.iterate_versions(archived_count, status.version + 1)
    records = {record.version: record async for record in versions}
    try:
        return min(
            record.version
            for parent in {status.version, *(turn.parent_version for turn in status.open_turns)}
            for record in itertools.islice(
                lineage.iterate_lineage(records.__getitem__, parent), MIN_KEPT_ANCESTOR_COUNT + 1
            )
        )
    except KeyError:  # An ancestor is archived already.
        return archived_count


async def _check_url(store: ObjectStore, url: str) -> None:
    """A cache in front of the replicas has every version too, but only until they drop it."""
    token = secrets.token_hex(16)
    key = f"v1/probes/{token}"
    await store.upload_object(key, token.encode())
    try:
        with tempfile.NamedTemporaryFile() as file:
            async with mirrors.create_mirror_session() as session:
                await mirrors.append_from_url(
                    session, f"{url}/{key}", Path(file.name), len(token), timeout_s=_PROBE_TIMEOUT_S
                )
            if file.read() != token.encode():
                raise mirrors.MirrorError(f"{key} has other content")
    except mirrors.MirrorError as error:
        raise ValueError(f"{url} does not serve {store.location} to anyone: {error}") from error
    finally:
        await store.delete_object(key)
