"""Runs one scenario on real processes, and reports on it. `demo` and `simulate` both call it."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any

import msgspec

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.network import Role
from mirelay.simulation.actors.accounts import Accounts
from mirelay.simulation.actors.pool import PoolObserver
from mirelay.simulation.actors.population import Population
from mirelay.simulation.baselines.cache import BaselineCache
from mirelay.simulation.baselines.runs import load_test_set
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.description import RunDescription
from mirelay.simulation.faults.injector import FaultInjector
from mirelay.simulation.faults.settings import Trigger
from mirelay.simulation.faults.testbed import SHARED_SOURCE, Testbed
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LEDGER_FILE_NAME, HistoryWriter
from mirelay.simulation.light_clients.accounts import derive_key_seed
from mirelay.simulation.light_clients.prefill import (
    prefill_ledger,
    sign_registrations,
    sign_tickets,
)
from mirelay.simulation.light_clients.processes import start_light_clients, wait_for_light_clients
from mirelay.simulation.load.background_process import run_load_process
from mirelay.simulation.machines.directories import write_machine_directories
from mirelay.simulation.machines.plan import MACHINES_DIRECTORY_NAME
from mirelay.simulation.machines.stages import HARNESS_NAME, Stage, StageBarrier
from mirelay.simulation.observers.event_printer import EventPrinter
from mirelay.simulation.observers.outages import monitor_replica
from mirelay.simulation.observers.replicas import observe_replica
from mirelay.simulation.observers.scoring import VersionScorer
from mirelay.simulation.performance.resources import (
    ResourceMonitor,
    count_available_cores,
    monitor_storage,
)
from mirelay.simulation.preparation import (
    PreparedNetwork,
    import_scenario_model,
    prepare_network,
    run_cancellable,
)
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.recorder import ExchangeRecorder, get_observer_context
from mirelay.simulation.relay import Relay
from mirelay.simulation.scenario import REFERENCE_SHARE, Scenario
from mirelay.storage.files import write_file_atomically

CLUSTER_FILE_NAME = "cluster.json"
_STOP_TIMEOUT_S = 60.0


async def run_scenario(
    scenario: Scenario,
    directory: Path,
    printer: EventPrinter,
    model_directory: Path | None = None,
    baseline_directory: Path | None = None,
) -> None:
    """Leave the files that `report.load_report` reads in `directory`, which is absolute and empty.

    No child process outlives this call.
    """
    printer.print_line("Preparing version 0 and the gate's limits.")
    scenario = await asyncio.to_thread(import_scenario_model, scenario, directory)
    history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, HARNESS_NAME)
    with contextlib.closing(history), reserve_replicas(scenario.replica_count) as local_replicas:
        replicas = scenario.remote_replicas or local_replicas
        network = await prepare_network(scenario, replicas, directory, model_directory)
        runner, step_count = network.runner, network.model.limits.step_count
        description = RunDescription(
            scenario,
            runner.manifest.parameter_count,
            step_count,
            network.interval_s,
            network.contributor_data.collection_sizes,
        )
        description.save(directory)
        with RecordedCluster(scenario, directory) as cluster:
            # Otherwise processes run without a launcher and connect without proxies.
            has_local_faults = scenario.faults.is_enabled and not scenario.remote_replicas
            needs_proxies = has_local_faults or scenario.site_round_trips_ms
            testbed = Testbed(cluster, history) if needs_proxies else None
            async with testbed or contextlib.nullcontext():
                await _Run(description, network, cluster, testbed, history, printer).execute()
        cache = BaselineCache(scenario, network.baseline_inputs, baseline_directory or directory)
        if scenario.run_reference and scenario.find_machine(REFERENCE_SHARE) is None:
            printer.print_line("Running or loading the ideal relay.")
            for record in await run_cancellable(cache.obtain_reference):
                history.write_record(record)
        if scenario.pooled is not None:
            printer.print_line("Running or loading pooled training.")
            for record in await run_cancellable(cache.obtain_pooled):
                history.write_record(record)


class _Run:
    """The part of a run during which the network's processes exist."""

    def __init__(
        self,
        description: RunDescription,
        network: PreparedNetwork,
        cluster: RecordedCluster,
        testbed: Testbed | None,
        history: HistoryWriter,
        printer: EventPrinter,
    ) -> None:
        self._description = description
        self._scenario = scenario = description.scenario
        self._network = network
        self._cluster = cluster
        self._testbed = testbed
        self._directory = cluster.directory
        self._history = history
        self._printer = printer
        self._operator = Operator.load(network.layout.directory)
        self._accounts = Accounts(scenario, network, cluster.directory, history)
        self._population = Population(cluster, description.parameter_count, history, testbed)
        self._progress = RunProgress(self._accounts.behaviors)
        self._injector: FaultInjector | None = None
        if testbed is not None:
            self._injector = FaultInjector(
                scenario, testbed, self._progress, history, printer.print_line
            )

    async def execute(self) -> None:
        scenario, settings = self._scenario, self._scenario.light_clients
        if settings is not None:
            self._printer.print_line(f"Registering {settings.registered_count:,} light clients.")
            count, deposit = settings.registered_count, self._network.deposit
            registrations = sign_registrations(self._operator, count, deposit)
            tickets = sign_tickets(self._operator, settings.online_count, deposit)
            await prefill_ledger(self._network.layout, itertools.chain(registrations, tickets))
        await (
            self._wait_for_remote_cluster() if scenario.remote_replicas else self._start_cluster()
        )
        ready_paths = start_light_clients(self._cluster, derive_key_seed(self._operator))
        await wait_for_light_clients(self._cluster, ready_paths)
        invite, recorder = self._cluster.invite, ExchangeRecorder(self._history, HARNESS_NAME)
        async with NetworkClient(
            invite, ssl_context=get_observer_context(invite), timeout_s=math.inf, observer=recorder
        ) as client:
            await self._relay_and_score(client)
        self._printer.print_line("Checking the ledger and every replica.")
        await self._collect_evidence()

    async def _relay_and_score(self, client: NetworkClient) -> None:
        """Scoring would take cores from local processes, so by default it follows the run."""
        scenario, printer = self._scenario, self._printer
        plans = [plan for plan in self._accounts.plans if not scenario.find_machine(plan.share)]
        is_live = printer.shows_losses or (not plans and scenario.scoring_interval == 1)
        scorer = await self._create_scorer(client) if is_live else None
        async with contextlib.aclosing(self._population):
            await self._population.start_actors(plans)
            await self._relay_model(client, scorer)
            self._cluster.kill_clients()  # No client may see an entry that follows the export.
        printer.print_line("Every turn is settled.")
        if scorer is None:
            printer.print_line("Scoring versions on the test set.")
            scorer, head_version = await self._create_scorer(client), self._progress.head_version
            for version in (*range(0, head_version, scenario.scoring_interval), head_version):
                await scorer.score_version(version)

    async def _create_scorer(self, client: NetworkClient) -> VersionScorer:
        inputs, directory = self._network.baseline_inputs, self._directory / "scorer"
        test_set = await asyncio.to_thread(load_test_set, self._scenario, inputs)
        thread_count = 1 if self._printer.shows_losses else count_available_cores()
        return VersionScorer(client, directory, test_set, thread_count, self._history)

    async def _relay_model(self, client: NetworkClient, scorer: VersionScorer | None) -> None:
        relay = Relay(
            self._scenario,
            client,
            self._operator.key,
            self._population,
            PoolObserver(client.network_id, self._accounts.plans),
            self._network.contributor_data.expected_turn_count,
            self._printer,
            self._progress,
            self._injector,
            self._history,
        )
        await run_until_first_exit(
            relay.run(),
            relay.watch_for_stall(self._check_processes),
            self._printer.print_events(relay.progress, scorer),
            *self._create_background_work(),
        )

    async def _wait_for_remote_cluster(self) -> None:
        directory, network = self._directory, self._network
        write_machine_directories(self._description, network, self._accounts.plans, directory)
        if self._scenario.machines:
            self._printer.print_line(
                f"Copy each directory in {directory / MACHINES_DIRECTORY_NAME} to its machine, "
                "and run `mirelay simulate --machine DIRECTORY` there."
            )
        if any(network.layout.count_nodes(role) for role in Role):
            self._printer.print_line(
                f"Copy each replica's and validator's directory from {network.layout.directory} "
                "to its machine, and start it there."
            )
        while not (await fetch_network_health(self._cluster.invite)).is_healthy:  # noqa: ASYNC110
            await asyncio.sleep(1)

    async def _start_cluster(self) -> None:
        cluster, scenario = self._cluster, self._scenario
        self._printer.print_line(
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
        self._printer.print_line(f"Dashboard: {cluster.invite.urls[0]}/")
        (self._testbed or cluster).start_nodes(Role.VALIDATOR)

    def _create_background_work(self) -> Iterator[Coroutine[Any, Any, None]]:
        testbed = self._testbed
        yield ResourceMonitor(HARNESS_NAME, self._cluster.named_processes, self._history).run()
        yield monitor_storage(self._cluster, self._history)
        yield testbed.supervise_nodes() if testbed else self._monitor_replicas()
        if self._scenario.load.is_enabled:
            yield run_load_process(
                self._cluster,
                testbed.create_invite(SHARED_SOURCE) if testbed else self._cluster.invite,
                lambda: testbed and testbed.triggers.fire_trigger(Trigger.ACKNOWLEDGMENT),
            )

    async def _monitor_replicas(self) -> None:
        async with NetworkClient(self._cluster.invite) as client:
            await run_until_first_exit(
                *(
                    monitor_replica(client, index, self._history, self._printer.print_line)
                    for index in range(self._scenario.replica_count)
                )
            )

    def _check_processes(self) -> None:
        """Raise if an actor or a validator crashed. The network must survive any replica's exit."""
        self._cluster.check_clients()
        if self._testbed is not None:
            return  # It records the exits of its nodes, and restarts them.
        for (role, index), process in self._cluster.processes.items():
            # Polling also reaps a killed replica, so that its process id does not look alive.
            if process.poll() is not None and role is Role.VALIDATOR:
                self._cluster.raise_if_crashed(f"{role}-{index}")

    async def _collect_evidence(self) -> None:
        """Export the ledger, and observe each live replica that no machine observes."""
        scenario, operator, invite = self._scenario, self._operator, self._cluster.invite
        async with NetworkClient(invite) as client:
            barrier = StageBarrier(client, HARNESS_NAME, lambda _: operator.issue_voucher(1))
            if scenario.machines:
                await barrier.announce_stage(Stage.SETTLED)
                await self._wait_for_machines(barrier, Stage.CLIENTS_STOPPED)
            # A write is a barrier: the export then includes every entry that any client has seen.
            receipt = await operator.set_paused(True)
            await client.get_head(min_index=receipt.ledger_index)
            head = await export_ledger(client, self._directory / LEDGER_FILE_NAME)
            if scenario.machines:
                await barrier.announce_stage(Stage.EXPORTED)
            if self._injector is not None:
                self._injector.stop_minority()
            observations = await asyncio.gather(
                *(
                    observe_replica(invite, index, head.ledger_index, self._directory)
                    for index in range(scenario.replica_count)
                    if scenario.find_machine(f"{Role.REPLICA}-{index}") is None
                )
            )
            for observation in filter(None, observations):
                self._history.write_record(observation)
            if scenario.machines:
                await barrier.announce_stage(Stage.OBSERVED)

    async def _wait_for_machines(self, barrier: StageBarrier, stage: Stage) -> None:
        if missing_names := await barrier.wait_for_machines(
            self._scenario.machines, stage, _STOP_TIMEOUT_S
        ):
            self._printer.print_line(f"Continuing without {', '.join(missing_names)}.", "red")
