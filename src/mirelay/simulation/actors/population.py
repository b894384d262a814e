"""Starts and stops the processes of the accounts that take turns on this machine."""

import functools
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from mirelay.contributor.state import StateDirectory
from mirelay.simulation.actors.config import AccountPlan, ActorConfig
from mirelay.simulation.actors.pool import group_honest_plans
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.faults.settings import NodeRole
from mirelay.simulation.faults.testbed import Testbed
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME
from mirelay.simulation.json_files import save_json
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from mirelay.simulation.performance.shaping import ContributorLinks
from mirelay.simulation.scenario import CHALLENGER_BEHAVIORS, HONEST, SLOW_LINK, VANISH, Scenario


class Population:
    """One process for each honest contributor, one for each vanishing member, one for cheaters.

    The cheaters share a process because each takes one turn, and importing torch costs more CPU
    time than a turn does. For the same reason, the contributors of a real dataset share a pool.
    """

    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        directory: Path,
        testbed: Testbed | None,
        links: ContributorLinks,
    ) -> None:
        self.latest_processes: dict[str, subprocess.Popen[bytes]] = {}  # The testbed's too.
        self._scenario = scenario
        self._cluster = cluster
        self._directory = directory
        self._testbed = testbed
        self._links = links
        self._vanishing_plans: list[AccountPlan] = []
        self._plans: dict[str, list[AccountPlan]] = {}  # By process name.
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    async def start_actors(self, relative_plans: Sequence[AccountPlan]) -> None:
        prepare_for_many_connections()  # Each contributor's link has its own listeners.
        plans = [await self._attach_account(plan) for plan in relative_plans]
        for name, honest_plans in group_honest_plans(plans).items():
            if self._testbed is None or self._scenario.dataset is not None:
                self._start_actor(name, honest_plans)
            else:
                self._start_honest_node(self._testbed, *honest_plans)
        self._vanishing_plans = [plan for plan in plans if plan.behavior == VANISH]
        if cheater_plans := [plan for plan in plans if plan.behavior not in (HONEST, VANISH)]:
            self._start_actor("cheaters", cheater_plans)

    def release_vanishing_holders(self, head_version: int) -> None:
        while self._vanishing_plans and self._vanishing_plans[0].release_version <= head_version:
            plan = self._vanishing_plans.pop(0)
            self._start_actor(Path(plan.state_directory).name, [plan])

    def check_processes(self) -> None:
        for name, process in self._processes.items():
            self._cluster.raise_if_crashed(name, process)

    def list_running_accounts(self) -> set[str]:
        """Return the ids of the scripted, turn-taking accounts whose process is running."""
        return {
            plan.account_id
            for name, process in self._processes.items()
            if process.poll() is None
            for plan in self._plans[name]
            if plan.behavior not in (HONEST, *CHALLENGER_BEHAVIORS)
        }

    def stop_actors(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
        for node in self._testbed.list_nodes(NodeRole.HONEST) if self._testbed else ():
            node.kill_process()

    async def _attach_account(self, plan: AccountPlan) -> AccountPlan:
        """Route the account through its proxies, and return its plan with absolute paths."""
        state, testbed = StateDirectory(self._directory / plan.state_directory), self._testbed
        invite = testbed.create_invite(plan.share) if testbed else self._cluster.invite
        is_slow = plan.behavior == SLOW_LINK
        state.initialize(await self._links.route_invite(invite, plan.seed, is_slow=is_slow))
        return replace(
            plan,
            state_directory=str(state.path),
            data_path=str(self._directory / plan.data_path),
            accomplice=plan.accomplice and await self._attach_account(plan.accomplice),
        )

    def _start_honest_node(self, testbed: Testbed, plan: AccountPlan) -> None:
        """With faults, the testbed owns the process, and restarts it."""
        directory = Path(plan.state_directory)
        command = self._prepare_command(directory.name, [plan])
        spawn = functools.partial(self._spawn_process, directory.name)
        node = testbed.add_node(NodeRole.HONEST, plan.seed, command, spawn, directory)
        node.account_id = plan.account_id
        node.start_if_due()

    def _start_actor(self, name: str, plans: list[AccountPlan]) -> None:
        self._plans[name] = plans
        self._processes[name] = self._spawn_process(name, self._prepare_command(name, plans))

    def _spawn_process(self, name: str, command: Sequence[str]) -> subprocess.Popen[bytes]:
        environment = self._scenario.create_training_environment()
        process = self._cluster.start_process(name, command, environment)
        self.latest_processes[name] = process
        return process

    def _prepare_command(self, name: str, plans: list[AccountPlan]) -> list[str]:
        config = ActorConfig(
            name=name,
            task=self._scenario.get_network_task(),
            history_directory=str(self._directory / HISTORY_DIRECTORY_NAME),
            is_pool_member=self._scenario.dataset is not None and plans[0].behavior == HONEST,
            accounts=tuple(plans),
        )
        config_path = self._directory / "actors" / f"{name}.json"
        save_json(config_path, config)
        return [sys.executable, "-m", f"{__package__}.process", str(config_path)]
