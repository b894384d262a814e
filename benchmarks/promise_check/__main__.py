"""python -m benchmarks.promise_check run DIRECTORY"""

import asyncio
import contextlib
import json
import logging
import os
import sys
from pathlib import Path

import click

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.faults import LINK_FAULT_KINDS, FaultInjector
from benchmarks.promise_check.host import Host
from benchmarks.promise_check.ledger_checker import QUALITY_PREFIX
from benchmarks.promise_check.mutations import list_undetected_mutations
from benchmarks.promise_check.network import NODES, PORT_COUNT, REPLICAS, Network
from benchmarks.promise_check.phases import PHASES, SERVER_FAULT_PHASES
from benchmarks.promise_check.recorder import Client, open_recorder
from benchmarks.promise_check.supervisor import Supervisor
from benchmarks.promise_check.workloads import create_workload
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports

_FIRST_PORT = 7400
_QUALITY_EXIT_CODE = 3
# A run fails unless each of these occurred before the restore.
_REQUIRED_COVERAGE = (
    "overlapping dropouts",
    "fault member past_lease: turn_closed",
    "inverse",
    "event steering_changed",
    "race",
    "race across a leader change",
    "race with a revert",
    "race with an undo",
    "exhausted link",
    "withdrawal of a sponsored account",
    "fault replica corrupt_blob",
    "submission stale_parent",
    "submission slot_unavailable",
    "event turn_deferred",
    "wrong_hash rejected: hash_mismatch",
    "full pipeline: rejected",
    "full pipeline: revert",
    "challenge is_upheld=False",
    "window with an outage",
    "fault mirror altered_file",
    "paid with is_next_release=False",
    "paid with is_next_release=True",
)
_SYNTHETIC_COVERAGE = (*_REQUIRED_COVERAGE, "challenge is_upheld=True")  # It has backdoors.
_SERVER_FAULT_COVERAGE = tuple(f"fault replica {kind}" for kind in LINK_FAULT_KINDS)

_directory_argument = click.argument(
    "directory", type=click.Path(path_type=Path, resolve_path=True)
)
_seconds_option = click.option("--seconds", default=300, show_default=True, help="Of the faults.")
_photos_option = click.option(
    "--photos",
    type=click.Path(exists=True, file_okay=False, path_type=Path, resolve_path=True),
    help="Fine-tune DINOv2-Small on this directory, which has a subdirectory for each class.",
)
_seed_option = click.option("--seed", default=0, show_default=True, help="Of the draws of faults.")


async def run_observer(
    network: Network, url: str, fault_seconds: int, *, is_server_only: bool = False
) -> None:
    # Importing torch would delay the restart of a host.
    import torch

    from benchmarks.promise_check.observer import Observer

    torch.set_num_threads(1)
    invite = await network.read_invite()
    async with open_recorder(invite, network.directory / "history-1.jsonl") as recorder:
        phases = SERVER_FAULT_PHASES if is_server_only else PHASES
        observer = Observer(network, invite, recorder, url, phases)
        await (observer.run_server_faults if is_server_only else observer.run_phases)(fault_seconds)


async def run_host(
    network: Network, url: str, names: list[str], seed: int, *, is_server_only: bool = False
) -> None:
    async with open_recorder(await network.read_invite(), Path(os.devnull)) as recorder:
        supervisor = Supervisor(network, Client(recorder, is_monotonic=False), url, names)
        injector = FaultInjector(supervisor, seed, is_server_only=is_server_only)
        phases = SERVER_FAULT_PHASES if is_server_only else PHASES
        await Host(supervisor, injector, phases).run_phases()


def run_all_nodes(
    directory: Path,
    seconds: int,
    seed: int,
    photos: Path | None = None,
    *,
    is_server_only: bool = False,
    has_disk_images: bool = False,
) -> None:
    """The host has its own process, so that the load cannot delay the links between replicas."""

    async def run_network(network: Network, ports: list[int], group: ProcessGroup) -> None:
        url, log_path = f"http://127.0.0.1:{ports.pop()}", network.get_log_path("host")
        await network.create_files(["127.0.0.1"] * len(REPLICAS), ports)
        for disk in network.list_disks().values() if has_disk_images else ():
            mounts.enter_context(disk.mount_copy())
        command = [
            sys.executable,
            "-m",
            __package__,
            "host",
            directory,
            url,
            *NODES,
            f"--seed={seed}",
        ]
        command += [f"--photos={photos}"] * bool(photos) + ["--server-faults"] * is_server_only
        host = group.start_process(list(map(str, command)), log_path)

        async def wait_for_host() -> None:
            while host.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(0.2)
            if host.returncode:
                raise click.ClickException(
                    f"The host exited with {host.returncode}: see {log_path}"
                )

        observer = run_observer(network, url, seconds, is_server_only=is_server_only)
        await asyncio.gather(observer, wait_for_host())

    directory.mkdir(parents=True)
    with (
        contextlib.ExitStack() as mounts,
        reserve_ports(PORT_COUNT + 1) as ports,
        ProcessGroup() as group,
    ):
        asyncio.run(run_network(Network(directory, group, create_workload(photos)), ports, group))
    report_histories(directory)


def report_histories(directory: Path) -> None:
    failure_count, quality_failure_count, scripted_ids = 0, 0, frozenset()
    for path in (directory / "history-1.jsonl", directory / "history-2.jsonl"):
        records = [json.loads(line) for line in path.read_text().splitlines()]
        checker = Checker(records, scripted_ids).check_history()
        scripted_ids = checker.scripted_ids
        report = {"coverage": checker.coverage, "check_counts": checker.check_counts}
        report |= {"violations": {}, "quality_failures": {}}
        for name, items in checker.violations.items():
            if name.startswith(QUALITY_PREFIX):
                report["quality_failures"][name] = items[:3]
                quality_failure_count += len(items)
            else:
                report["violations"][name] = items[:3]
                failure_count += len(items)
        if path.stem == "history-1":
            required = _REQUIRED_COVERAGE if checker.has_frozen_blobs else _SYNTHETIC_COVERAGE
            required = _SERVER_FAULT_COVERAGE if checker.is_server_only else required
            missing = [name for name in required if not checker.coverage[name]]
            can_mutate = required is _SYNTHETIC_COVERAGE and not missing
            undetected = list_undetected_mutations(records) if can_mutate else []
            report |= {"missing_coverage": missing, "undetected_mutations": undetected}
            failure_count += len(missing) + len(undetected)
        click.echo(json.dumps({path.name: report}, indent=1, sort_keys=True))
        if checker.is_server_only:  # That run has no restore.
            break
    if failure_count:
        raise click.ClickException(f"{failure_count} checks failed.")
    if quality_failure_count:
        click.echo(
            f"The promises hold, but {quality_failure_count} quality checks failed.", err=True
        )
        sys.exit(_QUALITY_EXIT_CODE)


@click.group()
def main() -> None:
    """Record clients under faults, and check the record against the promises."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger(__package__).setLevel(logging.INFO)


@main.command("run")
@_directory_argument
@_seconds_option
@_seed_option
@_photos_option
@click.option(
    "--power-loss",
    "has_disk_images",
    is_flag=True,
    help="Give each node an ext4 image that drops its unsynced writes at each kill. It needs root.",
)
def run_locally(
    directory: Path, seconds: int, seed: int, photos: Path | None, has_disk_images: bool
) -> None:
    """Run the observer and every node on this machine. DIRECTORY must not exist."""
    run_all_nodes(directory, seconds, seed, photos, has_disk_images=has_disk_images)


@main.command("run-server-faults")
@_directory_argument
@_seconds_option
@_seed_option
def run_server_faults(directory: Path, seconds: int, seed: int) -> None:
    """Fault only the servers and their links, and check that no turn loses a credit."""
    run_all_nodes(directory, seconds, seed, is_server_only=True)


@main.command("create")
@_directory_argument
@click.argument("hosts", nargs=len(REPLICAS))
def create_network(directory: Path, hosts: tuple[str, ...]) -> None:
    """Write DIRECTORY for replicas on five HOSTS, with ports from 7400. Copy it everywhere."""
    directory.mkdir(parents=True)
    with ProcessGroup() as group:
        ports = list(range(_FIRST_PORT, _FIRST_PORT + PORT_COUNT))
        asyncio.run(Network(directory, group).create_files(hosts, ports))


@main.command("observe")
@_directory_argument
@click.argument("url")
@_seconds_option
def observe_network(directory: Path, url: str, seconds: int) -> None:
    """Load and check the network of `create`. Listen for its hosts at URL."""
    with ProcessGroup() as group:
        asyncio.run(run_observer(Network(directory, group), url, seconds))
    report_histories(directory)


@main.command("host")
@_directory_argument
@click.argument("url")
@click.argument("names", nargs=-1, required=True, type=click.Choice(NODES), metavar="NAMES...")
@_seed_option
@_photos_option
@click.option("--server-faults", "is_server_only", is_flag=True, help="For `run-server-faults`.")
def host_nodes(
    directory: Path,
    url: str,
    names: tuple[str, ...],
    seed: int,
    photos: Path | None,
    is_server_only: bool,
) -> None:
    """Run and fault the nodes NAMES, for the observer at URL. Repeat it after a power loss."""
    with ProcessGroup() as group:
        workload = create_workload(photos)
        network = Network(directory, group, workload, has_public_proxies=is_server_only)
        asyncio.run(run_host(network, url, list(names), seed, is_server_only=is_server_only))


@main.command("check")
@_directory_argument
def check_histories(directory: Path) -> None:
    """Check the histories of an earlier run."""
    report_histories(directory)


if __name__ == "__main__":
    main()
