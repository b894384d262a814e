"""Measures the gate's latency and CPU time with 1, 3 and 5 validator processes.

One honest contributor relays the model. All processes run on this machine, with one thread each.
"""

import asyncio
import os
import re
import statistics
import sys
import tempfile
import tomllib
from pathlib import Path

import click
import tomli_w

from mirelay.cli.common import configure_logging, run_command
from mirelay.contributor.account import join_network
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import WorkOptions
from mirelay.operator.administration import Operator
from mirelay.operator.initial_model import calibrate_model
from mirelay.operator.initialization import write_network
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.tasks.registry import load_task
from mirelay.validation import slope
from mirelay.validator.process import run_validator

TASK = "synthetic-images"
# Validator count, and whether every gate is sharded from its start.
CONFIGURATIONS = ((1, False), (3, True), (5, True))
GATE_LOG_PATTERN = re.compile(r"Job gate-\d+ took [\d.]+ s and ([\d.]+) CPU s")
NEVER_MS = 10**9


def create_specification(directory, replicas, validator_count):
    task, paths = load_task(TASK, {}), {}
    for seed, (name, count) in enumerate(
        {"training": 10**6, "secret": 10**6, "public": 2048, "private": 10**6}.items(), start=5000
    ):
        paths[name] = directory / f"{name}.json"
        task.write_synthetic_dataset(paths[name], seed=seed, example_count=count)
    return NetworkSpecification(
        name="sharding",
        task=TASK,
        training_data=paths["training"],
        secret_data=paths["secret"],
        public_data=paths["public"],
        turn_seconds=600,  # `step_count` ends each turn.
        step_count=34,
        replicas=replicas,
        validator_count=validator_count,
        pool_funding=10**6,
        parameters={"lease_ms": 4000},
    )


async def relay_model(cluster, directory, turn_count):
    """Return the gate latencies of the accepted turns, in seconds of ledger time."""
    operator, state = Operator.load(cluster.layout.directory), StateDirectory(directory / "account")
    await cluster.wait_until_serving()
    for role, index in cluster.processes:
        log_path = cluster.get_log_path(role, index)
        while role is Role.VALIDATOR and "Ready for jobs" not in log_path.read_text():  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    await operator.apply_initial_funding()
    await join_network(state, operator.invite, operator.issue_voucher(10**6))
    turns = []
    with state.lock_device() as device:
        async with state.create_client() as client:
            options = WorkOptions(data_path=directory / "private.json")
            await Contributor(client, device, options, turns.append).run(turn_count)
    await asyncio.sleep(2)  # The other participants log their last gate.
    return [(turn.accepted_ms - turn.submission.time_ms) / 1000 for turn in turns if turn.version]


def measure_configuration(model, example_count, validator_count, is_sharded, turn_count):
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        directory = Path(name)
        specification = create_specification(directory, replicas, validator_count)
        layout = write_network(specification, model, directory / "network")
        for index in range(validator_count):
            path = layout.get_config_path(Role.VALIDATOR, index)
            config = tomllib.loads(path.read_text()) | {
                "shard_delay_ms": 0 if is_sharded else NEVER_MS
            }
            path.write_text(tomli_w.dumps(config))
        arguments = ("sharding", "validator", str(example_count))
        python_path = os.pathsep.join([str(Path(__file__).parent), *sys.path])
        with LocalCluster(layout, validator_arguments=arguments) as cluster:
            cluster.start_nodes(Role.REPLICA)
            for index in range(validator_count):
                cluster.start_node(Role.VALIDATOR, index, environment={"PYTHONPATH": python_path})
            latencies_s = asyncio.run(relay_model(cluster, directory, turn_count))
            logs = [
                cluster.get_log_path(Role.VALIDATOR, i).read_text() for i in range(validator_count)
            ]
    cpu_s = sum(map(float, GATE_LOG_PATTERN.findall("".join(logs)))) / turn_count
    return statistics.median(latencies_s), statistics.mean(latencies_s), max(latencies_s), cpu_s


@click.group()
def main():
    pass


@main.command("validator", hidden=True)
@click.argument("example_count", type=int)
@click.argument("config_path", type=click.Path(path_type=Path))
def run_patched_validator(example_count, config_path):
    slope._INITIAL_EXAMPLE_COUNT = example_count
    configure_logging()
    run_command(run_validator(load_config(config_path, ValidatorConfig)))


@main.command("measure")
@click.option(
    "--example-count",
    default=128,
    help="Examples in the first look of each slope test. 4096 stands in for a late, long gate.",
)
@click.option("--turn-count", default=5)
@click.option("--repeat-count", default=3)
def measure_gates(example_count, turn_count, repeat_count):
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        model = calibrate_model(create_specification(Path(name), replicas, 1))
    click.echo("| Validators | Sharded | Latency p50 | Mean | Maximum | Gate CPU per turn |")
    click.echo("|---|---|---|---|---|---|")
    for _ in range(repeat_count):
        for count, is_sharded in CONFIGURATIONS:
            values = measure_configuration(model, example_count, count, is_sharded, turn_count)
            cells = " | ".join(f"{value:.2f} s" for value in values)
            click.echo(f"| {count} | {'yes' if is_sharded else 'no'} | {cells} |")


if __name__ == "__main__":
    main()
