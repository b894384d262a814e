"""Runs one replica, reports its use of cores and link, and kills it if it leads in a surge."""

import time

import click
import psutil

from benchmarks.serving.schedule import sleep_until
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Role
from mirelay.simulation.recorder import get_observer_context

KILL_DELAY_S = 5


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
        await sleep_until(phase.start_time)
        async with NetworkClient(cluster.invite, ssl_context=context) as client:
            first_term = (await client.get_replica_status(replica_id)).term
            first = read_counters(process, interface)
            if phase.kind == "surge":
                await sleep_until(phase.start_time + KILL_DELAY_S)
                if (await client.get_replica_status(replica_id)).is_leader:
                    cluster.kill_node(Role.REPLICA, replica_id)
                    click.echo(f"{phase.name}: killed")
                    return
            await sleep_until(phase.end_time)
            last = read_counters(process, interface)
            status = await client.get_replica_status(replica_id)
        duration_s, *totals = (end - start for start, end in zip(first, last, strict=True))
        main, workers, machine, mbit = (total / duration_s for total in totals)
        click.echo(
            f"{phase.name}: {'leader, ' if status.is_leader else ''}"
            f"{status.term - first_term} new terms, cores {main:.2f} main {workers:.2f} workers "
            f"{machine:.2f} all, {mbit:.0f} Mbit/s"
        )
