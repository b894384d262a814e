"""Floods the leader of three local replicas from the address of a member.

Usage: python -m benchmarks.overload [--seconds 15] [FLOOD ...]
"""

import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import psutil

from mirelay.client.transfers import upload_segment
from mirelay.operator.administration import Operator
from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from tests.replica.floods import Flood
from tests.replica.raw_http import Endpoint, format_request
from tests.support.networks import connect_network, run_replicas

CONNECTION_COUNTS = {
    "reads": 64,
    "valid_vouchers": 256,
    "invalid_vouchers": 2000,
    "forged_signatures": 2000,
    "queue_cycles": 1,
    "pipelined_reads": 2000,
    "long_polls": 4000,
    "tiny_chunks": 500,
    "unfinished_bodies": 4000,
    "unread_responses": 1000,
    "silent_sockets": 16_000,
    "idle_connections": 4000,
}
MAX_REQUEST_COUNT = 1_000_000
REGISTRATION_COUNT = 40_000
LEASE_MS = 3000  # The shortest default.
UPLOAD_BYTES = 4 << 20
PROBE_INTERVAL_S = 0.1
PROBE_TIMEOUT_S = 30


def run_flood(name, seconds, directory, leader_id, signer_seed, member_id):
    """Runs in a process of its own, so that it does not delay the probes."""
    prepare_for_many_connections()
    operator = Operator.load(directory)
    invite = operator.invite
    flood = Flood(
        Endpoint(invite.urls[leader_id], invite.ca_pem),
        operator,
        invite.network_id,
        SigningKey(signer_seed),
        member_id,
        REGISTRATION_COUNT if name == "valid_vouchers" else MAX_REQUEST_COUNT,
    )
    return asyncio.run(flood.run(name, CONNECTION_COUNTS[name], seconds))


async def measure_latencies(flood, send_probe):
    """Return the duration of each probe until `flood` ends. A failure counts as the timeout."""
    latencies = []
    while not flood.done():
        start_time = time.monotonic()
        try:
            await asyncio.wait_for(send_probe(), PROBE_TIMEOUT_S)
            latencies.append(time.monotonic() - start_time)
        except (OSError, asyncio.IncompleteReadError):
            latencies.append(PROBE_TIMEOUT_S)
        await asyncio.sleep(PROBE_INTERVAL_S)
    return latencies


async def measure_peak_rss(flood, process):
    peak_bytes = 0
    while not flood.done():
        peak_bytes = max(peak_bytes, process.memory_info().rss)
        await asyncio.sleep(PROBE_INTERVAL_S)
    return peak_bytes


async def measure_upload(member, turn, delay_s):
    await asyncio.sleep(delay_s)
    start_time = time.monotonic()
    try:
        await upload_segment(
            member.client, member.key, turn.turn_id, turn.parent_version, os.urandom(UPLOAD_BYTES)
        )
    except RequestError as error:
        return error.code.value
    return f"{time.monotonic() - start_time:.2f}"


def get_disk_usage(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def format_latencies(latencies):
    return f"{1000 * statistics.median(latencies):.0f} / {1000 * max(latencies):.0f}"


async def fill_ledger_page(network):
    """Make the first page of the ledger large, for the flood that does not read it."""
    for _ in range(12):
        contributor = await network.add_contributor()
        requests = [commands.WithdrawCredits(1, "x" * 500) for _ in range(60)]
        await asyncio.gather(*map(contributor.send_request, requests))


async def measure_flood(name, seconds, network, executor):
    cluster, client = network.cluster, network.client
    member, signer = await network.add_contributor(), await network.add_contributor()
    if name == "unread_responses":
        await fill_ledger_page(network)
    turn = await member.start_turn()
    leader_id = await cluster.wait_until_serving()
    term = (await client.get_replica_status(leader_id)).term
    endpoint = Endpoint(network.invite.urls[leader_id], network.invite.ca_pem)
    directory = cluster.layout.get_config_path(Role.REPLICA, leader_id).parent
    disk_bytes = get_disk_usage(directory)
    arguments = (cluster.layout.directory, leader_id, signer.key.seed, member.account_id)
    flood = asyncio.wrap_future(executor.submit(run_flood, name, seconds, *arguments))
    refusals, commits, rss_bytes, upload = await asyncio.gather(
        measure_latencies(flood, lambda: endpoint.exchange(format_request("POST", "/v1/requests"))),
        measure_latencies(
            flood, lambda: client.submit_request(network.operator.key, commands.FundPool(1))
        ),
        measure_peak_rss(flood, psutil.Process(cluster.processes[Role.REPLICA, leader_id].pid)),
        measure_upload(member, turn, seconds / 2),
    )
    status = await client.get_replica_status(await cluster.wait_until_serving())
    return [
        name,
        CONNECTION_COUNTS[name],
        ", ".join(f"{count} {code}" for code, count in flood.result().most_common()) or "none",
        format_latencies(refusals),
        format_latencies(commits),
        upload,
        "lost" if (await client.get_turn(turn.turn_id)).settlement else "kept",
        status.term - term,
        f"{rss_bytes / 2**20:.0f}",
        f"{(get_disk_usage(directory) - disk_bytes) / 2**20:.1f}",
    ]


async def run_scenario(name, seconds, executor):
    parameters = {"lease_ms": LEASE_MS, "max_upload_bytes": UPLOAD_BYTES, "window_ms": 60_000}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_replicas(Path(directory), 3, parameters) as cluster,
    ):
        async with connect_network(cluster, Path(directory)) as network:
            return await measure_flood(name, seconds, network, executor)


@click.command()
@click.option("--seconds", type=click.FloatRange(1, 120), default=15, help="Length of each flood.")
@click.argument("names", nargs=-1, type=click.Choice(list(CONNECTION_COUNTS)))
def main(seconds, names):
    click.echo(
        "| Flood | Connections | Its responses | Refusal, ms | Commit, ms | Upload, s | Lease "
        "| Elections | Peak RSS, MiB | Disk, MiB |\n" + "|---" * 10 + "|"
    )
    for name in names or CONNECTION_COUNTS:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            row = asyncio.run(run_scenario(name, seconds, executor))
        click.echo(f"| {' | '.join(map(str, row))} |")


if __name__ == "__main__":
    main()
