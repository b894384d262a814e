"""Measures the CPU time of one write in each process of three replicas on this machine.

Usage: python -m benchmarks.write_cost [--account-count 10000]
"""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import msgspec
import psutil

from benchmarks.serving.preparation import register_accounts, sign_registration, sign_ticket
from mirelay.operator.administration import Operator
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.network import Role
from mirelay.protocol.records import Receipt
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from tests.replica.raw_http import Endpoint, format_request
from tests.support.models import create_specification, create_stub_model

CONNECTION_COUNT = 400
WORKER_START_S = 4


async def send_writes(connection, accounts):
    """`accounts` is shared by all connections, and yields the requests of one account at a time."""
    for messages in accounts:
        for message in messages:
            request = format_request("POST", "/v1/requests", message)
            while (reply := await connection.exchange(request)).outcome == "overloaded":  # noqa: ASYNC110
                await asyncio.sleep(0.25)
            receipt = msgspec.json.decode(reply.body, type=Receipt)
            if (receipt.request_id, receipt.refusal) != (message.compute_id(), None):
                raise click.ClickException(f"Unexpected receipt {receipt}.")


def read_cpu_times(cluster, leader_id):
    leader, follower = (
        psutil.Process(cluster.processes[Role.REPLICA, index % 3].pid)
        for index in (leader_id, leader_id + 1)
    )
    groups = ([leader], leader.children(), [follower])
    return [time.monotonic(), *(sum(sum(p.cpu_times()[:2]) for p in group) for group in groups)]


async def measure_writes(cluster, accounts):
    leader_id = await cluster.wait_until_serving()
    endpoint = Endpoint(cluster.invite.urls[leader_id], cluster.invite.ca_pem)
    first_connections = [await endpoint.connect() for _ in range(64)]  # They start the workers.
    await asyncio.sleep(WORKER_START_S)
    connections = [await endpoint.connect() for _ in range(CONNECTION_COUNT)]
    first, remaining_accounts = read_cpu_times(cluster, leader_id), iter(accounts)
    await asyncio.gather(*(send_writes(item, remaining_accounts) for item in connections))
    last, write_count = read_cpu_times(cluster, leader_id), sum(map(len, accounts))
    for connection in (*first_connections, *connections):
        connection.writer.transport.abort()
    wall, leader, workers, follower = (
        1e6 * (end - start) / write_count for start, end in zip(first, last, strict=True)
    )
    click.echo(
        f"{1e6 / wall:.0f} writes a second; us per write: leader {leader:.0f}, "
        f"its workers {workers:.0f}, follower {follower:.0f}"
    )


@click.command()
@click.option("--registered-count", default=40_000, help="Accounts in the initial ledger.")
@click.option("--account-count", default=10_000, help="Accounts that register and join the queue.")
def main(registered_count, account_count):
    with tempfile.TemporaryDirectory() as name, reserve_replicas(3) as replicas:
        specification = create_specification(Path(name), replicas, {})
        layout = write_network(specification, create_stub_model(), Path(name) / "network")
        register_accounts(layout.directory, registered_count, registered_count // 20)
        operator = Operator.load(layout.directory)
        accounts = [
            (sign_registration(operator, index), sign_ticket(operator, index))
            for index in range(registered_count, registered_count + account_count)
        ]
        with LocalCluster(layout) as cluster:
            cluster.start_nodes(Role.REPLICA)
            asyncio.run(measure_writes(cluster, accounts))


if __name__ == "__main__":
    main()
