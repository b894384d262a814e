"""The checks of the operator's inputs, which all precede the training."""

import re

import numpy as np

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.inputs import TrainingInputs
from mirelay.operator.secret_data.secret_check import NonFiniteLossError, check_secret_losses
from mirelay.operator.secret_data.used_examples import require_disjoint_datasets
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import HASH_PATTERN
from mirelay.tasks.data.example_ids import count_shared_examples
from mirelay.tasks.task import Dataset
from mirelay.tasks.text.dataset import TextDataset
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.validation.secret_sample import MIN_SECRET_EXAMPLE_COUNT
from mirelay.weights.model_weights import Weights

MIN_TRAINING_EXAMPLE_COUNT = 256
_STATISTICS_STEP_COUNT = 128


def check_datasets(training_data: Dataset, secret_data: Dataset) -> None:
    """Refuse datasets that are too small, or that overlap."""
    for name, dataset, min_count in (
        ("secret_data", secret_data, MIN_SECRET_EXAMPLE_COUNT),
        ("training_data", training_data, MIN_TRAINING_EXAMPLE_COUNT),
    ):
        if len(dataset) < min_count:
            raise ConfigError(f"{name} has {len(dataset)} examples, expected at least {min_count}")
    # Boilerplate text is equal by chance, so only `require_disjoint_datasets` limits its overlap.
    is_text = isinstance(secret_data, TextDataset)
    if not is_text and (count := count_shared_examples(training_data, secret_data)):
        raise ConfigError(f"secret_data and training_data share {count} examples")
    require_disjoint_datasets(training_data, secret_data)


def check_fingerprint(secret_data: Dataset) -> None:
    fingerprint = secret_data.compute_fingerprint()
    if not (isinstance(fingerprint, str) and re.fullmatch(HASH_PATTERN, fingerprint)):
        raise ConfigError(
            f"compute_fingerprint returned {fingerprint!r}, expected 64 lowercase hexadecimal "
            "digits, such as those of hashlib.sha256(content).hexdigest()"
        )


def run_trial_steps(
    specification: NetworkSpecification, inputs: TrainingInputs, step_count: int = 1
) -> Weights:
    """Return the trained weights, which must be finite."""
    runner, weights, is_pretrained, training_data, _ = inputs
    recipe = create_recipe(runner.task, specification.recipe, is_pretrained=is_pretrained)
    indices = np.arange(min(len(training_data), recipe.batch_size))
    with start_recipe_session(runner, recipe, weights, training_data, indices, seed=0) as session:
        while session.step_count < step_count:
            run_recipe_step(session, recipe, 0)
        trained = session.take_snapshot()
    if not np.isfinite(trained.parameters).all():
        raise ConfigError("a step on training_data produced NaN or infinity")
    return trained


def check_secret_data(specification: NetworkSpecification, inputs: TrainingInputs) -> None:
    try:
        check_secret_losses(inputs.runner, inputs.weights, inputs.secret_data)
    except NonFiniteLossError:
        if not inputs.weights.buffers:
            raise
        # Untrained running statistics can overflow.
        trained = run_trial_steps(specification, inputs, _STATISTICS_STEP_COUNT)
        check_secret_losses(inputs.runner, trained, inputs.secret_data)
