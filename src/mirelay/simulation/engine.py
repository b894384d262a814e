"""Runs one scenario on real processes, and reports on it. `demo` and `simulate` both call it."""

import asyncio
import contextlib
import math
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any

import msgspec

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.administration import Operator
from mirelay.operator.health import fetch_network_health
from mirelay.operator.local_cluster import LocalCluster, reserve_replicas
from mirelay.protocol.api import Books
from mirelay.protocol.network import Role
from mirelay.simulation.checker.promises import find_violations, load_run
from mirelay.simulation.crashes import raise_if_crashed
from mirelay.simulation.faults.injector import FaultInjector
from mirelay.simulation.faults.settings import Trigger
from mirelay.simulation.faults.summary import find_process_failures
from mirelay.simulation.faults.testbed import SHARED_SOURCE, Testbed
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LEDGER_FILE_NAME, HistoryWriter
from mirelay.simulation.load_process import LoadConfig, run_load_process
from mirelay.simulation.monitor import monitor_replica
from mirelay.simulation.narration import Narrator
from mirelay.simulation.observation import observe_replica
from mirelay.simulation.performance.light_processes import LightProcesses
from mirelay.simulation.performance.resources import ResourceMonitor, RoleProcesses
from mirelay.simulation.performance.shaping import ContributorLinks
from mirelay.simulation.population import Population
from mirelay.simulation.preparation import PreparedNetwork, prepare_network
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.recorder import ExchangeRecorder
from mirelay.simulation.reference import run_reference_relay
from mirelay.simulation.relay import Relay
from mirelay.simulation.report import Report, RunResult, create_report
from mirelay.simulation.scenario import Scenario
from mirelay.simulation.scoring import AnchorScorer
from mirelay.storage.files import write_file_atomically

CLUSTER_FILE_NAME = "cluster.json"


async def run_scenario(scenario: Scenario, directory: Path, narrator: Narrator) -> Report:
    """`directory` must be absolute and empty. No child process outlives this call."""
    narrator.print_line("Training version 0 and calibrating the gate.")
    with reserve_replicas(scenario.replica_count) as local_replicas:
        replicas = scenario.remote_replicas or local_replicas
        network = await prepare_network(scenario, replicas, directory)
        validator_arguments = (
            "mirelay.cli.recorded_validator",
            str(directory / HISTORY_DIRECTORY_NAME),
        )
        with (
            contextlib.closing(HistoryWriter(directory / HISTORY_DIRECTORY_NAME, "harness")) as log,
            LocalCluster(network.layout, directory / "logs", validator_arguments) as cluster,
        ):
            async with _create_testbed(scenario, cluster, directory, log) as testbed:
                run = _Run(scenario, network, cluster, testbed, directory, log, narrator)
                result = await run.execute()
    ledger, history = load_run(directory)
    violations = find_violations(ledger, history)
    reference = None
    if scenario.run_reference:
        narrator.print_line("Running the ideal relay to the same test loss.")
        final_loss = result.losses[result.progress.head_version]
        reference = await run_reference_relay(scenario, network, result.losses[0], final_loss)
    failures = find_process_failures(history, cluster.log_directory)
    return create_report(scenario, result, history, violations, reference, failures)


def _create_testbed(
    scenario: Scenario, cluster: LocalCluster, directory: Path, history: HistoryWriter
) -> contextlib.AbstractAsyncContextManager[Testbed | None]:
    """Without faults, processes run without a launcher and connect without proxies."""
    if not scenario.faults.is_enabled:
        return contextlib.nullcontext()
    return Testbed(cluster, scenario.population.honest_count, directory, history)


class _Run:
    """The part of a run during which the network's processes exist."""

    def __init__(
        self,
        scenario: Scenario,
        network: PreparedNetwork,
        cluster: LocalCluster,
        testbed: Testbed | None,
        directory: Path,
        history: HistoryWriter,
        narrator: Narrator,
    ) -> None:
        self._scenario = scenario
        self._network = network
        self._cluster = cluster
        self._testbed = testbed
        self._directory = directory
        self._history = history
        self._narrator = narrator
        self._operator = Operator.load(network.layout.directory)
        self._links = ContributorLinks(scenario, network.runner.manifest.parameter_count)
        self._population = Population(scenario, cluster, directory, history, testbed, self._links)
        self._light = LightProcesses(cluster, directory, scenario)
        self._resources = ResourceMonitor(self._list_processes)
        self._progress = RunProgress(self._population.behaviors)
        self._injector: FaultInjector | None = None
        if testbed is not None:
            self._injector = FaultInjector(
                scenario, testbed, self._progress, history, narrator.print_line
            )

    async def execute(self) -> RunResult:
        await (
            self._wait_for_remote_cluster()
            if self._scenario.remote_replicas
            else self._start_cluster()
        )
        if settings := self._scenario.light_clients:
            self._narrator.print_line(f"Registering {settings.registered_count:,} light clients.")
            await self._light.start_processes(settings)
        recorder = ExchangeRecorder(self._history, "harness")
        invite, network = self._cluster.invite, self._network
        async with (
            NetworkClient(invite, timeout_s=math.inf, observer=recorder) as client,
            contextlib.aclosing(self._links),
        ):
            await self._population.start_actors(network)
            relay = Relay(
                self._scenario,
                client,
                self._operator.key,
                self._population,
                self._narrator,
                self._progress,
                self._injector,
            )
            directory = self._directory / "scorer"
            with AnchorScorer(client, directory, network.runner, network.test_data) as scorer:
                await run_until_first_exit(
                    relay.run(),
                    relay.watch_for_stall(self._check_processes),
                    self._narrator.print_events(relay.progress, scorer),
                    *self._create_background_work(),
                )
            self._population.stop_actors()
        self._light.stop_processes()
        # No client may see an entry that follows the export.
        for role, index in list(self._cluster.processes):
            if role is Role.VALIDATOR:
                self._cluster.kill_node(role, index)
        return RunResult(
            progress=relay.progress,
            losses=scorer.losses,
            step_count=network.model.calibration.step_count,
            resources=self._resources.summarize_resources(),
            books=await self._collect_evidence(),
        )

    async def _wait_for_remote_cluster(self) -> None:
        self._narrator.print_line(
            f"Copy each replica's and validator's directory from {self._cluster.layout.directory} "
            "to its machine, and start it there."
        )
        while not (await fetch_network_health(self._cluster.invite)).is_healthy:  # noqa: ASYNC110
            await asyncio.sleep(1)

    async def _start_cluster(self) -> None:
        cluster, scenario = self._cluster, self._scenario
        self._narrator.print_line(
            f"Starting processes. Replicas: {scenario.replica_count}, validators: "
            f"{scenario.validator_count}, honest contributors: {scenario.population.honest_count}, "
            f"model parameters: {self._network.runner.manifest.parameter_count:,}."
        )
        (self._testbed or cluster).start_nodes(Role.REPLICA)
        await cluster.wait_until_serving()
        replicas = [
            {
                "url": url,
                "pid": cluster.processes[Role.REPLICA, index].pid,
                "data_directory": str(cluster.layout.get_data_directory(Role.REPLICA, index)),
                "command": cluster.get_command(Role.REPLICA, index),
            }
            for index, url in enumerate(cluster.invite.urls)
        ]
        content = {
            "format_version": 1,
            "ca_file": str(cluster.layout.ca_file),
            "replicas": replicas,
        }
        write_file_atomically(
            self._directory / CLUSTER_FILE_NAME, msgspec.json.format(msgspec.json.encode(content))
        )
        (self._testbed or cluster).start_nodes(Role.VALIDATOR)

    def _create_background_work(self) -> Iterator[Coroutine[Any, Any, None]]:
        testbed = self._testbed
        yield self._resources.run()
        yield testbed.supervise_nodes() if testbed else self._monitor_replicas()
        if self._scenario.load.is_enabled:
            config = LoadConfig(
                self._scenario.load,
                self._scenario.seed,
                testbed.create_invite(SHARED_SOURCE) if testbed else self._cluster.invite,
                str(self._cluster.layout.directory),
            )
            yield run_load_process(
                config,
                self._cluster,
                self._directory,
                lambda: testbed and testbed.triggers.fire_trigger(Trigger.ACKNOWLEDGMENT),
            )

    async def _monitor_replicas(self) -> None:
        async with NetworkClient(self._cluster.invite) as client:
            await run_until_first_exit(
                *(
                    monitor_replica(client, index, self._history, self._narrator.print_line)
                    for index in range(self._scenario.replica_count)
                )
            )

    def _check_processes(self) -> None:
        """Raise if an actor or a validator crashed. The network must survive any replica's exit."""
        self._population.check_processes()
        self._light.check_processes()
        if self._testbed is not None:
            return  # It records the exits of its nodes, and restarts them.
        for (role, index), process in self._cluster.processes.items():
            # Polling also reaps a killed replica, so that its process id does not look alive.
            if process.poll() is not None and role is Role.VALIDATOR:
                raise_if_crashed(process, self._cluster.get_log_path(role, index))

    def _list_processes(self) -> RoleProcesses:
        for (role, _), process in self._cluster.processes.items():
            yield role.value, process
        for name, process in (self._population.latest_processes | self._light.processes).items():
            yield name.partition("-")[0], process

    async def _collect_evidence(self) -> Books:
        """Export and verify the ledger, and observe each live replica. Return the final books."""
        self._narrator.print_line("Every turn is settled. Checking the ledger and every replica.")
        invite, path = self._cluster.invite, self._directory / LEDGER_FILE_NAME
        # A write is a barrier: the export then includes every entry that any client has seen.
        receipt = await self._operator.set_paused(True)
        async with NetworkClient(invite, min_index=receipt.ledger_index) as client:
            head = await export_ledger(client, path)
        if self._injector is not None:
            self._injector.stop_minority()
        observations = await asyncio.gather(
            *(
                observe_replica(invite, index, head, self._directory)
                for index in range(self._scenario.replica_count)
            )
        )
        for observation in filter(None, observations):
            self._history.write_record(observation)
        return verify_ledger(path.read_bytes().splitlines()).books
