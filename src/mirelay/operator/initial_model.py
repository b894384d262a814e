"""The first step of `network init`: train version 0 and calibrate the gate. Requires torch."""

import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np

from mirelay.operator.estimates import TrainingSummary
from mirelay.operator.minimum_turn import (
    fit_default_timeout,
    load_minimum_turn_ms,
    measure_minimum_turn_ms,
    save_minimum_turn_ms,
)
from mirelay.operator.specification import NetworkSpecification
from mirelay.operator.used_examples import require_disjoint_datasets
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import encode_canonical_json
from mirelay.tasks.recipe import RecipeSettings, create_recipe, decode_recipe, encode_recipe
from mirelay.tasks.registry import find_task_source, load_task
from mirelay.tasks.task import Dataset, Task, TaskError
from mirelay.validation.calibration import (
    Calibration,
    CalibrationError,
    decode_calibration,
    encode_calibration,
)
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import SnapshotError, load_weights, save_weights

if TYPE_CHECKING:
    from mirelay.tasks.runner import ModelRunner

_WEIGHTS_FILE_NAME = "weights.safetensors"
_CALIBRATION_FILE_NAME = "calibration.json"
_RECIPE_FILE_NAME = "recipe.json"
_MAX_DRY_RUN_STEP_COUNT = 128

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class InitialModel:
    """Everything in the genesis record that needs torch. Several networks can share one."""

    weights: Weights
    recipe: RecipeSettings
    calibration: Calibration
    secret_data_hash: str
    source_hash: str | None = None
    training: TrainingSummary | None = None
    minimum_turn_ms: int = 0  # Of the steps for the task's `min_example_count`.


class TrainingInputs(NamedTuple):
    runner: "ModelRunner"
    pretrained_weights: Weights | None
    training_data: Dataset
    secret_data: Dataset


def load_training_inputs(specification: NetworkSpecification) -> TrainingInputs:
    runner, pretrained = load_model(specification)
    return TrainingInputs(
        runner,
        pretrained,
        _load_dataset(runner.task, specification, "training_data"),
        _load_dataset(runner.task, specification, "secret_data"),
    )


def check_inputs(inputs: TrainingInputs) -> None:
    """Refuse datasets that are too small, or that overlap."""
    from mirelay.validation.calibrator import check_datasets  # It imports torch.

    check_datasets(inputs.training_data, inputs.secret_data)
    require_disjoint_datasets(inputs.training_data, inputs.secret_data)


def check_training(specification: NetworkSpecification) -> None:
    """Check the datasets, and run one step and one evaluation as `calibrate_model` would."""
    runner, pretrained, training_data, secret_data = inputs = load_training_inputs(specification)
    # Imported here, so that invalid settings are refused before torch loads.
    from mirelay.operator.process_check import check_new_process
    from mirelay.operator.secret_check import NonFiniteLossError, check_secret_losses
    from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session

    check_inputs(inputs)
    recipe = create_recipe(runner.task, specification.recipe, is_pretrained=pretrained is not None)
    weights = pretrained or runner.create_initial_weights(specification.seed)
    indices = np.arange(min(len(training_data), recipe.batch_size))
    with start_recipe_session(runner, recipe, weights, training_data, indices, seed=0) as session:
        run_recipe_step(session, recipe, 0)
        trained = session.take_snapshot()
        if not np.isfinite(trained.parameters).all():
            raise CalibrationError("one step on training_data produced NaN or infinity")
        try:
            check_secret_losses(runner, trained, secret_data)
        except NonFiniteLossError:  # Running statistics need more than one step.
            while session.step_count < _MAX_DRY_RUN_STEP_COUNT:
                run_recipe_step(session, recipe, 0)
            check_secret_losses(runner, trained := session.take_snapshot(), secret_data)
    check_new_process(specification, trained, secret_data.compute_fingerprint())


def calibrate_model(
    specification: NetworkSpecification, on_progress: Callable[[float], None] = lambda share: None
) -> InitialModel:
    """Calibrate the gate, then train version 0. `on_progress` receives the finished share."""
    check_inputs(inputs := load_training_inputs(specification))
    return train_initial_model(specification, inputs, on_progress)


def train_initial_model(
    specification: NetworkSpecification,
    inputs: TrainingInputs,
    on_progress: Callable[[float], None],
) -> InitialModel:
    runner, pretrained, training_data, secret_data = inputs
    from mirelay.operator.initial_training import InitialTrainer
    from mirelay.operator.secret_check import NonFiniteLossError, check_secret_losses
    from mirelay.operator.trial_turns import run_trial_turns
    from mirelay.tasks.recipe_fitting import fit_recipe
    from mirelay.validation.calibrator import calibrate_gate, check_datasets

    check_datasets(training_data, secret_data)  # Before the rate search, which can take minutes.
    parameters, seed = specification.create_uncalibrated_parameters(), specification.seed
    on_progress(0)
    with suppress(NonFiniteLossError):  # The warm-up's weights decide that.
        check_secret_losses(runner, pretrained or runner.create_initial_weights(seed), secret_data)
    recipe = fit_recipe(
        runner,
        training_data,
        specification.recipe,
        seed=seed,
        pretrained_weights=pretrained,
        selects_backend=True,
    )
    weights, calibration, warnings = calibrate_gate(
        runner,
        recipe,
        training_data=training_data,
        secret_data=secret_data,
        turn_seconds=parameters.turn_duration_ms / 1000,
        bits_per_parameter=parameters.bits_per_parameter,
        seed=seed,
        pipeline_depth=parameters.pipeline_depth,
        step_count=specification.step_count,
        initial_weights=pretrained,
        on_progress=lambda share: on_progress(share / 2),
    )
    minimum_turn_ms = measure_minimum_turn_ms(runner, recipe, weights, training_data, parameters)
    default_timeout_ms = parameters.turn_timeout_ms
    parameters = fit_default_timeout(specification, parameters, minimum_turn_ms)
    if parameters.turn_timeout_ms > default_timeout_ms:
        warnings += (
            f"turn_timeout_ms is {parameters.turn_timeout_ms} instead of {default_timeout_ms}, so "
            "that slower machines can read the task's min_example_count; a stall lasts as much "
            "longer, which a higher turn_seconds avoids",
        )
    training = None
    if max_step_count := specification.count_initial_steps(calibration.step_count):
        check_secret_losses(runner, weights, secret_data)
        # The warm-up's weights have overfitted its skewed collections, so training starts again.
        del weights
        weights, training = InitialTrainer(
            runner, recipe, training_data, secret_data
        ).train_weights(
            pretrained or runner.create_initial_weights(seed),
            np.random.default_rng(seed).permutation(len(training_data)),
            max_step_count,
            lambda share: on_progress((1 + share) / 2),
        )
    check_secret_losses(runner, weights, secret_data)
    model = InitialModel(
        weights,
        recipe,
        calibration,
        secret_data.compute_fingerprint(),
        _compute_source_hash(specification),
        training,
        minimum_turn_ms,
    )
    warnings += run_trial_turns(
        runner, model, parameters, training_data=training_data, secret_data=secret_data
    )
    if specification.public_data is not None:
        warnings += ("public_data is neither used nor published; move it into training_data",)
    for warning in warnings:
        _logger.warning("Warning: %s.", warning)
    return model


def save_initial_model(model: InitialModel, directory: Path) -> None:
    """Store the result of the warm-up, so that other networks of the same task can skip it."""
    directory.mkdir(parents=True, exist_ok=True)
    save_weights(model.weights, directory / _WEIGHTS_FILE_NAME)
    (directory / _CALIBRATION_FILE_NAME).write_text(encode_calibration(model.calibration), "utf-8")
    (directory / _RECIPE_FILE_NAME).write_text(encode_recipe(model.recipe), "utf-8")
    save_minimum_turn_ms(directory, model.minimum_turn_ms)


def load_initial_model(specification: NetworkSpecification, directory: Path) -> InitialModel:
    """Read a saved model for the task of `specification`, whose datasets may be new ones.

    The limits suit only the training recipe and the data distribution that they were measured on.
    """
    task = load_specified_task(specification)
    from mirelay.tasks.runner import ModelRunner

    try:
        calibration = decode_calibration((directory / _CALIBRATION_FILE_NAME).read_text("utf-8"))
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
    if specification.step_count not in (None, calibration.step_count):
        raise ConfigError(
            f"The initial model in {directory} was calibrated for step_count="
            f"{calibration.step_count}, but step_count is {specification.step_count}."
        )
    secret_data = _load_dataset(task, specification, "secret_data")
    return InitialModel(
        weights,
        recipe,
        calibration,
        secret_data.compute_fingerprint(),
        _compute_source_hash(specification),
        minimum_turn_ms=load_minimum_turn_ms(directory),
    )


def load_model(specification: NetworkSpecification) -> tuple["ModelRunner", Weights | None]:
    """Return the task's runner and the checkpoint's weights, after validating the recipe."""
    task, checkpoint = load_specified_task(specification), specification.checkpoint
    create_recipe(task, specification.recipe, is_pretrained=checkpoint is not None)
    from mirelay.tasks.checkpoint import load_checkpoint
    from mirelay.tasks.runner import ModelRunner

    runner = ModelRunner(task)
    if checkpoint is None:
        return runner, None
    return runner, load_checkpoint(
        runner,
        checkpoint,
        specification.seed,
        lambda: _load_dataset(task, specification, "training_data"),
    )


def load_specified_task(specification: NetworkSpecification) -> Task:
    specification.check_data_paths()
    # Other processes receive the options as JSON, so calibrate with exactly those values.
    options = msgspec.json.decode(encode_canonical_json(specification.task_options))
    return load_task(specification.task, options, specification.task_file)


def _compute_source_hash(specification: NetworkSpecification) -> str | None:
    source = find_task_source(specification.task, specification.task_file)
    return source.compute_hash() if source else None


def _load_dataset(task: Task, specification: NetworkSpecification, key: str) -> Dataset:
    try:
        return task.load_dataset(getattr(specification, key))
    except TaskError as error:
        raise ConfigError(f"{key} is invalid: {error}") from error
