"""Moves old versions to two stores: copy, read back, and only then record (journal/mirrors.md)."""

import itertools
import secrets
import tempfile
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from mirelay.client import mirrors
from mirelay.client.network_client import NetworkClient
from mirelay.ledger import lineage
from mirelay.ledger.rules.archives import get_archive_limit
from mirelay.operator.administration import Operator
from mirelay.operator.stores.archive_copier import ArchiveCopier
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import iterate_versions
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.records import Archive

# A validator reads 256 ancestors of a turn, and replays each from one of its own last 64.
MIN_KEPT_ANCESTOR_COUNT = 320
_PROBE_TIMEOUT_S = 10.0
_CLIENT_TIMEOUT_S = 600.0  # Checkpoints count against the replicas' quota for rebuilds.
_MAX_FULL_CHECK_BYTES = 10**10  # Of a larger store, each run hashes only that day's share.
_CHECK_PERIOD_DAYS = 30
_DAY_S = 86_400


class ArchiveSummary(msgspec.Struct, frozen=True):
    urls: tuple[str, ...]
    version_count: int
    uploaded_count: int
    lost_keys: tuple[str, ...] = ()
    failed_urls: tuple[str, ...] = ()  # Mirrors and earlier stores that may have `lost_keys`.


def describe_failed_urls(urls: Iterable[str]) -> str:
    return "".join(f" {url} failed, and may still have them." for url in sorted(urls))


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
    url, second_url = stores
    await _check_stores(stores)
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
        first_needed = await _find_first_needed_version(client, status, archived_count)
        max_version = min(max(status.version + 1 - keep_count, 0), first_needed)
        stop = max(get_archive_limit(max_version, status.open_turns), archived_count)
        is_extension = previous is not None and set(previous.urls) == set(stores)
        first_version = archived_count if is_extension and not is_full_check else 0
        stored_sizes = {store: await store.list_sizes("v1") for store in stores.values()}
        is_small = sum(stored_sizes[stores[url]].values()) <= _MAX_FULL_CHECK_BYTES
        period_days = _CHECK_PERIOD_DAYS if first_version and not is_small else 1
        day_index = int(time.time()) // _DAY_S
        copier = ArchiveCopier(client, stored_sizes, archived_count)
        async for version in iterate_versions(client, 0, archived_count):
            is_hashed = (version.version - day_index) % period_days == 0
            await copier.copy_segments(version, is_hashed=is_hashed)
            await copier.copy_checkpoint(version, is_hashed=is_hashed)
        # The archive also has the weights at `stop`, from which an empty replica starts.
        async for version in iterate_versions(client, archived_count, stop + 1):
            number = version.version
            await copier.copy_checkpoint(version)
            if copier.read_errors:
                raise OSError(
                    "The other archived files are repaired, and nothing more was archived. If a "
                    "store keeps failing on one of these, delete it there, so that it counts as "
                    "lost:\n" + "\n".join(copier.read_errors)
                )
            if copier.lost_keys and not is_loss_accepted:
                raise ValueError(
                    f"{len(copier.lost_keys)} archived files are missing or corrupt in both "
                    f"stores.{describe_failed_urls(client.mirrors.failed_urls)} "
                    "Nothing more was archived. Copy them to either store, or pass "
                    "--accept-data-loss to continue without them:\n" + "\n".join(copier.lost_keys)
                )
            if number % lineage.CHECKPOINT_INTERVAL == 0 and number > archived_count:
                await operator.record_archive(Archive(url, number, second_url), first_version)
            if number < stop:
                await copier.copy_segments(version)
        if stop > first_version:
            # It may repeat the last request: a replica deletes only after one further entry.
            await operator.record_archive(Archive(url, stop, second_url), first_version)
    lost_keys = tuple(copier.lost_keys)
    failed_urls = tuple(sorted(client.mirrors.failed_urls)) if lost_keys else ()
    return ArchiveSummary(tuple(stores), stop, copier.uploaded_count, lost_keys, failed_urls)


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


async def _check_stores(stores: Mapping[str, ObjectStore]) -> None:
    """Require that a new object of each store appears at its URL, and not at the other.

    A cache in front of the replicas has every version too, but only until they drop it.
    """
    for (url, store), (other_url, other) in itertools.permutations(stores.items()):
        message = f"{store.location} and {other.location} are not independent stores"
        if (domain := store.get_failure_domain()) == other.get_failure_domain():
            raise ValueError(
                f"{message}: both are in {domain}. Use another disk, server or bucket."
            )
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
