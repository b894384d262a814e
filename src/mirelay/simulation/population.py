"""Creates the accounts of a run, and starts and stops their processes."""

import functools
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.operator.local_cluster import LocalCluster
from mirelay.simulation.actor_config import AccountPlan, ActorConfig
from mirelay.simulation.crashes import raise_if_crashed
from mirelay.simulation.faults.settings import NodeRole
from mirelay.simulation.faults.testbed import Testbed
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, AccountCreated, HistoryWriter
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.performance.shaping import ContributorLinks
from mirelay.simulation.preparation import PreparedNetwork
from mirelay.simulation.scenario import (
    ACCOUNT_GROUP,
    CHALLENGE_SPAM,
    CHALLENGER_BEHAVIORS,
    COLLUDING_PAIR,
    HONEST,
    REPEATED_WITHDRAWAL,
    SELF_CHALLENGE,
    VANISH,
    WATCHER,
    Scenario,
)
from mirelay.simulation.schedule import ScriptedTurn, create_schedule

_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
# The funds of behaviors that need more than one deposit, for further turns or for bonds.
_DEPOSIT_COUNTS = {REPEATED_WITHDRAWAL: 3, SELF_CHALLENGE: 4, CHALLENGE_SPAM: 8, WATCHER: 8}


class Population:
    """One process for each honest contributor, one for each vanishing holder, one for cheaters.

    The cheaters share a process because each takes one turn, and importing torch costs more CPU
    time than a turn does.
    """

    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        directory: Path,
        history: HistoryWriter,
        testbed: Testbed | None,
        links: ContributorLinks,
    ) -> None:
        self.behaviors: dict[str, str] = {}  # By account id.
        self.latest_processes: dict[str, subprocess.Popen[bytes]] = {}  # The testbed's too.
        self._scenario = scenario
        self._cluster = cluster
        self._directory = directory
        self._history = history
        self._testbed = testbed
        self._links = links
        self._operator = Operator.load(cluster.layout.directory)
        self._vanishing_plans: list[AccountPlan] = []
        self._plans: dict[str, list[AccountPlan]] = {}  # By process name.
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    async def start_actors(self, network: PreparedNetwork) -> None:
        deposit = network.deposit
        # Enough for an honest account to keep contributing even if it loses every deposit.
        honest_credits = deposit * (self._scenario.turn_count + 1)
        for index, shard in enumerate(network.honest_shards):
            plan = await self._create_account(ScriptedTurn(HONEST, 0), shard, honest_credits)
            self._start_honest_actor(index, plan)
        plans = [
            await self._create_scripted_account(turn, network)
            for turn in create_schedule(self._scenario)
        ]
        self._vanishing_plans = [plan for plan in plans if plan.behavior == VANISH]
        if cheater_plans := [plan for plan in plans if plan.behavior != VANISH]:
            self._start_actor("cheaters", cheater_plans)

    def release_vanishing_holders(self, head_version: int) -> None:
        while self._vanishing_plans and self._vanishing_plans[0].release_version <= head_version:
            plan = self._vanishing_plans.pop(0)
            self._start_actor(Path(plan.state_directory).name, [plan])

    def check_processes(self) -> None:
        for name, process in self._processes.items():
            raise_if_crashed(process, self._get_log_path(name))

    def list_running_accounts(self) -> set[str]:
        """Return the ids of the turn-taking accounts whose process is running."""
        return {
            plan.account_id
            for name, process in self._processes.items()
            if process.poll() is None
            for plan in self._plans[name]
            if plan.behavior not in CHALLENGER_BEHAVIORS
        }

    def stop_actors(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
        for node in self._testbed.list_nodes(NodeRole.HONEST) if self._testbed else ():
            node.kill_process()

    async def _create_scripted_account(
        self, turn: ScriptedTurn, network: PreparedNetwork
    ) -> AccountPlan:
        deposit_count = _DEPOSIT_COUNTS.get(turn.behavior, 1)
        if turn.behavior == ACCOUNT_GROUP:
            deposit_count = self._scenario.turn_count + 1
        credits = deposit_count * network.deposit
        plan = await self._create_account(turn, network.cheater_shard, credits)
        if turn.behavior != COLLUDING_PAIR:
            return plan
        accomplice = await self._create_account(turn, network.cheater_shard, credits)
        return replace(plan, behavior="sabotage", accomplice=replace(accomplice, behavior="repair"))

    async def _create_account(self, turn: ScriptedTurn, shard: Path, credits: int) -> AccountPlan:
        index = len(self.behaviors)
        kind = turn.behavior if turn.behavior in (HONEST, VANISH) else "cheater"
        state = StateDirectory(self._directory / "actors" / f"{kind}-{index}")
        testbed = self._testbed
        invite = testbed.create_invite(state.path.name) if testbed else self._cluster.invite
        state.initialize(await self._links.route_invite(invite, index))
        account_id = state.load_key().public_key
        self.behaviors[account_id] = turn.behavior
        self._history.write_record(AccountCreated(account_id, turn.behavior))
        return AccountPlan(
            account_id=account_id,
            behavior=turn.behavior,
            release_version=turn.release_version,
            state_directory=str(state.path),
            data_path=str(shard),
            voucher=self._operator.issue_voucher(credits),
            seed=index,
            cpu_speed=draw_cpu_speed(self._scenario, index),
        )

    def _start_honest_actor(self, index: int, plan: AccountPlan) -> None:
        """With faults, the testbed owns the process, and restarts it."""
        directory = Path(plan.state_directory)
        if self._testbed is None:
            self._start_actor(directory.name, [plan])
            return
        command = self._prepare_command(directory.name, [plan])
        spawn = functools.partial(self._spawn_process, directory.name)
        node = self._testbed.add_node(NodeRole.HONEST, index, command, spawn, directory)
        node.account_id = plan.account_id
        node.start_if_due()

    def _start_actor(self, name: str, plans: list[AccountPlan]) -> None:
        self._plans[name] = plans
        self._processes[name] = self._spawn_process(name, self._prepare_command(name, plans))

    def _spawn_process(self, name: str, command: Sequence[str]) -> subprocess.Popen[bytes]:
        log_path = self._get_log_path(name)
        process = self._cluster.process_group.start_process(command, log_path, _ENVIRONMENT)
        self.latest_processes[name] = process
        return process

    def _prepare_command(self, name: str, plans: list[AccountPlan]) -> list[str]:
        config = ActorConfig(
            name=name,
            task=self._scenario.task.name,
            history_directory=str(self._directory / HISTORY_DIRECTORY_NAME),
            accounts=tuple(plans),
        )
        config_path = self._directory / "actors" / f"{name}.json"
        config_path.write_bytes(msgspec.json.encode(config))
        return [sys.executable, "-m", "mirelay.simulation.actor", str(config_path)]

    def _get_log_path(self, name: str) -> Path:
        return self._cluster.log_directory / f"{name}.log"
