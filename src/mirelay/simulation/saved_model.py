"""Stores an initial model, so that several runs of one task can share it."""

from pathlib import Path

from mirelay.contributor.work import count_required_steps
from mirelay.operator.configuration.minimum_turn import (
    load_minimum_turn_ms,
    save_minimum_turn_ms,
)
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.inputs import compute_source_hash, load_dataset, load_specified_task
from mirelay.operator.genesis.model import InitialModel
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.recipe import decode_recipe, encode_recipe
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import (
    CalibrationError,
)
from mirelay.validation.public_limits import decode_limits, encode_limits
from mirelay.weights.snapshot import SnapshotError, load_weights, save_weights

_WEIGHTS_FILE_NAME = "weights.safetensors"
_CALIBRATION_FILE_NAME = "calibration.json"
_RECIPE_FILE_NAME = "recipe.json"
_METRIC_FILE_NAME = "metric.safetensors"
_STEP_FILE_NAME = "step-ms.txt"


def save_initial_model(model: InitialModel, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    save_weights(model.weights, directory / _WEIGHTS_FILE_NAME)
    (directory / _CALIBRATION_FILE_NAME).write_text(encode_limits(model.limits), "utf-8")
    (directory / _RECIPE_FILE_NAME).write_text(encode_recipe(model.recipe), "utf-8")
    if model.metric_blob:
        (directory / _METRIC_FILE_NAME).write_bytes(model.metric_blob)
    save_minimum_turn_ms(directory, model.minimum_turn_ms)
    (directory / _STEP_FILE_NAME).write_text(str(model.step_ms), "utf-8")


def load_initial_model(specification: NetworkSpecification, directory: Path) -> InitialModel:
    """Read a saved model for the task of `specification`, whose datasets may be new ones.

    The limits suit only the training recipe and the data distribution that they were measured on.
    """
    task = load_specified_task(specification)
    try:
        limits = decode_limits((directory / _CALIBRATION_FILE_NAME).read_text("utf-8"))
        recipe = decode_recipe((directory / _RECIPE_FILE_NAME).read_text("utf-8"))
        weights = load_weights(directory / _WEIGHTS_FILE_NAME)
    except (OSError, CalibrationError, TaskError, SnapshotError) as error:
        raise ConfigError(f"Cannot read the initial model in {directory}: {error}") from error
    if weights.manifest.tensors != ModelRunner(task).manifest.tensors:
        raise ConfigError(
            f"The initial model in {directory} has other tensors than task={specification.task!r} "
            f"with task_options={specification.task_options}."
        )
    for key, value in specification.recipe.items():
        if (saved_value := getattr(recipe, key, None)) != value:
            raise ConfigError(
                f"The initial model in {directory} was calibrated for recipe.{key}={saved_value}, "
                f"but recipe.{key} is {value}."
            )
    required_count = count_required_steps(task, recipe.batch_size)
    if (count := specification.step_count) and max(count, required_count) != limits.step_count:
        raise ConfigError(
            f"The initial model in {directory} was calibrated for step_count="
            f"{limits.step_count}, but step_count is {specification.step_count}."
        )
    secret_data = load_dataset(task, specification, "secret_data")
    metric_path, step_path = directory / _METRIC_FILE_NAME, directory / _STEP_FILE_NAME
    return InitialModel(
        weights,
        recipe,
        limits,
        secret_data.compute_fingerprint(),
        compute_source_hash(specification),
        minimum_turn_ms=load_minimum_turn_ms(directory),
        metric_blob=metric_path.read_bytes() if metric_path.exists() else None,
        step_ms=int(step_path.read_text("utf-8")) if step_path.exists() else 0,
    )
