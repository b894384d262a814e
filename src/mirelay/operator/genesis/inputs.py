"""Loads a specification's task, model and datasets. Invalid settings fail before torch loads."""

from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import encode_canonical_json
from mirelay.tasks.registry import find_task_source, load_task
from mirelay.tasks.task import Dataset, Task, TaskError
from mirelay.tasks.training.recipe import create_recipe
from mirelay.weights.model_weights import Weights

if TYPE_CHECKING:
    from mirelay.tasks.training.runner import ModelRunner


class TrainingInputs(NamedTuple):
    runner: "ModelRunner"
    weights: Weights  # The checkpoint's, or random ones.
    is_pretrained: bool
    training_data: Dataset
    secret_data: Dataset


def load_training_inputs(
    specification: NetworkSpecification, add_cost: Callable[[float], None] = lambda cost: None
) -> TrainingInputs:
    task, checkpoint = load_specified_task(specification), specification.checkpoint
    from mirelay.operator.genesis.metered_runner import MeteredRunner
    from mirelay.tasks.models.checkpoint import load_checkpoint

    runner = MeteredRunner(task, add_cost)
    training_data = load_dataset(task, specification, "training_data")
    secret_data = load_dataset(task, specification, "secret_data")
    if checkpoint is None:
        weights = runner.create_initial_weights(specification.seed)
    else:
        weights = load_checkpoint(runner, checkpoint, specification.seed, lambda: training_data)
    return TrainingInputs(runner, weights, checkpoint is not None, training_data, secret_data)


def load_specified_task(specification: NetworkSpecification) -> Task:
    """Also refuse an invalid recipe."""
    specification.check_data_paths()
    # Other processes receive the options as JSON, so this one uses exactly those values.
    options = msgspec.json.decode(encode_canonical_json(specification.task_options))
    task = load_task(specification.task, options, specification.task_file)
    create_recipe(task, specification.recipe, is_pretrained=specification.checkpoint is not None)
    return task


def compute_source_hash(specification: NetworkSpecification) -> str | None:
    source = find_task_source(specification.task, specification.task_file)
    return source.compute_hash() if source else None


def load_dataset(task: Task, specification: NetworkSpecification, key: str) -> Dataset:
    try:
        return task.load_dataset(getattr(specification, key))
    except TaskError as error:
        raise ConfigError(f"{key} is invalid: {error}") from error
