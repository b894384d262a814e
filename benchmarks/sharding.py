"""Measures the gate's latency and CPU time with 1, 3 and 5 validator processes.

One honest contributor relays the model. All processes run on this machine, with one thread each.
"""

import asyncio
import re
import statistics
import tempfile
import tomllib
from pathlib import Path

import click
import tomli_w

from mirelay.contributor.account import join_network
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import WorkOptions
from mirelay.operator.administration import Operator
from mirelay.operator.initial_model import calibrate_model
from mirelay.operator.initialization import write_network
from mirelay.operator.local_cluster import LocalCluster, reserve_replicas
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.network import Role
from mirelay.tasks.registry import load_task

TASK = "synthetic-images"
# Validator count, and whether every gate is sharded from its start.
CONFIGURATIONS = ((1, False), (3, False), (3, True), (5, True))
GATE_LOG_PATTERN = re.compile(r"Job gate-\d+ took [\d.]+ s and ([\d.]+) CPU s")
NEVER_MS = 10**9


def create_specification(directory, replicas, options, validator_count):
    task, paths = load_task(TASK, options), {}
    for seed, (name, count) in enumerate(
        {"training": 10**6, "secret": 10**6, "public": 2048, "private": 10**6}.items(), start=5000
    ):
        paths[name] = directory / f"{name}.json"
        task.write_synthetic_dataset(paths[name], seed=seed, example_count=count)
    return NetworkSpecification(
        name="sharding",
        task=TASK,
        task_options=options,
        training_data=paths["training"],
        secret_data=paths["secret"],
        public_data=paths["public"],
        turn_seconds=600,  # `step_count` ends each turn.
        step_count=34,
        replicas=replicas,
        validator_count=validator_count,
        pool_funding=10**6,
        parameters={"lease_ms": 4000, "call_timeout_ms": 4000},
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


def measure_configuration(model, options, validator_count, is_sharded, turn_count):
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        directory = Path(name)
        specification = create_specification(directory, replicas, options, validator_count)
        layout = write_network(specification, model, directory / "network")
        for index in range(validator_count):
            path = layout.get_config_path(Role.VALIDATOR, index)
            config = tomllib.loads(path.read_text()) | {
                "shard_delay_ms": 0 if is_sharded else NEVER_MS
            }
            path.write_text(tomli_w.dumps(config))
        with LocalCluster(layout) as cluster:
            for role in Role:
                cluster.start_nodes(role)
            latencies_s = asyncio.run(relay_model(cluster, directory, turn_count))
            logs = [
                cluster.get_log_path(Role.VALIDATOR, i).read_text() for i in range(validator_count)
            ]
    cpu_s = sum(map(float, GATE_LOG_PATTERN.findall("".join(logs)))) / turn_count
    return statistics.median(latencies_s), statistics.mean(latencies_s), max(latencies_s), cpu_s


@click.command()
@click.option("--channel-count", default=48, help="Larger values make forward passes dominate.")
@click.option("--turn-count", default=12)
@click.option("--repeat-count", default=3)
def main(channel_count, turn_count, repeat_count):
    options = {"channel_count": channel_count}
    if channel_count > 48:
        options["hidden_size"] = 256
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        model = calibrate_model(create_specification(Path(name), replicas, options, 1))
    click.echo("| Validators | Sharded | Latency p50 | Mean | Maximum | Gate CPU per turn |")
    click.echo("|---|---|---|---|---|---|")
    for _ in range(repeat_count):
        for validator_count, is_sharded in CONFIGURATIONS:
            values = measure_configuration(model, options, validator_count, is_sharded, turn_count)
            cells = " | ".join(f"{value:.2f} s" for value in values)
            click.echo(f"| {validator_count} | {'yes' if is_sharded else 'no'} | {cells} |")


if __name__ == "__main__":
    main()
