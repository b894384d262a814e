"""Times each contributor's command as a process, against one replica and validator on loopback.

python -m benchmarks.contributor_commands [--initial-model DIRECTORY] [--account-count 40000]

The default is the tiny synthetic task. With the initial model of scenarios/full-size.toml, which
`mirelay simulate --initial-model` writes, it is that scenario's task.
"""

import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import click

from mirelay.operator.administration import Operator
from mirelay.operator.configuration.specification import NetworkSpecification, ReplicaSpecification
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.network import Role
from mirelay.protocol.tokens import encode_invite, encode_voucher
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.light_clients.prefill import prefill_ledger, sign_registrations
from mirelay.simulation.saved_model import load_initial_model
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS

_FULL_SIZE_PATH = Path(__file__).parents[1] / "scenarios" / "full-size.toml"
_TINY_SCENARIO = {"task": {"options": dict(TINY_TASK_OPTIONS)}, "step_count": 24}
_EXAMPLE_COUNTS = {
    "training_data": 50_000,
    "secret_data": 200_000,
    "private_data": 1_000_000,
}
_REPEAT_COUNT = 9


def create_specification(
    directory: Path, replicas: tuple[ReplicaSpecification, ...], *, is_full_size: bool
) -> NetworkSpecification:
    scenario = tomllib.loads(_FULL_SIZE_PATH.read_text()) if is_full_size else _TINY_SCENARIO
    task = load_task("synthetic-images", scenario["task"]["options"])
    for seed, (name, example_count) in enumerate(_EXAMPLE_COUNTS.items(), start=100):
        task.write_synthetic_dataset(directory / name, seed=seed, example_count=example_count)
    return NetworkSpecification(
        name="benchmark",
        task="synthetic-images",
        task_options=scenario["task"]["options"],
        turn_seconds=180,
        step_count=scenario["step_count"],
        replicas=replicas,
        pool_funding=10_000,
        **{name: directory / name for name in _EXAMPLE_COUNTS if name != "private_data"},
    )


def list_commands(operator: Operator) -> list[tuple[str, int]]:
    """Return each command with its number of runs."""
    invite, voucher = encode_invite(operator.invite), encode_voucher(operator.issue_voucher(1000))
    return [
        ("--help", _REPEAT_COUNT),
        (f"join {invite} --voucher {voucher}", _REPEAT_COUNT),
        ("key backup -o backup.txt", 1),
        ("key restore backup.txt", _REPEAT_COUNT),
        ("check private_data", 1),
        ("contribute private_data --once", 1),
        ("status", _REPEAT_COUNT),
        ("statement", _REPEAT_COUNT),
        ("withdraw 1 --payout-reference payee", _REPEAT_COUNT),
    ]


def time_command(line: str, run_count: int, directory: Path) -> None:
    """Print the medians. A failed `check` is a result too, so its exit code is only printed."""
    environment = {**os.environ, "MIRELAY_DIRECTORY": str(directory / "state")}
    environment["MIRELAY_PASSPHRASE"] = "benchmark passphrase"
    durations_s, cpu_times_s = [], []
    for _ in range(run_count):
        start_time = time.monotonic()
        process = subprocess.Popen(
            [sys.executable, "-m", "mirelay", *line.split()],
            cwd=directory,
            env=environment,
            stdout=sys.stderr if run_count == 1 else subprocess.DEVNULL,
        )
        _, status, usage = os.wait4(process.pid, 0)
        durations_s.append(time.monotonic() - start_time)
        cpu_times_s.append(usage.ru_utime + usage.ru_stime)
    label = " ".join(word for word in line.split()[:2] if len(word) < 14)
    click.echo(
        f"{label:<26}{statistics.median(durations_s):8.2f} s {statistics.median(cpu_times_s):8.2f} "
        f"CPU s   exit code {os.waitstatus_to_exitcode(status)}, load {os.getloadavg()[0]:.0f}"
    )


@click.command()
@click.option("--initial-model", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--account-count", type=click.IntRange(1), default=10)
def main(initial_model: Path | None, account_count: int) -> None:
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        directory = Path(name)
        specification = create_specification(directory, replicas, is_full_size=bool(initial_model))
        layout = write_network(
            specification,
            load_initial_model(specification, initial_model)
            if initial_model
            else create_initial_model(specification),
            directory / "network",
        )
        operator = Operator.load(layout.directory)
        asyncio.run(prefill_ledger(layout, sign_registrations(operator, account_count, 400)))
        with LocalCluster(layout) as cluster:
            cluster.start_nodes(Role.REPLICA)
            cluster.start_nodes(Role.VALIDATOR)
            asyncio.run(cluster.wait_until_serving(600))
            asyncio.run(operator.apply_initial_funding())
            for line, run_count in list_commands(operator):
                time_command(line, run_count, directory)


if __name__ == "__main__":
    main()
