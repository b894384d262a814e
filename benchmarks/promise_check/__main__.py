"""python -m benchmarks.promise_check run DIRECTORY"""

import asyncio
import contextlib
import json
import logging
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import click
import torch

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.faults import FaultInjector, wait_until_current
from benchmarks.promise_check.mutations import list_undetected_mutations
from benchmarks.promise_check.network import REPLICAS, VALIDATORS, Network
from benchmarks.promise_check.phases import Phases
from benchmarks.promise_check.recorder import Client, Recorder
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports

_logger = logging.getLogger(__name__)
_directory_argument = click.argument(
    "directory", type=click.Path(path_type=Path, resolve_path=True)
)
_seconds_option = click.option("--seconds", default=180, show_default=True, help="Of the faults.")


@contextlib.asynccontextmanager
async def open_recorder(invite: str, path: Path) -> AsyncIterator[Recorder]:
    with path.open("x", buffering=1) as file:
        async with aiohttp.ClientSession() as session:
            yield Recorder(invite, session, file)


def create_timer(seconds: float) -> asyncio.Event:
    is_finished = asyncio.Event()
    asyncio.get_running_loop().call_later(seconds, is_finished.set)
    return is_finished


async def close_network(phases: Phases, lost_totals: Counter[str]) -> None:
    await phases.network.run_command("network", "close", "--explanation", "Test", "--yes")
    books = (await phases.wait_for_status(lambda status: not status["open_turns"]))["books"]
    is_released = books["locked"] == books["reserved_rewards"] == 0
    phases.recorder.record_assertion("5: closing releases every credit", is_released, books)
    await phases.check_payouts(lost_totals)
    await phases.collect_and_stop()


async def run_phases(network: Network, ports: list[int], seconds: int, seed: int) -> None:
    await network.create_files([("127.0.0.1", ports.pop(), ports.pop()) for _ in REPLICAS])
    await network.start_proxies()
    for name in REPLICAS + VALIDATORS:
        network.start_node(name)
    invite = (await network.run_command("network", "invite"))[1].strip()
    async with (
        open_recorder(invite, network.directory / "history-1.jsonl") as recorder,
        (phases := Phases(network, invite, recorder)).serve_store() as url,
    ):
        injector = FaultInjector(network, Client(recorder), seed)
        await phases.join_contributors()
        await network.run_command("mirror", "set", f"{url}/mirror")
        async with phases.run_load(timer := create_timer(seconds)):
            await phases.wait_for_versions(4)
            _logger.info("Random faults")
            await asyncio.gather(injector.inject_until(timer), phases.operate_until(timer))
            await asyncio.gather(*(wait_until_current(phases.client, name) for name in REPLICAS))
            _logger.info("Rolling restart")
            await asyncio.gather(phases.restart_servers(injector), phases.check_export())
            _logger.info("Archiving")
            await phases.archive_versions(f"{url}/archive")
            _logger.info("Erasing each disk, with the archive offline")
            phases.is_archive_online = False
            await asyncio.gather(phases.erase_replicas(injector), phases.erase_caches())
            await phases.wait_for_versions(16)
            _logger.info("Reverting to an archived version")
            phases.is_archive_online = True
            await phases.revert_archived_version()
            await phases.wait_for_versions(12)
            config_path = network.get_config_path(REPLICAS[0])
            await network.run_command("backup", "create", config_path, "backup")
            await phases.wait_for_versions(8)
        lost_totals = await phases.check_payouts(Counter())
        phases.is_archive_online = False
        await phases.collect_and_stop()
        _logger.info("Restoring the backup, with the archive offline")
        async with open_recorder(invite, network.directory / "history-2.jsonl") as recorder:
            await phases.restore_backup(recorder)
            phases.is_archive_online = True
            async with phases.run_load(asyncio.Event()):
                await phases.wait_for_versions(20)
            await close_network(phases, lost_totals)


async def observe_network(network: Network, seconds: int) -> None:
    invite = (await network.run_command("network", "invite"))[1].strip()
    async with open_recorder(invite, network.directory / "history-1.jsonl") as recorder:
        phases = Phases(network, invite, recorder)
        await phases.join_contributors()
        async with phases.run_load(timer := create_timer(seconds)):
            await phases.operate_until(timer)
            await phases.wait_for_versions(4)
        await close_network(phases, Counter())


def report_histories(directory: Path) -> None:
    failure_count, scripted_ids = 0, frozenset()
    for path in [directory / "history-1.jsonl", *directory.glob("history-2.jsonl")]:
        records = [json.loads(line) for line in path.read_text().splitlines()]
        checker = Checker(records, scripted_ids).check_history()
        scripted_ids = checker.scripted_ids
        undetected = list_undetected_mutations(records) if path.stem == "history-1" else []
        report = {"coverage": checker.coverage, "check_counts": checker.check_counts}
        report["violations"] = {name: items[:3] for name, items in checker.violations.items()}
        report["undetected_mutations"] = undetected
        click.echo(json.dumps({path.name: report}, indent=1, sort_keys=True))
        failure_count += sum(map(len, checker.violations.values())) + len(undetected)
    if failure_count:
        raise click.ClickException(f"{failure_count} checks failed.")


@click.group()
def main() -> None:
    """Record clients under faults, and check the record against the promises."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    _logger.setLevel(logging.INFO)
    torch.set_num_threads(1)


@main.command("run")
@_directory_argument
@_seconds_option
@click.option("--seed", default=0, show_default=True, help="Of the draws of faults.")
def run_locally(directory: Path, seconds: int, seed: int) -> None:
    """Run every phase on this machine. DIRECTORY must not exist."""
    directory.mkdir(parents=True)
    with reserve_ports(2 * len(REPLICAS)) as ports, ProcessGroup() as group:
        asyncio.run(run_phases(Network(directory, group), ports, seconds, seed))
    report_histories(directory)


@main.command("create")
@_directory_argument
@click.argument("hosts", nargs=len(REPLICAS))
def create_network(directory: Path, hosts: tuple[str, ...]) -> None:
    """Write DIRECTORY/network for five HOSTS of your own, with ports 7400 and 7500."""
    directory.mkdir(parents=True)
    with ProcessGroup() as group:
        asyncio.run(Network(directory, group).create_files([(host, 7400, 7500) for host in hosts]))


@main.command("observe")
@_directory_argument
@_seconds_option
def run_clients(directory: Path, seconds: int) -> None:
    """Load, close and check the network of `create`. You run and fault its servers."""
    with ProcessGroup() as group:
        asyncio.run(observe_network(Network(directory, group), seconds))
    report_histories(directory)


@main.command("check")
@_directory_argument
def check_histories(directory: Path) -> None:
    """Check the histories of an earlier run."""
    report_histories(directory)


if __name__ == "__main__":
    main()
