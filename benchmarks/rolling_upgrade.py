"""Upgrades a loaded network across a rule change, one process at a time, and checks every promise.

The next release is a copy of this one with a new parameter, a new reward rule and a reworded
receipt. Contributors and the load stay on this release throughout.

python -m benchmarks.rolling_upgrade DIRECTORY
"""

import asyncio
import json
import shutil
import sys
from pathlib import Path
from typing import Any

import click

import mirelay
from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.network import Role
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.cluster.processes import ProcessGroup

_NEXT_VERSION = MAX_RULES_VERSION + 1
_REWARD_CAP = 1  # Below nearly every reward, so that each audit shows which rules it applied.
_NODES = [(Role.REPLICA, index) for index in range(3)] + [(Role.VALIDATOR, i) for i in range(2)]
_TIMEOUT_S = 600

_Edit = tuple[str, str, str]  # File, old text and new text.
NEXT_RELEASE_EDITS: list[_Edit] = [
    (
        "protocol/rules_versions.py",
        f"MAX_RULES_VERSION = {MAX_RULES_VERSION}",
        f"MAX_RULES_VERSION = {_NEXT_VERSION}",
    ),
    ("protocol/network.py", "    deposit: ", f"    reward_cap: int = {_REWARD_CAP}\n    deposit: "),
    (
        "ledger/rules/audits.py",
        "compute_reward(state, turn, report),",
        "min(compute_reward(state, turn, report), state.get_terms(turn).reward_cap)"
        f" if turn.rules_version >= {_NEXT_VERSION} else compute_reward(state, turn, report),",
    ),
    ("protocol/reasons.py", "The turn was accepted, and", "The turn passed the gate, and"),
]
# The harness must verify the new rules, but create the network with the old ones. Old replicas
# refuse a `change_parameters` request that has `reward_cap`, so it omits that default.
_HARNESS_EDITS: list[_Edit] = [
    ("ledger/machine.py", "rules_versions.MAX_RULES_VERSION", str(MAX_RULES_VERSION)),
    ("protocol/network.py", "Parameters(Message,", "Parameters(Message, omit_defaults=True,"),
]
_SCENARIO = """seed = {seed}
turn_count = 45
remote_replicas = [{replicas}]
load = {{writes_per_second = 50, reads_per_second = 200}}
"""


def create_release(directory: Path, edits: list[_Edit]) -> list[str]:
    """Return the `mirelay` command of an edited copy. Its child processes run this release."""
    shutil.copytree(Path(mirelay.__file__).parent, directory / "mirelay")
    for name, old_text, new_text in edits:
        path = directory / "mirelay" / name
        require(path.read_text().count(old_text) == 1, f"{name} must have {old_text!r} once.")
        path.write_text(path.read_text().replace(old_text, new_text))
    code = f"import runpy, sys; sys.path.insert(0, {str(directory)!r}); "
    return [sys.executable, "-c", code + "runpy.run_module('mirelay', run_name='__main__')"]


def require(condition: object, message: str) -> None:
    if not condition:
        raise click.ClickException(message)


async def run_command(command: list[str]) -> tuple[int | None, str]:
    """Return the exit code and the error message, or else the last line of output."""
    process = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    try:
        output, _ = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    lines = output.decode().splitlines()
    return process.returncode, next((line for line in lines if line.startswith("Error")), lines[-1])


async def wait_for_versions(client: NetworkClient, version_count: int) -> None:
    expected_version = (await client.get_head()).version + version_count
    while (await client.get_head(min_index=client.index + 1)).version < expected_version:
        pass


async def upgrade_cluster(cluster: LocalCluster, next_command: list[str]) -> None:
    layout = cluster.layout
    activation = [*next_command, "network", "activate-rules", "--directory", str(layout.directory)]
    async with NetworkClient(cluster.invite) as client:
        await wait_for_versions(client, 3)
        for role, index in _NODES:
            exit_code, message = await run_command(activation)
            require(exit_code == 1 and f"{role} {index} " in message, f"Not refused: {message}")
            click.echo(f"Before {role} {index}: {message}")
            cluster.kill_node(role, index)
            arguments = [role.value, str(layout.get_config_path(role, index))]
            cluster.start_command(role, index, [*next_command, *arguments])
            await cluster.wait_until_serving()
            await wait_for_versions(client, 3)
        while (result := await run_command(activation))[0]:  # A validator may still be starting.
            require("Cannot activate" in result[1], result[1])
        click.echo(result[1])
        for role, index in (_NODES[0], _NODES[-1]):
            cluster.kill_node(role, index)
            old_command = cluster.get_command(role, index)
            exit_code, message = await run_command(old_command)
            require(exit_code == 1 and "Upgrade Mirelay" in message, f"Wrong exit: {message}")
            click.echo(f"Downgraded {role} {index}: {message}")
            cluster.start_command(role, index, [*next_command, *old_command[-2:]])
            await cluster.wait_until_serving()


def summarize_run(directory: Path) -> dict[str, Any]:
    """Check that each audit applied the rules of its turn's assignment."""
    rewards: dict[str, list[int]] = {"before": [], "across": [], "after": []}
    old_turn_ids, is_active = set(), False
    lines = (directory / "run" / "ledger.jsonl").read_text().splitlines()
    for event in (event for line in lines for event in json.loads(line)["events"]):
        is_active |= event["type"] == "rules_activated"
        if event["type"] == "turn_assigned" and not is_active:
            old_turn_ids.add(event["turn_id"])
        elif event["type"] == "turn_audited":
            group = "across" if event["turn_id"] in old_turn_ids else "after"
            rewards[group if is_active else "before"].append(event["audit"]["reward"])
    maxima = {group: max(values, default=0) for group, values in rewards.items()}
    require(maxima["across"] > maxima["after"] == _REWARD_CAP, f"Wrong rewards: {rewards}")
    report = json.loads((directory / "report.json").read_text())
    names = ("promise_violation_count", "honest_forfeiture_count", "handoff_gap_max_s")
    return {
        "entry_count": len(lines),
        "audit_counts": {group: len(values) for group, values in rewards.items()},
        "max_rewards": maxima,
        **{name: report[name] for name in names},
    }


async def run_benchmark(directory: Path, seed: int) -> None:
    next_command = create_release(directory / "next", NEXT_RELEASE_EDITS)
    command = create_release(directory / "harness", [*NEXT_RELEASE_EDITS, *_HARNESS_EDITS])
    scenario_path, log_path = directory / "scenario.toml", directory / "harness.log"
    command += ["simulate", str(scenario_path), "--directory", str(directory / "run")]
    command += ["--report", str(directory / "report.json")]
    with reserve_replicas(3) as replicas, ProcessGroup() as group:
        ports = (f"{{port={item.port}, internal_port={item.internal_port}}}" for item in replicas)
        scenario_path.write_text(_SCENARIO.format(seed=seed, replicas=", ".join(ports)))
        harness = group.start_process(command, log_path)
        while "and start it there" not in " ".join(log_path.read_text().split()):
            require(harness.poll() is None, f"The harness has exited. See {log_path}.")
            await asyncio.sleep(0.5)
        with LocalCluster(NetworkLayout(directory / "run" / "network")) as cluster:
            for role, index in _NODES:
                cluster.start_node(role, index)
            await asyncio.wait_for(upgrade_cluster(cluster, next_command), _TIMEOUT_S)
            exit_code = await asyncio.to_thread(harness.wait, _TIMEOUT_S)
            require(exit_code == 0, f"The harness exited with {exit_code}. See {log_path}.")


@click.command()
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--seed", default=0, show_default=True)
def main(directory: Path, seed: int) -> None:
    """Run in DIRECTORY, which must not exist."""
    directory.mkdir(parents=True)
    asyncio.run(run_benchmark(directory, seed))
    click.echo(json.dumps(summarize_run(directory)))


if __name__ == "__main__":
    main()
