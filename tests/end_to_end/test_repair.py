"""Five replicas repair flipped bits, a full disk and erased disks. One cluster serves all."""

import resource
import shutil
import sys

import pytest
from blake3 import blake3

from mirelay.cli.network.text import format_health
from mirelay.protocol.network import Role
from mirelay.storage.blobs import get_blob_path
from tests.support.end_to_end.repair import wait_for_health
from tests.support.faults import flip_bit


def check_blob_files(network, replica_id, blobs):
    for blob in blobs:
        path = get_blob_path(network.get_data_directory(replica_id).blob_directory, blob.hash)
        assert blake3(path.read_bytes()).hexdigest() == blob.hash


async def check_flipped_bits_are_scrubbed(network, blobs):
    await wait_for_health(
        network, lambda health: not any(item.lag.entry_count for item in health.replicas)
    )
    for replica_id in range(3):
        directory = network.get_data_directory(replica_id).blob_directory
        flip_bit(get_blob_path(directory, blobs[replica_id].hash))

    def is_repaired(health):
        counts = [item.status.scrub.damaged_count for item in health.replicas if item.status]
        return health.is_healthy and counts == [1, 1, 1, 0, 0]

    text = "\n".join(format_health(await wait_for_health(network, is_repaired), []))
    assert text.count("1 damaged blobs found") == 3
    assert text.count("0 missing (0 bytes)") == 5
    for replica_id in range(3):
        check_blob_files(network, replica_id, blobs)


async def check_full_disk_recovers(network, holder, *, should_restart):
    """A file size limit fails writes as a full disk does, and needs no privileges."""
    cluster = network.cluster
    replica_id = await cluster.wait_until_serving()
    process = cluster.processes[Role.REPLICA, replica_id]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (4096, limits[1]))
    await network.pay_turn(holder)
    if should_restart:  # Only a start checks the log that the failed writes left.
        cluster.kill_node(Role.REPLICA, replica_id)
        cluster.start_node(Role.REPLICA, replica_id)
    else:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limits)
    await wait_for_health(
        network,
        lambda health: (
            health.is_healthy and not any(item.lag.entry_count for item in health.replicas)
        ),
    )
    if not should_restart:
        assert process.poll() is None
        assert "cannot write log" in cluster.get_log_path(Role.REPLICA, replica_id).read_text()
    assert not list(network.get_data_directory(replica_id).root.glob("*.damaged-*"))


@pytest.mark.slow
async def test_five_replicas_lose_nothing_to_bit_flips_a_full_disk_and_erasures(start_network):
    network = await start_network(5)
    cluster, holder = network.cluster, await network.add_contributor()
    turns = [await network.pay_turn(holder) for _ in range(3)]
    await check_flipped_bits_are_scrubbed(network, [turn.submission.segments[0] for turn in turns])
    if sys.platform == "linux":  # macOS has no prlimit.
        for should_restart in (False, True):
            await check_full_disk_recovers(network, holder, should_restart=should_restart)

    entries = await network.audit_ledger()
    for replica_id in range(5):
        cluster.kill_node(Role.REPLICA, replica_id)
        shutil.rmtree(network.get_data_directory(replica_id).root)
        cluster.start_node(Role.REPLICA, replica_id)
        await wait_for_health(network, lambda health: health.is_healthy)
    await network.pay_turn(holder)
    hashes = [entry.hash for entry in await network.audit_ledger()]
    assert hashes[: len(entries)] == [entry.hash for entry in entries]
    await wait_for_health(
        network, lambda health: not any(item.lag.entry_count for item in health.replicas)
    )
    blobs = [blob for item in await network.client.get_versions(1) for blob in item.segments]
    for replica_id in range(5):
        check_blob_files(network, replica_id, [*blobs, *(await network.client.get_genesis()).blobs])
    await network.check_weights(4)
