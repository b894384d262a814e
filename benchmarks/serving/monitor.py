"""Runs one replica, reports its use of cores and link, and kills it if it leads in a surge."""

import asyncio
import time

import click
import numpy as np
import psutil

from benchmarks.serving.schedule import sleep_until
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Role
from mirelay.simulation.recorder import get_observer_context

KILL_DELAY_S = 5
SAMPLE_INTERVAL_S = 5
STATUS_TIMEOUT_S = 60


def read_counters(process, interface):
    cpu_times = psutil.cpu_times()
    return (
        time.monotonic(),
        sum(process.cpu_times()[:2]),
        sum(sum(child.cpu_times()[:2]) for child in process.children()),
        sum(cpu_times) - cpu_times.idle - cpu_times.iowait,
        psutil.net_io_counters(pernic=True)[interface].bytes_sent * 8 / 1e6,
    )


async def monitor_replica(cluster, schedule, replica_id, interface):
    process = psutil.Process(cluster.start_node(Role.REPLICA, replica_id).pid)
    context = get_observer_context(cluster.invite)
    for phase in schedule.phases:
        await sleep_until(phase.start_time - 1)
        async with NetworkClient(cluster.invite, ssl_context=context) as client:
            summary = await measure_phase(client, phase, replica_id, process, interface)
        if summary is None:
            cluster.kill_node(Role.REPLICA, replica_id)
            await sleep_until(phase.end_time)
            process = psutil.Process(cluster.start_node(Role.REPLICA, replica_id).pid)
        click.echo(f"{phase.name}: {summary or 'killed'}")


async def fetch_status(client, replica_id):
    """The client makes one attempt, which an overloaded replica may shed."""
    async with asyncio.timeout(STATUS_TIMEOUT_S):
        while True:
            try:
                return await client.get_replica_status(replica_id)
            except NetworkUnavailableError:
                await asyncio.sleep(0.2)


async def measure_phase(client, phase, replica_id, process, interface):
    """Return a summary at the end of `phase`, or None as soon as the replica is to be killed."""
    first_status, samples = await fetch_status(client, replica_id), []
    if phase.kind == "surge" and first_status.is_leader:
        await sleep_until(phase.start_time + KILL_DELAY_S)
        return None
    duration_s = phase.end_time - phase.start_time
    interval_count = max(round(duration_s / SAMPLE_INTERVAL_S), 1)
    for sample_time in np.linspace(phase.start_time, phase.end_time, interval_count + 1):
        await sleep_until(sample_time)
        samples.append(np.array(read_counters(process, interface)))
    status, totals = await fetch_status(client, replica_id), samples[-1] - samples[0]
    _, main, children, machine, mbit = totals / totals[0]
    link_rates = " ".join(f"{item[-1] / item[0]:.0f}" for item in np.diff(samples, axis=0))
    return (
        f"{'leader, ' if status.is_leader else ''}term {first_status.term} to {status.term}, "
        f"cores {main:.2f} main {children:.2f} children {machine:.2f} all, "
        f"{mbit:.0f} Mbit/s ({link_rates})"
    )
