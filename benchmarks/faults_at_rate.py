"""Measures the gaps between versions while one machine after another fails or is slow.

    python -m benchmarks.faults_at_rate scenarios/fastest-handoff.toml DIRECTORY [FAULT...]

A FAULT is TARGET:ACTION. TARGET is `leader`, `follower`, `validator` (the one that runs the gates),
`site` (the leader's), `member` or `members` (a third of the devices, members first). ACTION is
`kill`, `pause`, `partition`, or the percentage of time for which the process may run. `none` and
`undo` need no target. The run is that of `mirelay simulate`, with its checker.
"""

import argparse
import asyncio
import itertools
import signal
import statistics
import sys
import time
import tomllib
from pathlib import Path
from unittest.mock import patch

import tomli_w

from mirelay.cli.main import main as run_command
from mirelay.simulation import engine
from mirelay.simulation.faults.actions.injection import wait_until
from mirelay.simulation.faults.injector import FaultInjector
from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.schedule import assign_roles
from mirelay.simulation.faults.settings import SITE_NAMES, Fault, FaultKind, NodeRole
from mirelay.simulation.relay import Relay

DEFAULT_FAULTS = (
    *("none", "leader:kill", "validator:kill", "site:pause", "members:pause", "undo"),
    *("leader:20", "follower:10", "validator:10", "member:10"),
)
_THROTTLE_PERIOD_S = 0.2


class SequenceInjector(FaultInjector):
    """Runs each fault for `duration_s`, and reports it together with the following recovery."""

    arguments: argparse.Namespace

    async def run(self) -> None:
        progress, arguments = self._progress, self.arguments
        await wait_until(lambda: progress.head_version >= arguments.warmup_version_count)
        for name in arguments.faults or DEFAULT_FAULTS:
            await wait_until(lambda: self._testbed.find_leader() is not None)
            leader, start_s = self._testbed.find_leader(), time.monotonic()
            await self.inject_named_fault(*name.partition(":")[::2])
            end_s = time.monotonic()
            await wait_until(lambda: all(node.is_recovered for node in self._testbed.nodes))
            await self.wait_for_versions(arguments.warmup_version_count)
            names = [node and node.name for node in (leader, self._testbed.find_leader())]
            self._announce(f"RESULT {name}: {self.describe_gaps(start_s, end_s)}, leaders {names}")
        self.is_finished = True

    async def wait_for_versions(self, count: int) -> None:
        version = self._progress.head_version + count
        await wait_until(lambda: self._progress.head_version >= version)

    async def inject_named_fault(self, target: str, action: str) -> None:
        duration_s = self.arguments.duration_seconds
        if target == "undo":
            command = ["network", "undo", str(self._progress.head_version - 1)]
            command += ["--explanation=Test", f"--directory={self.arguments.directory}/run/network"]
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "mirelay", *command
            )
            if await process.wait():
                raise RuntimeError(f"`{' '.join(command)}` exited with {process.returncode}.")
        if not action:
            await asyncio.sleep(duration_s)
        elif action.isdigit():
            await throttle_nodes(self.select_nodes(target), int(action) / 100, duration_s)
        else:
            nodes = self.select_nodes(target)
            fault = Fault(kind=FaultKind(action), target=nodes[0].name, duration_seconds=duration_s)
            await self._apply_fault(fault, nodes)

    def select_nodes(self, target: str) -> list[Node]:
        testbed, progress, site_count = self._testbed, self._progress, len(SITE_NAMES)
        leader = testbed.find_leader() or testbed.replicas[0]
        roles = assign_roles(progress, {})
        devices = sorted(
            testbed.list_nodes(NodeRole.HONEST), key=lambda n: n.account_id not in roles
        )
        acceptances = [turn.acceptance for turn in progress.turns.values() if turn.acceptance]
        gate_index = max(acceptances, key=lambda event: event.version).validator_index
        return {
            "leader": [leader],
            "follower": [node for node in testbed.replicas if node is not leader][:1],
            "validator": [testbed.list_nodes(NodeRole.VALIDATOR)[gate_index or 0]],
            "site": [
                node
                for node in testbed.list_nodes(NodeRole.REPLICA, NodeRole.VALIDATOR)
                if node.index % site_count == leader.index % site_count
            ],
            "member": devices[:1],
            "members": devices[: max(len(devices) // 3, 1)],
        }[target]

    def describe_gaps(self, start_s: float, end_s: float) -> str:
        """The means end with the fault. The longest gap and the lost turns include the recovery."""
        turns = self._progress.turns.values()
        times_s = sorted(turn.decided_s or 0 for turn in turns if turn.acceptance)
        gaps = [(end, end - start) for start, end in itertools.pairwise(times_s) if end > start_s]
        means_s = [
            statistics.fmean(
                [gap_s for end, gap_s in gaps if from_s < end < end_s] or [end_s - from_s]
            )
            for from_s in (start_s, (start_s + end_s) / 2)
        ]
        lost = [
            f"{turn.assignment.turn_id} {'refused' if turn.is_refused else turn.outcome}"
            for turn in turns
            if not turn.acceptance and (turn.decided_s or 0) > start_s
        ]
        return (
            f"mean gap {means_s[0]:.2f} s, in the second half {means_s[1]:.2f} s, "
            f"longest {max(gap_s for _, gap_s in gaps):.1f} s, lost turns {lost}"
        )


async def throttle_nodes(nodes: list[Node], share: float, duration_s: float) -> None:
    phases = (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)
    for _ in range(round(duration_s / _THROTTLE_PERIOD_S)):
        for signal_number, phase_share in phases:
            for process in filter(None, (node.process for node in nodes)):
                process.send_signal(signal_number)
            await asyncio.sleep(phase_share * _THROTTLE_PERIOD_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("faults", nargs="*")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration-seconds", type=float, default=20)
    parser.add_argument("--warmup-version-count", type=int, default=20, help="Before each fault.")
    arguments = SequenceInjector.arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario_path.read_text())
    arguments.directory.mkdir(parents=True)
    path = arguments.directory / "scenario.toml"
    path.write_text(tomli_w.dumps(scenario | {"seed": arguments.seed, "turn_count": 5000}))
    sys.argv[1:] = ["simulate", str(path), "--directory", str(arguments.directory / "run")]
    with (
        patch.object(engine, "FaultInjector", SequenceInjector),
        patch.object(Relay, "_must_end_early", lambda relay: not relay._is_injecting()),
    ):
        run_command()


if __name__ == "__main__":
    main()
