"""Sets a preconditioned recipe's rate once, from trial turns (journal/fixed-rate.md)."""

import math
import statistics

import numpy as np
from msgspec.structs import replace

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.rate_stability import is_rate_unstable
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Weights

USUAL_RATE, MAX_RATE = 1.2, 3.0

_TARGET_CHANGE = 0.025  # Of a matrix by one update, relative to its norm.
_MAX_CHANGE = 0.5  # After a far larger one, the loss can saturate and hide the harm.
_MAX_LOSS_RISE = 0.02
_MIN_RATE_SHARE, _MAX_RATE_SHARE = 1 / 4, math.sqrt(1 / 2)  # Of the rate of a failed trial.
_TURN_COUNT, _HELD_OUT_EXAMPLE_COUNT, _MAX_ATTEMPT_COUNT = 3, 256, 6
_MAX_TRIAL_STEP_COUNT = 1 << 20  # `is_rate_unstable` limits the updates.


def find_learning_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    metric: Metric,
    head: Weights,
    secret_data: Dataset,
    generator: np.random.Generator,
) -> float:
    """Raise `USUAL_RATE` if updates are tiny and larger ones help, or lower it if they harm."""
    size = min(recipe.update_example_count, len(secret_data) // 2)
    orders = [generator.permutation(len(secret_data)) for _ in range(_TURN_COUNT)]
    samples = [order[size:][:_HELD_OUT_EXAMPLE_COUNT] for order in orders]
    head_losses = np.concatenate(
        [runner.compute_losses(head, secret_data, item) for item in samples]
    )
    is_counted = np.isfinite(head_losses)

    def run_turns(trial: RecipeSettings) -> tuple[float, float]:
        """Return the median relative change of a matrix, and the relative rise of the loss."""
        changes, losses = [], []
        for order, sample in zip(orders, samples, strict=True):
            turn = order[:size]
            child = train_recipe_turn(runner, trial, [head], 0, secret_data, turn, metric=metric)
            changes += _measure_matrix_changes(head, child)
            losses.append(runner.compute_losses(child, secret_data, sample))
        before, after = head_losses[is_counted].sum(), np.concatenate(losses)[is_counted].sum()
        rise = float(after - before) / max(float(before), 1e-12)
        return statistics.median(changes or [0.0]), math.inf if math.isnan(rise) else rise

    change, rise = run_turns(replace(recipe, learning_rate=USUAL_RATE))
    rate = min(USUAL_RATE * _TARGET_CHANGE / change, MAX_RATE) if change and rise < 0 else 0
    while rate > USUAL_RATE:
        trial = replace(recipe, learning_rate=round(rate, 1))
        arguments = runner, trial, metric, head, 0, secret_data, generator
        if run_turns(trial)[1] < 0 and not is_rate_unstable(*arguments, _MAX_TRIAL_STEP_COUNT):
            return round(rate, 1)
        rate *= _MAX_RATE_SHARE
    rate = USUAL_RATE
    for _ in range(_MAX_ATTEMPT_COUNT):
        if (excess := max(math.sqrt(max(rise, 0) / _MAX_LOSS_RISE), change / _MAX_CHANGE)) <= 1:
            break
        rate *= min(max(1 / excess, _MIN_RATE_SHARE), _MAX_RATE_SHARE)
        change, rise = run_turns(replace(recipe, learning_rate=rate))
    return float(f"{rate:.2g}")


def _measure_matrix_changes(parent: Weights, child: Weights) -> list[float]:
    changes = []
    for spec in parent.manifest.get_specs(TensorRole.PARAMETER):
        span = parent.manifest.parameter_slices[spec.name]
        if len(spec.shape) > 1 and (norm := np.linalg.norm(values := parent.parameters[span])):
            changes.append(float(np.linalg.norm(child.parameters[span] - values) / norm))
    return changes
