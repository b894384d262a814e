"""The first step of `network init`: train version 0 and calibrate the gate. Requires torch."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import encode_canonical_json
from mirelay.tasks.registry import find_task_source, load_task
from mirelay.tasks.task import Dataset, PackingTask, Task, TaskError
from mirelay.validation.calibration import Calibration
from mirelay.weights.manifest import Manifest
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import SnapshotError, load_weights, save_weights

_WEIGHTS_FILE_NAME = "weights.safetensors"
_CALIBRATION_FILE_NAME = "calibration.json"


@dataclass(frozen=True)
class InitialModel:
    """Everything in the genesis record that needs torch. Several networks can share one."""

    weights: Weights
    calibration: Calibration
    secret_data_hash: str
    source_hash: str | None = None


def calibrate_model(
    specification: NetworkSpecification, on_progress: Callable[[float], None] | None = None
) -> InitialModel:
    """Train and measure the warm-up turns. `on_progress` receives the finished share."""
    task = load_specified_task(specification)
    # Imported here, so that invalid settings are refused before torch loads.
    from mirelay.tasks.checkpoint import load_checkpoint
    from mirelay.tasks.runner import ModelRunner
    from mirelay.validation.calibrator import calibrate

    secret_data = _load_dataset(task, specification, "secret_data")
    parameters = specification.create_uncalibrated_parameters()
    runner, checkpoint = ModelRunner(task), specification.checkpoint
    weights, calibration = calibrate(
        runner,
        training_data=_load_dataset(task, specification, "training_data"),
        secret_data=secret_data,
        public_data=_load_dataset(task, specification, "public_data"),
        turn_seconds=parameters.turn_duration_ms / 1000,
        bits_per_parameter=parameters.bits_per_parameter,
        seed=specification.seed,
        step_count=specification.step_count,
        initial_weights=load_checkpoint(runner, checkpoint, specification.seed)
        if checkpoint
        else None,
        on_progress=on_progress,
    )
    return InitialModel(
        weights, calibration, secret_data.compute_fingerprint(), _compute_source_hash(specification)
    )


def save_initial_model(model: InitialModel, directory: Path) -> None:
    """Store the result of the warm-up, so that other networks of the same task can skip it."""
    directory.mkdir(parents=True, exist_ok=True)
    save_weights(model.weights, directory / _WEIGHTS_FILE_NAME)
    (directory / _CALIBRATION_FILE_NAME).write_bytes(msgspec.json.encode(model.calibration))


def load_initial_model(specification: NetworkSpecification, directory: Path) -> InitialModel:
    """Read a saved model for the task of `specification`, whose datasets may be new ones.

    The limits suit only the training recipe and the data distribution that they were measured on.
    """
    task = load_specified_task(specification)
    from mirelay.tasks.runner import ModelRunner

    try:
        calibration = msgspec.json.decode(
            (directory / _CALIBRATION_FILE_NAME).read_bytes(), type=Calibration
        )
        weights = load_weights(directory / _WEIGHTS_FILE_NAME)
    except (OSError, msgspec.DecodeError, SnapshotError) as error:
        raise ConfigError(f"Cannot read the initial model in {directory}: {error}") from error
    if weights.manifest != ModelRunner(task).manifest:
        raise ConfigError(
            f"The initial model in {directory} has other tensors than task={specification.task!r} "
            f"with task_options={specification.task_options}."
        )
    if specification.step_count not in (None, calibration.step_count):
        raise ConfigError(
            f"The initial model in {directory} was calibrated for step_count="
            f"{calibration.step_count}, but step_count is {specification.step_count}."
        )
    secret_data = _load_dataset(task, specification, "secret_data")
    return InitialModel(
        weights, calibration, secret_data.compute_fingerprint(), _compute_source_hash(specification)
    )


def load_manifest(specification: NetworkSpecification) -> Manifest:
    """Raise `TaskError` if the specification's checkpoint does not match the model."""
    task = load_specified_task(specification)
    from mirelay.tasks.checkpoint import load_checkpoint
    from mirelay.tasks.runner import ModelRunner

    runner = ModelRunner(task)
    if specification.checkpoint:
        load_checkpoint(runner, specification.checkpoint, specification.seed)
    return runner.manifest


def load_specified_task(specification: NetworkSpecification) -> Task:
    specification.check_data_paths()
    # Other processes receive the options as JSON, so calibrate with exactly those values.
    options = msgspec.json.decode(encode_canonical_json(specification.task_options))
    task = load_task(specification.task, options, specification.task_file)
    if not (specification.public_data.is_file() or isinstance(task, PackingTask)):
        raise ConfigError(
            f"public_data must be a single file, because task {specification.task!r} has no "
            f"pack_dataset: {specification.public_data}"
        )
    return task


def _compute_source_hash(specification: NetworkSpecification) -> str | None:
    source = find_task_source(specification.task, specification.task_file)
    return source.compute_hash() if source else None


def _load_dataset(task: Task, specification: NetworkSpecification, key: str) -> Dataset:
    try:
        return task.load_dataset(getattr(specification, key))
    except TaskError as error:
        raise ConfigError(f"{key} is invalid: {error}") from error
