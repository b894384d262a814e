"""Upgrades a running network of a released commit by the changelog's steps, and checks its credits.

Every step is a `mirelay` command of the old or the new release (journal/retired-rules.md).

python -m benchmarks.release_upgrade COMMIT DIRECTORY [--leader-position N] [--pause]
"""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import click
import tomli_w

from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS

MACHINES = (("replica-0", "validator-0"), ("replica-1",), ("replica-2", "validator-1"))
SERVERS = [name for machine in MACHINES for name in machine]
CONTRIBUTORS = ("contributor-0", "contributor-1", "contributor-2")
OTHER_COMMANDS = (("status",), ("statement",), ("check", "contributor-0.json"))
TIMEOUT_S = 400


def require(condition, message):
    if not condition:
        raise click.ClickException(message)


def wait_until(get_value, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        require(time.monotonic() < deadline, f"No {description} after {TIMEOUT_S} s.")
        time.sleep(3)
    return value


class Installation:
    """The `mirelay` command of one release. `processes` is shared by all installations."""

    def __init__(self, name, environment, group, processes):
        self.name, self._group, self.processes = name, group, processes
        self._environment = {"OMP_NUM_THREADS": "1", **environment}

    def run_command(self, *arguments, check=True):
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        environment = os.environ | self._environment
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        label = f"{self.name}: mirelay {' '.join(command[3:])[:60]}"
        click.echo(f"{time.strftime('%X')} {label}: exit code {result.returncode}", err=True)
        require(not (check and result.returncode), f"{label}\n{result.stdout}{result.stderr}")
        return result

    def start_processes(self, names):
        for name in names:
            arguments = [name.partition("-")[0], f"network/{name}/config.toml"]
            if name in CONTRIBUTORS:
                arguments = get_contribute_arguments(name)
            command = [sys.executable, "-m", "mirelay", *arguments]
            log_path = Path(f"{name}.{self.name}.log")
            self.processes[name] = self._group.start_process(command, log_path, self._environment)

    def stop_processes(self, names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes[name].wait(TIMEOUT_S)

    def wait_for_replicas(self):
        """An old replica exits at the upgrade entry. Its machine must then be upgraded at once."""

        def can_continue():
            has_exit = any(self.processes[name].poll() is not None for name in SERVERS)
            return has_exit or not self.run_command("network", "status", check=False).returncode

        wait_until(can_continue, "exit code 0 of `network status`")

    def export_events(self):
        Path("ledger.jsonl").unlink(missing_ok=True)
        self.run_command("ledger", "export", "-o", "ledger.jsonl", "--directory", CONTRIBUTORS[0])
        entries = map(json.loads, Path("ledger.jsonl").read_text().splitlines())
        return [
            event | {"entry_rules_version": entry.get("rules_version", 1)}
            for entry in entries
            for event in entry["events"]
        ]


def get_contribute_arguments(name):
    return ["contribute", f"{name}.json", "--directory", name, "--threads=1", "--allow-battery"]


def select_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def write_inputs(ports, is_format_1):
    data_names = ("training_data", "secret_data", *["public_data"] * is_format_1)
    for seed, name in enumerate((*data_names, *CONTRIBUTORS)):
        example_count = 1_000_000 if name in CONTRIBUTORS else 50_000
        dataset = {"format_version": 1, "seed": seed, "example_count": example_count}
        dataset |= {"label_concentration": None, "label_noise": 0.0, "feature_shift": 0.0}
        Path(f"{name}.json").write_text(json.dumps(dataset))
    specification = {
        "name": "upgrade",
        "task": "synthetic-images",
        "task_options": dict(TINY_TASK_OPTIONS),
        "turn_seconds": 20,
        "step_count": 24,
        "initial_training_seconds": 0,
        "pool_funding": 100_000,
        "validator_count": 2,
        "parameters": {"lease_ms": 8000, "window_ms": 30_000},
        "replicas": [{"port": ports.pop(), "internal_port": ports.pop()} for _ in MACHINES],
        **{name: f"{name}.json" for name in data_names},
    }
    if "expiry_fee" in Path("src/mirelay/protocol/network.py").read_text():
        specification["parameters"]["expiry_fee"] = 100
    if is_format_1:
        del specification["initial_training_seconds"]
    Path("network.toml").write_text(tomli_w.dumps(specification))


def start_network(old):
    old.run_command("network", "init", "network.toml")
    old.start_processes(SERVERS)
    old.wait_for_replicas()
    old.run_command("network", "fund")
    invite = old.run_command("network", "invite").stdout.strip()
    for name in CONTRIBUTORS:
        voucher = old.run_command("network", "voucher", 10_000).stdout.strip()
        old.run_command("join", invite, "--voucher", voucher, "--directory", name)
    old.start_processes(CONTRIBUTORS)
    wait_until(lambda: select_events(old.export_events(), "turn_audited")[1:], "second audit")


def count_pending_turns(events):
    ended = [*select_events(events, "version_accepted"), *select_events(events, "turn_closed")]
    return len(select_events(events, "turn_assigned")) - len({item["turn_id"] for item in ended})


async def order_machines(leader_position):
    async with NetworkClient(NetworkLayout(Path("network")).load_invite()) as client:
        leader_id = (await client.get_replica_status(0)).leader_id
    machines = list(MACHINES)
    machines.insert(leader_position, machines.pop(leader_id))
    return machines


def upgrade_servers(old, new, leader_position, should_pause):
    if should_pause:
        old.run_command("network", "pause")
        wait_until(lambda: not count_pending_turns(old.export_events()), "empty pipeline")
    is_rolling = leader_position is not None
    for names in asyncio.run(order_machines(leader_position)) if is_rolling else [SERVERS]:
        old.stop_processes(names)
        new.start_processes(names)
        new.wait_for_replicas()
        if is_rolling:
            time.sleep(30)  # An operator needs at least this long for the next machine.
    if should_pause:
        new.run_command("network", "resume")
    click.echo(new.run_command("network", "activate-rules").stdout.strip())


def upgrade_contributors(old, new):
    """Each old process must exit by itself with a request to upgrade, and so must a new start."""
    outputs = []
    for name in CONTRIBUTORS:
        old.processes[name].wait(TIMEOUT_S)
        outputs.append(Path(f"{name}.old.log").read_text())
    outputs.append(old.run_command(*get_contribute_arguments(CONTRIBUTORS[0]), check=False).stderr)
    events = new.export_events()
    ticket_types = ("ticket_issued", "ticket_cancelled", "turn_assigned")
    last_types = {
        item["account_id"]: item["type"] for item in events if item["type"] in ticket_types
    }
    other_errors = {
        " ".join(arguments): old.run_command(
            *arguments, "--directory", CONTRIBUTORS[1], check=False
        ).stderr.strip()
        for arguments in OTHER_COMMANDS
    }
    new.start_processes(CONTRIBUTORS)
    return {
        "old_command_errors": other_errors,
        "old_client_messages": [output.strip().splitlines()[-1] for output in outputs],
        "last_ticket_events": Counter(last_types.values()),
    }


def export_after_payment(new):
    """Return the events once a turn with refreshed limits has been paid, and otherwise None."""
    events = new.export_events()

    def precedes_new_report(event):
        is_report = event["type"] == "steering_changed" and event["steering"]["version"]
        return not is_report or event["entry_rules_version"] < MAX_RULES_VERSION

    new_events = list(itertools.dropwhile(precedes_new_report, events))
    turn_ids = {event["turn_id"] for event in select_events(new_events, "turn_assigned")}
    closures = select_events(new_events, "turn_closed")
    return (
        events if any(item["reward"] for item in closures if item["turn_id"] in turn_ids) else None
    )


def run_upgrade(old, new, leader_position, should_pause):
    start_network(old)
    old.run_command("backup", "create", "network/replica-0/config.toml", "backup")
    old_events = old.export_events()
    upgrade_servers(old, new, leader_position, should_pause)
    if old_events[-1]["entry_rules_version"] == 1:
        new.run_command("network", "set", "pipeline_depth=4", "--explanation=Upgrade")
    result = upgrade_contributors(old, new)
    events = wait_until(lambda: export_after_payment(new), "paid turn")
    new.run_command("ledger", "verify", "ledger.jsonl")
    new.run_command("backup", "create", "network/replica-0/config.toml", "backup")
    require(events[: len(old_events)] == old_events, "The upgrade changed stored events.")
    closures = select_events(events[len(old_events) :], "turn_closed")
    initialization = ("network", "init", "network.toml", "--directory=second", "--dry-run")
    return result | {
        "old_verification_error": old.run_command(
            "ledger", "verify", "ledger.jsonl", check=False
        ).stderr.strip(),
        "old_specification_error": new.run_command(*initialization, check=False).stderr.strip(),
        "closures": Counter(
            f"rules {item['entry_rules_version']}: {item['outcome']}, {item['reason_code']}"
            for item in closures
        ),
        "forfeited_credits": sum(item["forfeited"] for item in closures),
    }


@click.command()
@click.argument("commit")
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option(
    "--leader-position",
    type=click.IntRange(0, 2),
    help="Upgrade one machine at a time, the leader's at this index. Default: a full stop.",
)
@click.option("--pause", "should_pause", is_flag=True, help="First let all pending turns end.")
def main(commit, directory, leader_position, should_pause):
    """Run in DIRECTORY, which must not exist. The current directory must be a clone."""
    directory.mkdir(parents=True)
    archive = subprocess.check_output(["git", "archive", commit, "src"])
    os.chdir(directory)
    subprocess.run(["tar", "-x"], input=archive, check=True)
    with reserve_ports(2 * len(MACHINES)) as ports, ProcessGroup() as group:
        write_inputs(ports, is_format_1=not Path("src/mirelay/format1").exists())
        old = Installation("old", {"PYTHONPATH": str(directory / "src")}, group, {})
        new = Installation("new", {}, group, old.processes)
        result = run_upgrade(old, new, leader_position, should_pause)
    click.echo(json.dumps(result, indent=1))
    require(not result["forfeited_credits"], "Contributors lost credits during the upgrade.")
    for message in result["old_client_messages"]:
        require("the network requires" in message, f"An old client exited with: {message}")


if __name__ == "__main__":
    main()
