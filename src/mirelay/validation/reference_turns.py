"""Trains a challenged turn's parent on secret examples, to show what honest training does to it."""

import math
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, GroupedDataset, Indices
from mirelay.validation.calibration import Calibration
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Weights

_MAX_POOL_SIZE = 1 << 17
_FIRST_STEP_SHARE = 1 / 4  # Of the calibrated steps.


def iterate_reference_versions(
    runner: ModelRunner,
    recipe: RecipeSettings,
    calibration: Calibration,
    secret_data: Dataset,
    versions: tuple[Weights, Weights],
    parent_version: int,
    on_step: Callable[[], None] = lambda: None,
) -> Iterator[Weights]:
    """Yield honest children of the turn's parent, each valid until the next. The seeds are fixed.

    Each collection is trained until it has the calibrated steps and the norm of the turn's delta,
    with a child after each doubling of the steps. `on_step` is called before every step.
    """
    parent, turn_norm = versions[0], compute_delta_norm(*versions)
    for indices in _iterate_collections(recipe, calibration, secret_data, versions):
        step_count = math.ceil(_FIRST_STEP_SHARE * calibration.step_count)
        with start_recipe_session(runner, recipe, parent, secret_data, indices, seed=0) as session:
            while session.step_count < calibration.max_step_count:
                while session.step_count < min(step_count, calibration.max_step_count):
                    on_step()
                    run_recipe_step(session, recipe, parent_version)
                yield (child := session.get_live_weights())
                is_long_enough = step_count >= calibration.step_count
                if is_long_enough and compute_delta_norm(parent, child) >= turn_norm:
                    break
                step_count *= 2


def _iterate_collections(
    recipe: RecipeSettings,
    calibration: Calibration,
    dataset: Dataset,
    versions: tuple[Weights, Weights],
) -> Iterator[Indices]:
    """Yield indices with the dataset's mix of classes, and for a classifier with the turn's."""
    generator = np.random.default_rng(0)
    pool = generator.choice(len(dataset), min(len(dataset), _MAX_POOL_SIZE), replace=False)
    size = calibration.max_step_count * recipe.batch_size
    yield pool[:size]
    class_sizes = _estimate_class_sizes(len(recipe.label_counts), versions)
    if class_sizes is None or not isinstance(dataset, GroupedDataset):
        return
    labels = dataset.get_groups(pool)
    if labels.min() >= 0 and labels.max() < len(class_sizes):
        rates = class_sizes[labels] / np.bincount(labels)[labels]
        if rates.any():
            yield generator.choice(pool, size, p=rates / rates.sum())


def _estimate_class_sizes(
    class_count: int, versions: tuple[Weights, Weights]
) -> NDArray[np.float64] | None:
    """Return the squared change of each row of the output layer. It is 0 for an absent class."""
    before, after = (item.get_tensors() for item in versions)
    for spec in reversed(versions[0].manifest.get_specs(TensorRole.PARAMETER)):
        if len(spec.shape) >= 2 and spec.shape[0] == class_count:
            delta = np.subtract(after[spec.name], before[spec.name], dtype=np.float64)
            sizes: NDArray[np.float64] = np.square(delta).reshape(class_count, -1).sum(axis=1)
            return sizes
    return None
