"""Checks the promises at the end of a run."""

import asyncio
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import aiohttp
import click
from msgspec.json import decode

from benchmarks.endurance.clients import ROW_COUNT
from mirelay.client.mirrors import get_blob_key
from mirelay.protocol.api import MIN_INDEX_HEADER
from mirelay.protocol.entries import StoredEntry, decode_entry
from mirelay.protocol.records import Version
from mirelay.simulation.checker.promises import find_violations, load_run
from mirelay.simulation.history import FaultInjected, ProcessExit, ReplicaObservation
from mirelay.simulation.recorder import get_observer_context
from mirelay.weights.segment import create_child
from tests.support.models import create_stub_model

MAX_ATTEMPT_COUNT = 30
PAGE_LENGTH = 16  # The segments of these versions are downloaded at once.


async def observe_replicas(invite, stores, ledger_index):
    """Each replica's observer reads the archived segments from one of the `stores`, in turn."""
    with ProcessPoolExecutor(len(invite.urls), get_context("spawn")) as executor:
        futures = [
            executor.submit(_run_observer, invite, index, stores[index % len(stores)], ledger_index)
            for index in range(len(invite.urls))
        ]
        return await asyncio.gather(*map(asyncio.wrap_future, futures))


def _run_observer(*arguments):
    return asyncio.run(_observe_replica(*arguments))


async def _observe_replica(invite, replica_id, store, ledger_index):
    """Replay every version from the segments of `store` and of this replica.

    The simulator's observer lets the replica rebuild each version, which its quota would slow.
    """

    async def fetch_path(path):
        headers = {MIN_INDEX_HEADER: str(ledger_index)}
        for _ in range(MAX_ATTEMPT_COUNT):
            async with session.get(path, headers=headers, ssl=context) as response:
                if response.ok:
                    return await response.read()
            await asyncio.sleep(1)
        raise OSError(f"The status of {path} is {response.status}.")

    async def fetch_segment(version):
        (blob,) = version.segments
        if archive and version.version < archive["version_count"]:
            return (store / get_blob_key(blob.hash)).read_bytes()
        return await fetch_path(f"/v1/blobs/{blob.hash}")

    async def fetch_versions(start):
        data = await fetch_path(f"/v1/versions?start={start}&count={PAGE_LENGTH}")
        return decode(data, type=list[Version])

    context, weights = get_observer_context(invite), create_stub_model(ROW_COUNT).weights
    entry_hashes, weights_hashes = [], [weights.compute_hash()]
    async with aiohttp.ClientSession(invite.urls[replica_id]) as session:
        try:
            archive = decode(await fetch_path("/v1/network")).get("archive")
            while len(entry_hashes) < ledger_index:
                data = await fetch_path(f"/v1/ledger?start={len(entry_hashes) + 1}")
                entries = map(decode_entry, decode(data, type=list[StoredEntry]))
                entry_hashes += [entry.hash for entry in entries]
            while versions := await fetch_versions(len(weights_hashes)):
                segments = await asyncio.gather(*map(fetch_segment, versions))
                for version, data in zip(versions, segments, strict=True):
                    weights = create_child(
                        weights, [data], parent_hash=weights_hashes[-1], turn_id=version.turn_id
                    )
                    weights_hashes.append(weights.compute_hash())
        except (OSError, aiohttp.ClientError) as error:  # The checker reports what is missing.
            click.echo(f"Replica {replica_id}: {error}", err=True)
    return ReplicaObservation(replica_id, tuple(entry_hashes), tuple(weights_hashes))


def check_run(directory):
    """Print the result, and return whether every promise held and no process crashed."""
    ledger, history = load_run(directory)
    violations = find_violations(ledger, history)
    crashes = [item for item in history.select_records(ProcessExit) if not item.is_expected]
    authors = {
        ledger.get_turn_events("turn_assigned", event["turn_id"])[0]["account_id"]
        for event in ledger.get_events("version_accepted")
    }
    archived_count = max(
        [0, *(item["archive"]["version_count"] for item in ledger.get_events("versions_archived"))]
    )
    outcomes = Counter(event["outcome"] for event in ledger.get_events("turn_closed"))
    faults = Counter(item.kind for item in history.select_records(FaultInjected) if item.has_fired)
    click.echo(
        f"{len(ledger.weights_hashes) - 1} versions from {len(authors)} accounts, "
        f"{archived_count} archived, "
        f"{ledger.last_index} entries, {len(history.records)} records. Turns: {dict(outcomes)}. "
        f"Faults: {dict(faults)}.\n{len(crashes)} crashes, {len(violations)} violations."
    )
    for item in (*crashes, *violations[:20]):
        click.echo(item)
    return not (crashes or violations)
