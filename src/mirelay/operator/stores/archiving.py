"""Moves old versions to two stores: copy, read back, and only then record (journal/mirrors.md)."""

import itertools
import secrets
import tempfile
import time
from collections import deque
from collections.abc import AsyncIterator, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from mirelay.client import mirrors
from mirelay.client.concurrency import run_concurrently
from mirelay.client.network_client import NetworkClient
from mirelay.ledger import lineage
from mirelay.ledger.rules.archives import get_archive_limit
from mirelay.operator.administration import Operator
from mirelay.operator.stores.archive_copier import ArchiveCopier
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import iterate_versions
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.records import Archive, Version

# A validator reads 256 ancestors of a turn, and replays each from one of its own last 64.
MIN_KEPT_ANCESTOR_COUNT = 320
_PROBE_TIMEOUT_S = 10.0
CLIENT_TIMEOUT_S = 600.0  # Checkpoints count against the replicas' quota for rebuilds.
_MAX_FULL_CHECK_BYTES = 10**10  # Of a larger store, each run hashes only that day's share.
CHECK_PERIOD_DAYS = 30
DAY_S = 86_400
_CONCURRENT_COPY_COUNT = 4


class ArchiveSummary(msgspec.Struct, frozen=True):
    urls: tuple[str, ...]
    version_count: int
    uploaded_count: int
    lost_keys: tuple[str, ...] = ()
    failed_urls: tuple[str, ...] = ()  # Mirrors and earlier stores that may have `lost_keys`.


async def archive_versions(
    operator: Operator,
    stores: Mapping[str, ObjectStore],
    keep_count: int,
    *,
    is_full_check: bool = False,
    is_loss_accepted: bool = False,
) -> ArchiveSummary:
    """Archive all but at least the newest `keep_count` versions. An interrupted call resumes.

    `stores` has two stores by their URLs. Each is repaired from the other, and together they
    must have every archived file, unless `is_loss_accepted`.
    """
    await check_stores(stores)
    async with (
        operator.connect() as current,
        NetworkClient(
            operator.invite,
            min_index=current.index,
            generation_file=operator.generation_file,
            timeout_s=CLIENT_TIMEOUT_S,
        ) as client,
    ):
        previous = (await client.get_network()).archive
        archived_count = previous.version_count if previous else 0
        stop = await find_archive_stop(client, archived_count, keep_count)
        is_extension = previous is not None and set(previous.urls) == set(stores)
        first_version = archived_count if is_extension and not is_full_check else 0
        listings = {store: await store.list_sizes("v1") for store in stores.values()}
        is_small = sum(next(iter(listings.values())).values()) <= _MAX_FULL_CHECK_BYTES
        period_days = CHECK_PERIOD_DAYS if first_version and not is_small else 1
        day_index = int(time.time()) // DAY_S
        copier = ArchiveCopier(client, {**listings}, archived_count)
        async for version in iterate_versions(client, 0, archived_count):
            is_hashed = (version.version - day_index) % period_days == 0
            await copier.copy_version(version, is_hashed=is_hashed)
        url, second_url = stores
        async for count in copy_versions(client, copier, archived_count, stop, is_loss_accepted):
            if count > first_version:
                await operator.record_archive(Archive(url, count, second_url), first_version)
    lost_keys = tuple(copier.lost_keys)
    failed_urls = tuple(sorted(client.mirrors.failed_urls)) if lost_keys else ()
    return ArchiveSummary(tuple(stores), stop, copier.uploaded_count, lost_keys, failed_urls)


async def copy_versions(
    client: NetworkClient, copier: ArchiveCopier, start: int, stop: int, is_loss_accepted: bool
) -> AsyncIterator[int]:
    """Yield each version count that the ledger may record. The last one is `stop`.

    `stop` may come twice, because a replica deletes only after one further entry.
    """
    interval = lineage.get_retention_interval(await client.get_genesis())
    pending: deque[Version] = deque()

    async def copy_pending_segments() -> None:
        while pending:
            await copier.copy_segments(pending.popleft())

    # The archive also has the weights at `stop`, from which an empty replica starts.
    async for version in iterate_versions(client, start, stop + 1):
        await copier.copy_checkpoint(version)
        copier.require_no_loss(is_loss_accepted=is_loss_accepted)
        if version.version > start and (version.version % interval == 0 or version.version == stop):
            await run_concurrently(copy_pending_segments() for _ in range(_CONCURRENT_COPY_COUNT))
            yield version.version
        pending.append(version)
    yield stop


async def find_archive_stop(client: NetworkClient, archived_count: int, keep_count: int) -> int:
    """Return the largest version count that may be archived now, or `archived_count`."""
    status = await client.get_status()
    interval = lineage.get_retention_interval(await client.get_genesis())
    stop = get_archive_limit(max(status.version + 1 - keep_count, 0), status.open_turns)
    if stop - stop % interval > archived_count:
        stop = min(stop, await _find_first_needed_version(client, status, archived_count))
    return max(stop - stop % interval, archived_count)


async def _find_first_needed_version(
    client: NetworkClient, status: NetworkStatus, archived_count: int
) -> int:
    """Return the oldest version that validators read for the open turns and the next one."""
    versions = iterate_versions(client, archived_count, status.version + 1)
    records = {record.version: record async for record in versions}
    parents = {status.version, *(turn.parent_version for turn in status.open_turns)}
    if status.unlisted_turn_count:
        parents = set(range(min(parents), status.version + 1))
    try:
        return min(
            record.version
            for parent in parents
            for record in itertools.islice(
                lineage.iterate_lineage(records.__getitem__, parent), MIN_KEPT_ANCESTOR_COUNT + 1
            )
        )
    except KeyError:  # An ancestor is archived already.
        return archived_count


def require_separate_domains(store: ObjectStore, other: ObjectStore) -> None:
    if (domain := store.get_failure_domain()) == other.get_failure_domain():
        raise ValueError(
            f"{store.location} and {other.location} are not independent stores: both are in "
            f"{domain}. Use another disk, server or bucket."
        )


async def check_stores(stores: Mapping[str, ObjectStore]) -> None:
    """Require that a new object of each store appears at its URL, and not at the other.

    A cache in front of the replicas has every version too, but only until they drop it.
    """
    for (url, store), (other_url, other) in itertools.permutations(stores.items()):
        message = f"{store.location} and {other.location} are not independent stores"
        require_separate_domains(store, other)
        token = secrets.token_hex(16)
        key = f"v1/probes/{token}"
        await store.upload_object(key, token.encode())
        try:
            await _read_probe(f"{url}/{key}", token)
            with suppress(mirrors.MirrorMissError):
                await _read_probe(f"{other_url}/{key}", token)
                raise ValueError(f"{message}: {other_url} also serves {store.location}.")
        except mirrors.MirrorError as error:
            raise ValueError(f"A URL does not serve its store to anyone: {error}") from error
        finally:
            await store.delete_object(key)


async def _read_probe(url: str, token: str) -> None:
    with tempfile.NamedTemporaryFile() as file:
        async with mirrors.create_mirror_session() as session:
            await mirrors.append_from_url(
                session, url, Path(file.name), len(token), timeout_s=_PROBE_TIMEOUT_S
            )
        if file.read() != token.encode():
            raise mirrors.MirrorMissError(f"{url} has other content")
