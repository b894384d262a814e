"""Checks the promises at the end of a run."""

import asyncio
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import click
from msgspec.structs import replace

from benchmarks.endurance.clients import ROW_COUNT
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.simulation.checker.promises import find_violations, load_run
from mirelay.simulation.history import FaultInjected, ProcessExit, ReplicaObservation
from mirelay.weights.segment import create_child
from tests.support.models import create_stub_model

PAGE_LENGTH = 16  # The segments of these versions are downloaded at once.


async def observe_replicas(invite, replica_ids, ledger_index):
    with ProcessPoolExecutor(len(replica_ids), get_context("spawn")) as executor:
        futures = [executor.submit(_run_observer, invite, i, ledger_index) for i in replica_ids]
        return await asyncio.gather(*map(asyncio.wrap_future, futures))


def _run_observer(*arguments):
    return asyncio.run(_observe_replica(*arguments))


async def _observe_replica(invite, replica_id, ledger_index):
    """Replay every version from the segments that this replica serves.

    The simulator's observer lets the replica rebuild each version, which its quota would slow.
    """

    async def download_segment(blob):
        return (await client.get_byte_range(f"/v1/blobs/{blob.hash}", 0, blob.size_bytes)).data

    single_invite = replace(invite, urls=(invite.urls[replica_id],))
    weights = create_stub_model(ROW_COUNT).weights
    entry_hashes, weights_hashes = [], [weights.compute_hash()]
    async with NetworkClient(single_invite, min_index=ledger_index, has_fixed_urls=True) as client:
        try:
            while len(entry_hashes) < ledger_index:
                page = await client.get_ledger(len(entry_hashes) + 1)
                entry_hashes += [entry.hash for entry in page]
            while versions := await client.get_versions(len(weights_hashes), PAGE_LENGTH):
                downloads = (download_segment(version.segments[0]) for version in versions)
                for version, data in zip(versions, await asyncio.gather(*downloads), strict=True):
                    weights = create_child(
                        weights, [data], parent_hash=weights_hashes[-1], turn_id=version.turn_id
                    )
                    weights_hashes.append(weights.compute_hash())
        except NetworkUnavailableError as error:  # The checker reports what is missing.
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
    outcomes = Counter(event["outcome"] for event in ledger.get_events("turn_closed"))
    faults = Counter(item.kind for item in history.select_records(FaultInjected) if item.has_fired)
    click.echo(
        f"{len(ledger.weights_hashes) - 1} versions from {len(authors)} accounts, "
        f"{ledger.last_index} entries, {len(history.records)} records. Turns: {dict(outcomes)}. "
        f"Faults: {dict(faults)}.\n{len(crashes)} crashes, {len(violations)} violations."
    )
    for item in (*crashes, *violations[:20]):
        click.echo(item)
    return not (crashes or violations)
