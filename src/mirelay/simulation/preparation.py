"""Everything before the first process starts: datasets, calibration and the network's files."""

import asyncio
import math
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import torch
from msgspec.structs import replace

from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import CERTIFICATE_FILE, TLS_KEY_FILE, NetworkLayout
from mirelay.operator.configuration.specification import (
    LOOPBACK_HOST,
    NetworkSpecification,
    ReplicaSpecification,
)
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import write_network
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.genesis.phases import PhaseRunner, ProgressCallback
from mirelay.operator.genesis.staging import import_pretrained_model
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Role
from mirelay.protocol.tls import NodeIdentity, issue_certificate
from mirelay.protocol.types import T
from mirelay.simulation.baselines.runs import (
    BaselineInputs,
    check_reference_data,
    load_scenario_task,
)
from mirelay.simulation.data.class_directories import split_class_directories
from mirelay.simulation.data.files import (
    ContributorData,
    SplitLinker,
    SplitWriter,
    find_split_entry,
)
from mirelay.simulation.data.synthetic import SyntheticWriter
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.saved_model import load_initial_model, save_initial_model
from mirelay.simulation.scenario import (
    CLASS_TASK_NAME,
    FORGED_EVIDENCE,
    PROTOCOL_BEHAVIORS,
    SELF_CHALLENGE,
    WATCHER,
    Scenario,
)
from mirelay.simulation.strategies.registry import check_strategy, load_strategy
from mirelay.tasks.task import Task
from mirelay.tasks.training.runner import ModelRunner

DataWriter = SyntheticWriter | SplitWriter | SplitLinker

_TRIGGER_BEHAVIORS = {FORGED_EVIDENCE, SELF_CHALLENGE, WATCHER}
_TRAINING_FINGERPRINT_FILE_NAME = "training-fingerprint.txt"
# The calibration needs no address. `prepare_network` replaces this one.
_UNASSIGNED_REPLICAS = (ReplicaSpecification(port=1, internal_port=2),)


@dataclass(frozen=True)
class PreparedInputs:
    specification: NetworkSpecification
    model: InitialModel
    runner: ModelRunner
    test_data_path: Path  # Only the harness and the baselines read it.
    contributor_data: ContributorData

    @property
    def baseline_inputs(self) -> BaselineInputs:
        return BaselineInputs(
            self.model.weights,
            self.model.limits.step_count,
            self.contributor_data.collection_paths,
            self.test_data_path,
            self.specification.training_data,
        )


@dataclass(frozen=True)
class PreparedNetwork(PreparedInputs):
    layout: NetworkLayout
    deposit: int
    interval_s: float


async def run_cancellable(function: Callable[[Callable[..., None]], T]) -> T:
    """Run `function` in a thread. Its argument raises once this coroutine is cancelled."""
    is_cancelled = threading.Event()

    def check_cancellation(*_: object) -> None:
        if is_cancelled.is_set():
            raise asyncio.CancelledError

    try:
        return await asyncio.to_thread(function, check_cancellation)
    finally:
        is_cancelled.set()


async def prepare_network(
    scenario: Scenario,
    replicas: tuple[ReplicaSpecification, ...],
    directory: Path,
    model_directory: Path | None = None,
) -> PreparedNetwork:
    """A cancellation takes effect after the current batch."""

    def create_network(on_progress: ProgressCallback) -> PreparedNetwork:
        inputs = prepare_inputs(scenario, directory, model_directory, on_progress)
        if scenario.run_reference:
            check_reference_data(scenario, inputs.baseline_inputs)
        specification = replace(inputs.specification, replicas=replicas)
        layout = write_network(specification, inputs.model, directory / NETWORK_DIRECTORY_NAME)
        _certify_loopback(layout, replicas)
        parameters = derive_handoff_budget(
            specification, inputs.model.weights.manifest, inputs.model.step_ms
        ).parameters
        return PreparedNetwork(
            **vars(inputs),
            layout=layout,
            deposit=parameters.deposit,
            interval_s=parameters.interval_ms / 1000,
        )

    return await run_cancellable(create_network)


def import_scenario_model(scenario: Scenario, directory: Path) -> Scenario:
    """Convert a timm or transformers model into `directory`, as `network init` does."""
    task, dataset = scenario.task, scenario.dataset
    is_pretrained = task.pretrained_model or (task.checkpoint and Path(task.checkpoint).is_dir())
    if dataset and not dataset.is_split and is_pretrained and task.name == CLASS_TASK_NAME:
        split_class_directories(dataset, scenario.seed, split_directory := directory / "split")
        dataset = replace(dataset, is_split=True, path=str(split_directory))
        scenario = replace(scenario, dataset=dataset)
    if dataset is None or not dataset.is_split:
        return scenario
    original = NetworkSpecification(
        name="simulation",
        task=task.name,
        task_options=task.options,
        checkpoint=Path(task.checkpoint) if task.checkpoint else None,
        pretrained_model=None if task.checkpoint else task.pretrained_model,
        training_data=find_split_entry(dataset, "training"),
        secret_data=find_split_entry(dataset, "secret"),
        replicas=_UNASSIGNED_REPLICAS,
    )
    staged = import_pretrained_model(original, directory / "checkpoint.safetensors")
    checkpoint = str(staged.checkpoint) if staged.checkpoint else None
    return replace(scenario, task=replace(task, options=staged.task_options, checkpoint=checkpoint))


def create_data_writer(scenario: Scenario, task: Task, directory: Path) -> DataWriter:
    (data_directory := directory / "datasets").mkdir(parents=True, exist_ok=True)
    if scenario.dataset is None:
        return SyntheticWriter(task, scenario, data_directory)
    if scenario.dataset.is_split:
        return SplitLinker(task, scenario, scenario.dataset, data_directory)
    return SplitWriter(scenario, scenario.dataset, data_directory)


def create_specification(scenario: Scenario, writer: DataWriter) -> NetworkSpecification:
    task, checkpoint = scenario.get_network_task(), scenario.task.checkpoint
    dataset = scenario.dataset
    return NetworkSpecification(
        name="simulation",
        task=task.name,
        task_options=task.options,
        checkpoint=Path(checkpoint) if checkpoint else None,
        training_data=writer.write_unskewed_dataset("training"),
        secret_data=writer.write_unskewed_dataset("secret"),
        recipe=scenario.recipe,
        turn_seconds=scenario.turn_seconds,
        step_count=scenario.step_count,
        # Synthetic training data is unlimited, so training on it would replace the contributors.
        initial_training_seconds=dataset.initial_training_seconds if dataset else 0,
        seed=scenario.seed,
        replicas=scenario.remote_replicas or _UNASSIGNED_REPLICAS,
        validator_count=scenario.validator_count,
        parameters=scenario.parameters,
    )


def prepare_inputs(
    scenario: Scenario,
    directory: Path,
    model_directory: Path | None = None,
    on_progress: ProgressCallback = lambda progress: None,
) -> PreparedInputs:
    """Write the datasets, and train or load version 0."""
    strategy_names = sorted({*scenario.population.list_behaviors()}.difference(PROTOCOL_BEHAVIORS))
    for name in strategy_names:
        load_strategy(name)  # A misspelled name fails before the dataset is indexed.
    runner = ModelRunner(load_scenario_task(scenario, {}))
    _check_baseline_options(scenario, runner)
    writer = create_data_writer(scenario, runner.task, directory)
    specification = create_specification(scenario, writer)
    training_data = runner.task.load_dataset(specification.training_data)
    for name in strategy_names:
        check_strategy(name, runner, training_data)
    if _TRIGGER_BEHAVIORS.intersection(scenario.population.list_behaviors()):
        check_strategy("backdoor", runner, training_data)
    is_saved = model_directory is not None and model_directory.exists()
    if model_directory is not None and is_saved:
        model = load_initial_model(specification, model_directory)
    else:
        thread_count = torch.get_num_threads()
        torch.set_num_threads(scenario.calibration_thread_count or thread_count)
        try:
            model = create_initial_model(specification, PhaseRunner(on_progress))
        finally:
            torch.set_num_threads(thread_count)
        if model_directory is not None:
            save_initial_model(model, model_directory)
    if model_directory is not None and scenario.dataset is not None:
        _pin_training_data(model_directory, training_data.compute_fingerprint(), is_saved)
    # A shard covers every turn at the calibrated speed, and twice its share at the highest.
    shared_step_count = math.ceil(
        2 * model.limits.max_step_count / scenario.population.honest_count
    )
    step_count = max(model.limits.step_count, shared_step_count)
    turn_example_count = runner.count_required_examples(step_count)
    return PreparedInputs(
        specification,
        model,
        runner,
        writer.write_unskewed_dataset("test"),
        writer.write_contributor_data(turn_example_count),
    )


def _check_baseline_options(scenario: Scenario, runner: ModelRunner) -> None:
    """The baselines run last, so refuse their invalid settings before any training."""
    if scenario.pooled is not None:
        scenario.pooled.resolve_recipe(runner.task)
    options = scenario.reference.task_options
    if options and ModelRunner(load_scenario_task(scenario, options)).manifest != runner.manifest:
        raise ConfigError(f"reference.task_options={options} change the tensors of the model.")


def _pin_training_data(model_directory: Path, fingerprint: str, is_saved: bool) -> None:
    """The training set of another split overlaps the test set and the secret set of this one."""
    path = model_directory / _TRAINING_FINGERPRINT_FILE_NAME
    if not is_saved:
        path.write_text(fingerprint)
    elif not path.exists() or path.read_text() != fingerprint:
        raise ConfigError(
            f"The initial model in {model_directory} was trained on another split, which may "
            "include this run's test examples. Use one directory for each seed and dataset."
        )


def _certify_loopback(layout: NetworkLayout, replicas: tuple[ReplicaSpecification, ...]) -> None:
    """A client with a shaped link reaches a remote replica through a proxy on its own machine."""
    authority = Operator.load(layout.directory).load_authority()
    for index, replica in enumerate(replicas):
        if replica.host != LOOPBACK_HOST:
            identity = NodeIdentity("replica", index, 0)
            credentials = issue_certificate(authority, identity, [replica.host, LOOPBACK_HOST])
            directory = layout.get_node_directory(Role.REPLICA, index)
            (directory / CERTIFICATE_FILE).write_text(credentials.certificate_pem)
            (directory / TLS_KEY_FILE).write_text(credentials.private_key_pem)
