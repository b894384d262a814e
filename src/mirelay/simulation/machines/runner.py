"""Runs the share of one further machine. Only its plan and the ledger drive it."""

import asyncio
import contextlib
import math
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Role
from mirelay.simulation.actors.population import Population
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.data.subsets import DATA_PATH_VARIABLE
from mirelay.simulation.history import (
    HISTORY_DIRECTORY_NAME,
    LOG_DIRECTORY_NAME,
    HistoryWriter,
    ProcessExit,
)
from mirelay.simulation.light_clients.processes import start_light_clients
from mirelay.simulation.machines.faults import inject_faults
from mirelay.simulation.machines.plan import RESULTS_DIRECTORY_NAME, MachinePlan, save_clock_offset
from mirelay.simulation.machines.stages import HARNESS_NAME, Stage, StageBarrier
from mirelay.simulation.observers.replicas import observe_replica
from mirelay.simulation.performance.resources import ResourceMonitor, monitor_storage
from mirelay.simulation.scenario import LIGHT_SHARE, REFERENCE_SHARE, VANISH
from mirelay.tasks.compute.thread_environment import create_thread_environment

_POLL_INTERVAL_S = 0.25
_OBSERVATION_TIMEOUT_S = 900.0
_FINAL_REQUEST_TIMEOUT_S = 5.0


async def run_machine(
    directory: Path, print_line: Callable[[str], None], data_path: Path | None = None
) -> None:
    """Write `results` in `directory`, also after an error. No child process outlives this call."""
    plan = MachinePlan.load(directory)
    if (directory / HISTORY_DIRECTORY_NAME).exists():
        raise ConfigError(f"{directory} has a history already; a machine runs its share once.")
    _locate_dataset(plan, data_path)
    results_directory = directory / RESULTS_DIRECTORY_NAME
    results_directory.mkdir()
    save_clock_offset(results_directory)
    print_line(f"Machine {plan.name} runs {', '.join(plan.shares)}.")
    history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, "machine")
    (directory / LOG_DIRECTORY_NAME).mkdir()
    try:
        with (
            contextlib.closing(history),
            RecordedCluster(plan.description.scenario, directory) as cluster,
        ):
            await _Machine(plan, directory, cluster, history, print_line).run()
    finally:
        for name in (HISTORY_DIRECTORY_NAME, LOG_DIRECTORY_NAME):
            shutil.copytree(directory / name, results_directory / name)
        print_line(f"Copy {results_directory} to machines/{plan.name}/ in the run's directory.")


def _locate_dataset(plan: MachinePlan, data_path: Path | None) -> None:
    """Pass `data_path` to the child processes. Without it, they use the path of the harness."""
    settings = plan.description.scenario.dataset
    if (
        settings is None
        or settings.is_split
        or all(item.startswith((Role.REPLICA, LIGHT_SHARE)) for item in plan.shares)
    ):
        return
    if not (path := data_path or Path(str(settings.path))).exists():
        raise ConfigError(f"The dataset {path} does not exist on this machine. Pass --data PATH.")
    os.environ[DATA_PATH_VARIABLE] = str(path.absolute())


class _Machine:
    def __init__(
        self,
        plan: MachinePlan,
        directory: Path,
        cluster: RecordedCluster,
        history: HistoryWriter,
        print_line: Callable[[str], None],
    ) -> None:
        self._plan = plan
        self._scenario = plan.description.scenario
        self._directory = directory
        self._cluster = cluster
        self._history = history
        self._print_line = print_line
        self._population = Population(cluster, plan.description.parameter_count, history)
        self._exited_names: set[str] = set()

    async def run(self) -> None:
        await self._follow_stages()
        # The progress targets are shares of the ideal relay's whole run.
        if process := self._cluster.named_processes.get(REFERENCE_SHARE):
            while process.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._record_exit(REFERENCE_SHARE, process)

    async def _follow_stages(self) -> None:
        plan, invite = self._plan, self._cluster.invite
        monitor = ResourceMonitor(plan.name, self._cluster.named_processes, self._history)
        async with (
            NetworkClient(invite, timeout_s=math.inf) as client,
            contextlib.aclosing(self._population),
        ):
            barrier = StageBarrier(client, plan.name, plan.stage_vouchers.__getitem__)
            await self._start_processes()
            await run_until_first_exit(
                barrier.wait_for_stage(HARNESS_NAME, Stage.SETTLED),
                monitor.run(),
                monitor_storage(self._cluster, self._history),
                self._record_exits(),
                self._inject_faults(),
                self._release_vanishing_holders(client),
            )
            self._cluster.kill_clients()
            await barrier.announce_stage(Stage.CLIENTS_STOPPED)
            if not (replica_ids := plan.list_node_indices(Role.REPLICA)):
                return
            await barrier.wait_for_stage(HARNESS_NAME, Stage.EXPORTED)
            for index in replica_ids:
                if record := await observe_replica(invite, index, client.index, self._directory):
                    self._history.write_record(record)
        await self._serve_until_observed()

    async def _start_processes(self) -> None:
        for role in Role:
            for index in self._plan.list_node_indices(role):
                self._cluster.start_node(role, index)
        if self._plan.light_key_seed is not None:
            start_light_clients(self._cluster, self._plan.light_key_seed, self._plan.name)
        await self._population.start_actors(self._plan.accounts)
        if REFERENCE_SHARE in self._plan.shares:
            self._cluster.start_process(
                REFERENCE_SHARE,
                [sys.executable, "-m", f"{__package__}.reference_process", str(self._directory)],
                create_thread_environment(self._scenario.thread_count),
            )

    async def _inject_faults(self) -> None:
        await inject_faults(self._cluster, self._history)
        await asyncio.Event().wait()  # The harness ends the run.

    async def _record_exits(self) -> NoReturn:
        """A crash fails the report, but the other processes and machines finish the run."""
        while True:
            for name, process in self._cluster.named_processes.items():
                self._record_exit(name, process)
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _record_exit(self, name: str, process: subprocess.Popen[bytes]) -> None:
        if name not in self._exited_names and (exit_code := process.poll()):
            self._exited_names.add(name)
            self._print_line(f"{name} exited with code {exit_code}.")
            is_expected = name.startswith(VANISH) and exit_code < 0
            self._history.write_record(ProcessExit(name, exit_code, is_expected, time.monotonic()))

    async def _release_vanishing_holders(self, client: NetworkClient) -> NoReturn:
        while True:
            self._population.release_vanishing_holders((await client.get_head()).version)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _serve_until_observed(self) -> None:
        """A replica serves reads only while it has a leader, so none stops before all are read."""
        plan, scenario = self._plan, self._scenario
        shares = (f"{Role.REPLICA}-{index}" for index in range(scenario.replica_count))
        names = {scenario.find_machine(share) or HARNESS_NAME for share in shares} | {HARNESS_NAME}
        # Once the last announcement is committed, the other replicas may stop before they answer.
        with contextlib.suppress(NetworkUnavailableError):
            async with NetworkClient(
                self._cluster.invite, timeout_s=_FINAL_REQUEST_TIMEOUT_S
            ) as client:
                barrier = StageBarrier(client, plan.name, plan.stage_vouchers.__getitem__)
                await barrier.announce_stage(Stage.OBSERVED)
                await barrier.wait_for_machines(names, Stage.OBSERVED, _OBSERVATION_TIMEOUT_S)
