"""Measures the chain's rate and the public port's throughput under crowds. See docs/performance.md.

Phases: idle:SECONDS, downloads:SECONDS:COUNT, joins:SECONDS:COUNT:DOWNLOADS,
flood:SECONDS:SOCKETS, rates:SECONDS:READS:WRITES and surge:SECONDS:ONLINE:DOWNLOADS.
"""

import asyncio
import functools
import signal
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from benchmarks.serving import chain, crowds, preparation
from benchmarks.serving.monitor import monitor_replica
from benchmarks.serving.promises import check_promises
from benchmarks.serving.schedule import GAP_S, Schedule, start_process
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.simulation.cluster.local import LocalCluster

CROWD_PROCESS_COUNT = 4
PROBE_READER_COUNT = 100  # Of each machine, in the other phases. Each reads once a second.

directory_argument = click.argument("directory", type=click.Path(path_type=Path))
replica_option = click.option("--replica-id", type=int, required=True)
main = click.Group(help=__doc__)


def add_scheduled_command(function):
    @main.command(function.__name__.replace("_", "-"))
    @directory_argument
    @click.argument("unix_time", type=float)
    @click.argument("phases", nargs=-1, required=True)
    @functools.wraps(function)
    def run_command(directory, unix_time, phases, **options):
        function(Schedule.parse_arguments(directory, unix_time, phases), **options)


@main.command()
@directory_argument
@click.argument("hosts", nargs=-1, required=True)
@click.option("--port", default=9000, help="The first of two ports for each replica.")
@click.option("--row-count", default=16_384, help="Each row has 128 parameters.")
def create_network(directory, hosts, port, row_count):
    """Write the network, which every machine needs a copy of."""
    preparation.create_network(directory, hosts, port, row_count)


@main.command()
@directory_argument
@click.option("--registered-count", default=40_000, type=click.IntRange(crowds.READ_ACCOUNT_COUNT))
@click.option("--ticket-count", default=2000)
def register_accounts(directory, registered_count, ticket_count):
    """Write the initial ledger. Run it on each replica's machine."""
    preparation.register_accounts(directory, registered_count, ticket_count)


@add_scheduled_command
@replica_option
@click.option("--interface", default="eth0")
def run_replica(schedule, replica_id, interface):
    """Run a replica until SIGINT or SIGTERM."""
    with LocalCluster(NetworkLayout(schedule.directory)) as cluster:
        asyncio.run(monitor_replica(cluster, schedule, replica_id, interface))
        check_promises(schedule.directory, replica_id)
        signal.pause()


@add_scheduled_command
def run_members(schedule):
    """Run the front of the queue, on a machine of its own."""
    chain.run_front(schedule)
    check_promises(schedule.directory)


@add_scheduled_command
def run_validator(schedule):
    """Accept every turn, and pause the network after the last phase."""
    chain.report_version_rates(schedule)


@add_scheduled_command
@replica_option
@click.option("--online-count", default=2000, help="Tickets that poll throughout the run.")
def run_crowd(schedule, replica_id, online_count):
    """Run the share of the clients that is near one replica."""
    machine_count = len(NetworkLayout(schedule.directory).load_invite().urls)
    indices = range(preparation.FRONT_COUNT, online_count)[replica_id::machine_count]
    times = schedule.phases[0].start_time - GAP_S, schedule.phases[-1].end_time
    get_reply_times = start_process(crowds.poll_accounts, schedule, indices, *times)
    processes = {
        phase: [
            start_process(function, schedule, phase, *arguments)
            for function, *arguments in list_loads(phase, replica_id, machine_count)
        ]
        for phase in schedule.phases
    }
    for phase, result_getters in processes.items():
        results = defaultdict(list)
        for get_result in result_getters:
            for outcome, latencies_s in get_result().items():
                results[outcome] += latencies_s
        summaries = [describe_latencies(phase, *item) for item in sorted(results.items())]
        click.echo(f"{phase.name}: {'; '.join(summaries)}")
    reply_times = get_reply_times()
    for phase in schedule.phases:
        online_count = sum(times[0] < phase.start_time for times in reply_times)
        poll_count = sum(phase.start_time < t < phase.end_time for ts in reply_times for t in ts)
        click.echo(f"{phase.name}: {online_count} of {len(indices)} online, {poll_count} polls")
    check_promises(schedule.directory)


def list_loads(phase, replica_id, machine_count):
    stride = machine_count * CROWD_PROCESS_COUNT
    shares = [slice(start, None, stride) for start in range(replica_id, stride, machine_count)]
    if phase.kind == "rates":
        readers = range(phase.arguments[0] // crowds.READS_PER_CLIENT_S)
        yield from (
            (crowds.run_reads, len(readers[share]), crowds.READS_PER_CLIENT_S, replica_id)
            for share in shares
        )
    else:
        yield crowds.run_reads, PROBE_READER_COUNT, 1, replica_id
    if phase.kind == "flood":
        yield crowds.run_flood, phase.arguments[0] // machine_count, replica_id
    elif phase.kind != "idle":
        functions = {"downloads": crowds.run_downloads, "rates": crowds.run_writes}
        yield from ((functions.get(phase.kind, crowds.run_arrivals), share) for share in shares)


def describe_latencies(phase, outcome, latencies_s):
    rate = len(latencies_s) / (phase.end_time - phase.start_time)
    median_ms, tail_ms = 1000 * np.percentile(latencies_s, [50, 99])
    return f"{outcome} {len(latencies_s)} ({rate:.0f}/s) p50 {median_ms:.0f} p99 {tail_ms:.0f} ms"


@main.command()
@directory_argument
@click.option("--seconds", default=25)
def read_head(directory, seconds):
    """Read through the client library, for example while no majority runs."""
    schedule = Schedule.parse_arguments(directory, time.time(), [f"idle:{seconds}"])
    (phase,) = schedule.phases
    for item in sorted(start_process(crowds.run_library_reads, schedule, phase)().items()):
        click.echo(describe_latencies(phase, *item))


if __name__ == "__main__":
    main()
