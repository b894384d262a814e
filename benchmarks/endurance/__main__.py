"""Relays a tiny model for many versions under random faults, and checks every promise.

The replicas are real. The authors and the validator are scripted, and each version has a new
account. See docs/performance.md.
"""

import asyncio
import contextlib
import gc
import math
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.endurance import clients
from benchmarks.endurance.blocks import BlockTable
from benchmarks.endurance.changes import GrowingTestbed, start_archive
from benchmarks.endurance.evidence import check_run, observe_replicas
from benchmarks.endurance.faults import FaultSeries
from mirelay.client.concurrency import run_concurrently, run_until_first_exit
from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.simulation.cluster.processes import reserve_ports
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.faults.actions.injection import wait_until
from mirelay.simulation.faults.testbed import SHARED_SOURCE
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LEDGER_FILE_NAME, HistoryWriter
from mirelay.simulation.recorder import ExchangeRecorder, get_observer_context
from mirelay.simulation.scenario import Scenario
from tests.support.models import create_specification, create_stub_model

INITIAL_REPLICA_COUNT, REPLICA_COUNT = 3, 5
PARAMETERS = {
    "turn_duration_ms": 20,  # Admission then limits no rate below 100 versions a second.
    "pipeline_depth": 2,
    "slot_ms": 2000,
    "lease_ms": 4000,
    "turn_timeout_ms": 20_000,
    "gate_timeout_ms": 60_000,
    "window_ms": 2000,
}
EMPTY_DISK_SHARE = 0.88  # Of the versions. The disks of a minority are then emptied.


class ScriptedCluster(RecordedCluster):
    def get_command(self, role, index):
        if role is Role.REPLICA:
            return super().get_command(role, index)
        return self.get_client_command("validator")

    def get_client_command(self, role, *urls):
        return [sys.executable, "-m", clients.__name__, role, str(self.directory), *urls]


async def inject_faults(series, table, version_count, fault_interval, growth_version, add_replicas):
    empty_disk_version = round(EMPTY_DISK_SHARE * version_count)
    versions = range(fault_interval // 2, version_count, fault_interval)
    for version in sorted({*versions, growth_version, empty_disk_version}):
        await wait_until(lambda version=version: table.version >= version)
        if version == growth_version:
            await add_replicas()
            continue
        is_random = version != empty_disk_version
        fault = await (series.inject_random_fault() if is_random else series.empty_disks())
        click.echo(
            f"After version {version}: {fault.kind} of {', '.join(fault.node_names)}, for "
            f"{fault.end_s - fault.start_s:.1f} s. "
            f"Recovery: {time.monotonic() - fault.end_s:.1f} s.",
            err=True,
        )


async def watch_clients(cluster):
    while True:
        for name in ("authors", "archiver"):
            cluster.raise_if_crashed(name)
        await asyncio.sleep(1)


async def run_chain(
    cluster, history, stores, addresses, version_count, block_length, fault_interval
):
    invite, operator = cluster.invite, Operator.load(cluster.layout.directory)
    async with contextlib.AsyncExitStack() as stack:
        testbed = await stack.enter_async_context(GrowingTestbed(cluster, history))
        testbed.start_nodes(Role.REPLICA)
        await cluster.wait_until_serving()
        await operator.apply_initial_funding()
        await start_archive(cluster, operator, stores)
        client = NetworkClient(
            invite,
            ssl_context=get_observer_context(invite),
            timeout_s=math.inf,
            observer=ExchangeRecorder(history, "harness"),
        )
        await stack.enter_async_context(client)
        urls = testbed.create_invite(SHARED_SOURCE).urls
        cluster.start_process("authors", cluster.get_client_command("authors", *urls))
        table = BlockTable(testbed, cluster.named_processes, block_length)
        series = FaultSeries(testbed, history, cluster.scenario.seed)

        async def add_replicas():
            for address in addresses:
                start_s = time.monotonic()
                await testbed.add_replica(operator, address)
                click.echo(
                    f"A new replica votes after {time.monotonic() - start_s:.1f} s.", err=True
                )
            await testbed.route_added_replicas()

        async def relay_model():
            await run_concurrently(
                [
                    table.record_blocks(client, version_count),
                    inject_faults(
                        series,
                        table,
                        version_count,
                        fault_interval,
                        block_length // 2,
                        add_replicas,
                    ),
                ]
            )
            table.print_table()
            while (await client.get_status()).open_turns:  # noqa: ASYNC110
                await asyncio.sleep(0.5)

        await run_until_first_exit(relay_model(), testbed.supervise_nodes(), watch_clients(cluster))
        cluster.kill_clients()
        # A write is a barrier: the export then includes every entry that any client has seen.
        await client.get_head(min_index=(await operator.set_paused(True)).ledger_index)
        async with NetworkClient(invite, min_index=client.index) as exporter:
            head = await export_ledger(exporter, cluster.directory / LEDGER_FILE_NAME)
        for observation in await observe_replicas(
            cluster.invite, [*stores.values()], head.ledger_index
        ):
            history.write_record(observation)


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--seed", default=100)
@click.option("--block-count", type=click.IntRange(2), default=16)
@click.option("--block-length", type=click.IntRange(1), default=2500, help="In versions.")
@click.option("--fault-interval", type=click.IntRange(1), default=500, help="In versions.")
@click.option("--second-disk", default="/dev/shm", help="Another file system, for a store.")
def main(directory, seed, block_count, block_length, fault_interval, second_disk):
    directory.mkdir(parents=True)
    version_count = block_count * block_length
    parameters = PARAMETERS | {"max_version": version_count}
    with (
        reserve_replicas(REPLICA_COUNT) as addresses,
        reserve_ports(2) as ports,
        tempfile.TemporaryDirectory(dir=second_disk) as second_store,
    ):
        stores = dict(zip(ports, (directory / "store", Path(second_store)), strict=True))
        replicas, addresses = addresses[:INITIAL_REPLICA_COUNT], addresses[INITIAL_REPLICA_COUNT:]
        specification = create_specification(
            directory, replicas, parameters, pool_funding=1000 * version_count
        )
        model = create_stub_model(clients.ROW_COUNT)
        write_network(specification, model, directory / NETWORK_DIRECTORY_NAME)
        history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, "harness")
        with (
            contextlib.closing(history),
            ScriptedCluster(Scenario(seed=seed), directory) as cluster,
        ):
            asyncio.run(
                run_chain(
                    cluster, history, stores, addresses, version_count, block_length, fault_interval
                )
            )
    gc.disable()  # The checker loads millions of objects, and frees none.
    sys.exit(not check_run(directory))


if __name__ == "__main__":
    main()
