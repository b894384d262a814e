"""Starts and stops the processes of the accounts that take turns on this machine."""

import functools
import math
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from mirelay.client.frozen_blobs import fetch_frozen_blobs
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory
from mirelay.simulation.actors.config import AccountPlan, ActorConfig
from mirelay.simulation.actors.pool import group_honest_plans
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.faults.settings import NodeRole
from mirelay.simulation.faults.testbed import Testbed
from mirelay.simulation.history import DownloadCounted, HistoryWriter
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from mirelay.simulation.performance.hardware import draw_link
from mirelay.simulation.performance.shaping import AccessLink
from mirelay.simulation.scenario import (
    CHALLENGER_BEHAVIORS,
    HONEST,
    SCRIPTED_SHARE,
    SLOW_LINK,
    VANISH,
)

_ACTOR_MODULE = f"{__package__}.process"
_CHEATER_COST_RATIO = 3  # Of its turn to an honest one. A strategy may train more than once.


class Population:
    """One process for each honest contributor, one for each vanishing member, a few for cheaters.

    The cheaters share processes because each takes one turn, and importing torch costs more CPU
    time than a turn does. For the same reason, the contributors of a real dataset share a pool.
    """

    def __init__(
        self,
        cluster: RecordedCluster,
        parameter_count: int,
        history: HistoryWriter,
        testbed: Testbed | None = None,
    ) -> None:
        self._scenario = cluster.scenario
        self._cluster = cluster
        self._parameter_count = parameter_count
        self._testbed = testbed
        self._history = history
        self._frozen_directory = cluster.directory / "frozen"
        self._links: dict[str, AccessLink] = {}  # By account id.
        self._vanishing_plans: list[AccountPlan] = []
        self._plans: dict[str, list[AccountPlan]] = {}  # By process name.

    async def aclose(self) -> None:
        for account_id, link in self._links.items():
            self._history.write_record(DownloadCounted(account_id, link.download_byte_count))
            await link.close()

    async def start_actors(self, relative_plans: Sequence[AccountPlan]) -> None:
        prepare_for_many_connections()  # Each contributor's link has its own listeners.
        if relative_plans:
            async with NetworkClient(self._cluster.invite, timeout_s=math.inf) as client:
                await fetch_frozen_blobs(client, self._frozen_directory)
        plans = [await self._attach_account(plan) for plan in relative_plans]
        for name, honest_plans in group_honest_plans(plans).items():
            if self._testbed is None or self._scenario.dataset is not None:
                self._start_actor(name, honest_plans)
            else:
                self._start_honest_node(self._testbed, *honest_plans)
        self._vanishing_plans = [plan for plan in plans if plan.behavior == VANISH]
        cheater_plans = [plan for plan in plans if plan.behavior not in (HONEST, VANISH)]
        for index in range(count := min(self._count_cheater_processes(), len(cheater_plans))):
            name = f"cheaters-{index}" if index else "cheaters"
            self._start_actor(name, cheater_plans[index::count])

    def _count_cheater_processes(self) -> int:
        """With one, the cheaters of a fast chain on real data fall behind, and get no turns."""
        population = self._scenario.population
        share = _CHEATER_COST_RATIO * population.cheater_fraction if self._scenario.dataset else 0
        machine_count = len(self._scenario.list_machines(SCRIPTED_SHARE)) or 1
        return max(round(share * population.honest_count / machine_count), 1)

    def release_vanishing_holders(self, head_version: int) -> None:
        while self._vanishing_plans and self._vanishing_plans[0].release_version <= head_version:
            plan = self._vanishing_plans.pop(0)
            self._start_actor(Path(plan.state_directory).name, [plan])

    def list_running_accounts(self) -> set[str]:
        """Return the ids of the scripted, turn-taking accounts whose process is running."""
        return {
            plan.account_id
            for name, plans in self._plans.items()
            if self._cluster.named_processes[name].poll() is None
            for plan in plans
            if plan.behavior not in (HONEST, *CHALLENGER_BEHAVIORS)
        }

    async def _attach_account(self, plan: AccountPlan) -> AccountPlan:
        """Route the account through its proxies, and return its plan with absolute paths."""
        directory, testbed = self._cluster.directory, self._testbed
        invite = testbed.create_invite(plan.share) if testbed else self._cluster.invite
        is_slow = plan.behavior == SLOW_LINK
        profile = draw_link(self._scenario, self._parameter_count, plan.seed, is_slow=is_slow)
        links = self._scenario.links
        if profile and links and (links.applies_to_cheaters or is_slow or plan.behavior == HONEST):
            link = self._links[plan.account_id] = AccessLink(profile)
            invite = replace(invite, urls=await link.start_proxies(invite.urls))
        state = StateDirectory(directory / plan.state_directory)
        state.initialize(invite)
        self._link_frozen_blobs(state.weights_directory)
        return replace(
            plan,
            state_directory=str(state.path),
            data_path=str(directory / plan.data_path),
            colluder=plan.colluder and await self._attach_account(plan.colluder),
        )

    def _link_frozen_blobs(self, weights_directory: Path) -> None:
        """A real device downloads them before it takes a ticket. The links share the page cache."""
        for path in self._frozen_directory.glob("*.frozen"):
            weights_directory.mkdir(exist_ok=True)
            (weights_directory / path.name).hardlink_to(path)

    def _start_honest_node(self, testbed: Testbed, plan: AccountPlan) -> None:
        """With faults, the testbed owns the process, and restarts it."""
        name, cluster, directory = plan.share, self._cluster, Path(plan.state_directory)
        command = cluster.prepare_client(name, _ACTOR_MODULE, self._create_config(name, [plan]))
        environment = self._scenario.create_training_environment()
        spawn = functools.partial(cluster.start_process, name, environment=environment)
        node = testbed.add_node(NodeRole.HONEST, plan.seed, command, spawn, directory)
        node.account_id = plan.account_id
        node.start_if_due()

    def _start_actor(self, name: str, plans: list[AccountPlan]) -> None:
        self._plans[name] = plans
        self._cluster.start_client(name, _ACTOR_MODULE, self._create_config(name, plans))

    def _create_config(self, name: str, plans: list[AccountPlan]) -> ActorConfig:
        return ActorConfig(
            name=name,
            task=self._scenario.get_network_task(),
            is_pool_member=self._scenario.dataset is not None and plans[0].behavior == HONEST,
            min_step_s=self._scenario.min_step_seconds,
            slot_pipe_path=str(self._testbed.slot_pipe_path) if self._testbed else None,
            accounts=tuple(plans),
        )
