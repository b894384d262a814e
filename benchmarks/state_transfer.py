"""Times the recovery of a replica with an empty disk, and the commits meanwhile.

Usage: python -m benchmarks.state_transfer DIRECTORY [--run-count 3], on Linux.

DIRECTORY is a result of `benchmarks.aged_network`, which this changes. Each replica gets one core.
The traffic is that of the whole loopback interface, so use a private network namespace. There,
`tc qdisc add dev lo root tbf rate 100mbit burst 100k latency 100ms` adds one shared bottleneck.
"""

import asyncio
import math
import os
import shutil
import statistics
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import click
import psutil

from benchmarks.aged_network import ARCHIVE_URLS
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.monitoring.health import fetch_replica_health
from mirelay.protocol.api import RecoveryState
from mirelay.protocol.commands import FundPool
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import LocalCluster

BASELINE_S = 15.0
COMMIT_INTERVAL_S = 0.1
START_TIMEOUT_S = 1800.0  # A state snapshot of another schema is replayed once.
_POLL_INTERVAL_S = 0.5


async def time_commits(client, operator, durations_s):
    while True:
        start_s = time.monotonic()
        await client.submit_request(operator.key, FundPool(1))
        durations_s.append(time.monotonic() - start_s)
        await asyncio.sleep(COMMIT_INTERVAL_S)


def describe_durations(durations_s):
    values_s = statistics.median(durations_s), statistics.fmean(durations_s), max(durations_s)
    return " / ".join(f"{1000 * value_s:.1f}" for value_s in values_s)


def start_replica(cluster, replica_id, cores):
    command = cluster.get_command(Role.REPLICA, replica_id)
    core = str(cores[(replica_id + 1) % len(cores)])
    cluster.start_command(Role.REPLICA, replica_id, ["taskset", "-c", core, *command])


def read_counters(cluster):
    """Return the bytes sent, and the CPU time of each replica."""
    processes = (psutil.Process(cluster.processes[Role.REPLICA, index].pid) for index in range(3))
    sent_bytes = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    return [sent_bytes, *(sum(process.cpu_times()[:2]) for process in processes)]


async def wait_until_current(client, replica_id, timeout_s):
    """Return the last status."""
    status = None
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not status or status.recovery_state is not RecoveryState.CURRENT:
                await asyncio.sleep(_POLL_INTERVAL_S)
                status = (await fetch_replica_health(client, [replica_id]))[0].status or status
    return status


async def measure_recovery(cluster, cores, timeout_s):
    leader_id = await cluster.wait_until_serving(START_TIMEOUT_S)
    empty_id, follower_id = (index for index in range(3) if index != leader_id)
    operator, durations_s = Operator.load(cluster.layout.directory), []
    async with NetworkClient(cluster.invite) as client:
        await client.submit_request(operator.key, FundPool(1))
        cluster.kill_node(Role.REPLICA, empty_id)
        shutil.rmtree(cluster.layout.get_data_directory(Role.REPLICA, empty_id))
        commits = asyncio.create_task(time_commits(client, operator, durations_s))
        await asyncio.sleep(BASELINE_S)  # With two replicas, as during the recovery.
        while not (durations_s or commits.done()):  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_S)
        baseline_count, term = len(durations_s), (await client.get_replica_status(leader_id)).term
        start_replica(cluster, empty_id, cores)
        start_s, start_counters = time.monotonic(), read_counters(cluster)
        status = await wait_until_current(client, empty_id, timeout_s)
        duration_s, counters = time.monotonic() - start_s, read_counters(cluster)
        if not commits.cancel():
            commits.result()
        leader = await client.get_replica_status(leader_id)
    sent_bytes, *cpu_s = (end - start for start, end in zip(start_counters, counters, strict=True))
    is_current = status.recovery_state is RecoveryState.CURRENT
    progress = f"index {status.applied_index:,} of {leader.applied_index:,} after "
    return [
        f"{'' if is_current else progress}{duration_s:.1f}",
        f"{sent_bytes / 1e6:.0f}",
        " / ".join(f"{cpu_s[index]:.0f}" for index in (leader_id, follower_id, empty_id)),
        describe_durations(durations_s[:baseline_count]),
        describe_durations(durations_s[baseline_count:] or [math.nan]),
        str(leader.term - term),
    ]


@click.command()
@click.option("--run-count", default=3)
@click.option("--timeout-s", default=600.0, help="For one recovery.")
@click.argument("directory", type=click.Path(exists=True, path_type=Path, resolve_path=True))
def main(directory, run_count, timeout_s):
    cores = sorted(os.sched_getaffinity(0))
    click.echo(
        "| Until it votes, s | Sent, MB | CPU s: leader / follower / empty "
        "| Commit before, ms: median / mean / maximum | Commit meanwhile | Elections |\n"
        + "|---" * 6
        + "|"
    )
    with LocalCluster(NetworkLayout(directory / "network")) as cluster:
        os.sched_setaffinity(0, cores[:1])
        for port in (str(urlsplit(url).port) for url in ARCHIVE_URLS):
            options = ["-b", "127.0.0.1", "-d", str(directory / "archive"), port]
            cluster.start_process(
                f"archive-{port}", [sys.executable, "-m", "http.server", *options]
            )
        for replica_id in range(3):
            start_replica(cluster, replica_id, cores)
        for _ in range(run_count):
            click.echo(
                f"| {' | '.join(asyncio.run(measure_recovery(cluster, cores, timeout_s)))} |"
            )


if __name__ == "__main__":
    main()
