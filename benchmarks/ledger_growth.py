"""Measures a replica's restart, downloads, CPU time per turn and memory against the ledger's size.

Usage: python -m benchmarks.ledger_growth [--turn-count 500] [ACCOUNTS:TURNS ...], on Linux.
"""

import asyncio
import itertools
import os
import random
import statistics
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.verdicts import create_verdicts
from mirelay.client.transfers import download_weights
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.operator.administration import Operator
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol import commands
from mirelay.protocol.config_files import load_config
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.signing import Purpose
from mirelay.protocol.types import BlobReference
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import remove_snapshot
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.prefill import prefill_ledger, sign_registrations
from mirelay.storage.blobs import BlobStore
from mirelay.storage.keys import load_key
from mirelay.weights.segment import encode_turn
from tests.support.models import create_specification, create_stub_model
from tests.support.networks import connect_network
from tests.support.waiting import wait_until

DEFAULT_SIZES = ("1000:100", "40000:2000", "400000:2000", "400000:20000")
DEPOSIT = 100
WINDOW_MS = 1000
RESTART_COUNT = 3
DOWNLOAD_COUNT = 40
WARM_UP_TURN_COUNT = 50
REPLAY_TIMEOUT_S = 900


def create_turns(layout, blobs, weights, account_count, turn_count):
    """Yield the proposals of paid turns with real segments, by different accounts."""
    operator = Operator.load(layout.directory)
    config = load_config(layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
    validator_key, generator = load_key(config.signing_key_file), np.random.default_rng(0)

    def sign(key, request):
        return key.sign(operator.invite.network_id, Purpose.REQUEST, request)

    yield Proposal(0, (sign(operator.key, commands.FundPool(10**9)),))
    for turn_id in range(1, turn_count + 1):
        key, trained = derive_key(operator, turn_id % account_count), weights.copy()
        trained.parameters += 0.01 * generator.standard_normal(len(trained.parameters), np.float32)
        parent_hash = weights.compute_hash()
        segments, weights = encode_turn(weights, parent_hash, turn_id, trained, 2.25)
        references = tuple(BlobReference(blobs.put(item), len(item)) for item in segments)
        submission = commands.SubmitTurn(
            turn_id, turn_id - 1, parent_hash, references, weights.compute_hash()
        )
        verdicts = create_verdicts(key.public_key, submission, 100_000)
        for command in (
            sign(key, commands.JoinQueue()),
            commands.AssignTurn(key.public_key, turn_id - 1),
            sign(key, submission),
            *(sign(validator_key, verdict) for verdict in verdicts),
        ):
            yield Proposal(turn_id * WINDOW_MS, (command,))


async def measure_restart_s(cluster, prepare=lambda: None):
    """Return the time from the start of the process until it leads, and its CPU time by then."""
    cluster.kill_node(Role.REPLICA, 0)
    prepare()
    start_time = time.monotonic()
    process = cluster.start_node(Role.REPLICA, 0)
    await cluster.wait_until_serving(REPLAY_TIMEOUT_S)
    return time.monotonic() - start_time, sum(psutil.Process(process.pid).cpu_times()[:2])


def simulate_reboot(data):
    """Delete the write counter, and evict the log and the state snapshot from the page cache."""
    data.write_counter_path.unlink()
    for path in (data.log_path, *data.state_snapshot_path.iterdir()):
        with path.open("rb") as file:
            os.fsync(file.fileno())  # Dirty pages are not evicted.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def format_median_times(restarts):
    return " / ".join(f"{statistics.median(values):.2f}" for values in zip(*restarts, strict=True))


async def measure_turns(network, turn_count):
    """Return the replica's CPU time per turn, and its resident size after each fifth of them."""
    process = psutil.Process(network.cluster.processes[Role.REPLICA, 0].pid)
    member = await network.add_contributor()
    await network.pay_turn(member)
    start_cpu_s, sizes_bytes = sum(process.cpu_times()[:2]), []
    for _ in range(5):
        for _ in range(turn_count // 5):
            await network.validator.report_audit((await network.accept_turn(member)).turn_id)
        sizes_bytes.append(process.memory_info().rss)
    await member.stop_polling()
    return (sum(process.cpu_times()[:2]) - start_cpu_s) / (turn_count // 5 * 5), sizes_bytes


async def measure_downloads(network, data, version_count):
    """Return the times of verified downloads of random versions, once all checkpoints exist."""
    checkpoint_count = version_count // CHECKPOINT_INTERVAL
    for _ in range(REPLAY_TIMEOUT_S):
        if len(list(data.checkpoint_directory.glob("*.safetensors"))) >= checkpoint_count:
            break
        await asyncio.sleep(1)
    client, durations_s = network.validator.client, []  # Its port has no quota for rebuilds.
    for number in random.sample(range(version_count), DOWNLOAD_COUNT):
        [version] = await client.get_versions(number, 1)
        start_time = time.monotonic()
        await download_weights(client, version, network.directory / f"version-{number}")
        durations_s.append(time.monotonic() - start_time)
    return durations_s


async def measure_size(directory, replicas, account_count, past_turn_count, turn_count):
    model = create_stub_model()
    specification = create_specification(
        directory, replicas, {"window_ms": WINDOW_MS, "deposit": DEPOSIT}
    )
    layout = write_network(specification, model, directory / "network")
    data = DataDirectory(layout.get_data_directory(Role.REPLICA, 0))
    blobs = BlobStore(data.blob_directory)
    proposals = itertools.chain(
        sign_registrations(Operator.load(layout.directory), account_count, DEPOSIT),
        create_turns(layout, blobs, model.weights, account_count, past_turn_count),
    )
    await prefill_ledger(layout, proposals)
    with LocalCluster(layout) as cluster:
        cluster.start_nodes(Role.REPLICA)
        async with connect_network(cluster, directory) as network:
            if (version := (await network.client.get_head()).version) != past_turn_count:
                raise RuntimeError(f"{past_turn_count} turns gave head version {version}")
            # The first process replays what the generated snapshot lacks, and keeps that memory.
            await measure_turns(network, WARM_UP_TURN_COUNT)
            downloads_s = await measure_downloads(network, data, past_turn_count)
            await measure_restart_s(cluster)
            turn_cpu_s, sizes_bytes = await measure_turns(network, turn_count)
            await wait_until(network.client.get_status, lambda status: not status.open_turns)
            books = (await network.client.get_status()).books
            await network.validator.stop_polling()
            restarts = [await measure_restart_s(cluster) for _ in range(RESTART_COUNT)]
            reboots = [
                await measure_restart_s(cluster, lambda: simulate_reboot(data))
                for _ in range(RESTART_COUNT)
            ]
            replay = await measure_restart_s(
                cluster, lambda: remove_snapshot(data.state_snapshot_path)
            )
            if (await network.client.get_status()).books != books:
                raise RuntimeError("The replay gave other books than the snapshot.")
    return [
        f"{account_count:,}",
        f"{past_turn_count:,}",
        f"{data.log_path.stat().st_size / 1e6:.0f}",
        format_median_times(restarts),
        format_median_times(reboots),
        f"{replay[0]:.1f} / {replay[1]:.1f}",
        f"{1000 * statistics.median(downloads_s):.0f} / {1000 * max(downloads_s):.0f}",
        f"{1000 * turn_cpu_s:.0f}",
        ", ".join(f"{size_bytes / 1e6:.0f}" for size_bytes in sizes_bytes),
    ]


@click.command()
@click.option("--turn-count", type=click.IntRange(5), default=500, help="Turns that are measured.")
@click.argument("sizes", nargs=-1)
def main(turn_count, sizes):
    click.echo(
        "| Accounts | Turns | Log, MB | Restart, s / CPU s | After a reboot, s / CPU s "
        "| Without a snapshot, s / CPU s | Download, median / maximum ms "
        "| CPU per turn, ms | Memory, MB |\n" + "|---" * 9 + "|"
    )
    for size in sizes or DEFAULT_SIZES:
        counts = map(int, size.split(":"))
        with tempfile.TemporaryDirectory() as directory, reserve_replicas(1) as replicas:
            row = asyncio.run(measure_size(Path(directory), replicas, *counts, turn_count))
        click.echo(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
