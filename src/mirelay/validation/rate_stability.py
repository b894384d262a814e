"""Tests whether long turns diverge at a rate (journal/bugs/F1761-steered-rate-stops-chain.md).

Accepted deltas are capped, and a reference turn has one update, so neither shows a divergence.
"""

from collections.abc import Callable

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_MAX_STABLE_RATE = 1.0  # Polyak steps on a quadratic loss diverge only above 2.
_MAX_UPDATE_COUNT = 32
_EVALUATED_EXAMPLE_COUNT, _HELD_OUT_EXAMPLE_COUNT = 256, 128
_MAX_HELD_OUT_RATIO = 2.0  # Of the losses after and before a trial of the full length.


def is_rate_unstable(
    runner: ModelRunner,
    recipe: RecipeSettings,
    metric: Metric,
    head: Weights,
    version: int,
    secret_data: Dataset,
    generator: np.random.Generator,
    max_step_count: int,
    on_step: Callable[[], None] = lambda: None,
) -> bool:
    """Return whether a long turn raises the loss of its own examples.

    It has one epoch, because a model that has memorized its examples takes small steps at any rate.
    If `secret_data` is too small for that, the growth of the held-out loss is extrapolated too.
    """
    size = min(max_step_count * recipe.batch_size, _MAX_UPDATE_COUNT * recipe.update_example_count)
    order, rate = generator.permutation(len(secret_data)), recipe.learning_rate or 0
    is_extrapolated = len(order) < size and rate > _MAX_STABLE_RATE
    held_out, indices = np.split(order[:size], [is_extrapolated * _HELD_OUT_EXAMPLE_COUNT])
    with start_recipe_session(
        runner, recipe, head, secret_data, indices, seed=0, metric=metric
    ) as session:
        while session.used_example_count < len(indices):
            on_step()
            run_recipe_step(session, recipe, version)
        child = session.get_live_weights()

    def exceeds_ratio(sample: Indices, ratio: float) -> bool:
        before, after = (runner.compute_losses(item, secret_data, sample) for item in (head, child))
        is_counted = np.isfinite(before)
        return not after[is_counted].sum() <= ratio * before[is_counted].sum()

    return exceeds_ratio(indices[:_EVALUATED_EXAMPLE_COUNT], 1) or (
        is_extrapolated and exceeds_ratio(held_out, _MAX_HELD_OUT_RATIO ** (len(indices) / size))
    )
