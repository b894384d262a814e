"""Steers the learning rate by the secret loss along the chain (journal/rate-steering.md)."""

import math

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.weights.model_weights import Weights, average_weights

_MAX_MULTIPLIER = 2.0


def measure_best_scale(
    runner: ModelRunner, start: Weights, end: Weights, dataset: Dataset, indices: Indices
) -> float:
    """Return the multiple of `end - start` that minimizes a parabola through three losses."""
    start_loss, middle_loss, end_loss = (
        float(runner.compute_losses(weights, dataset, indices).mean())
        for weights in (start, average_weights([start, end]), end)
    )
    return locate_minimum(start_loss, middle_loss, end_loss)


def locate_minimum(start_loss: float, middle_loss: float, end_loss: float) -> float:
    """The losses are at the scales 0, 0.5 and 1. The result is between 0 and infinity."""
    curvature = 4 * (start_loss - 2 * middle_loss + end_loss)
    if not 0 < curvature < math.inf:
        return math.inf if end_loss < start_loss else 0.0
    return max(0.0, 0.5 + (start_loss - end_loss) / curvature)


def compute_rate_multiplier(best_scale: float, target_scale: float) -> float:
    """Return a factor between 1/2 and 2, which bounds the effect of one measurement."""
    return min(max(best_scale / target_scale, 1 / _MAX_MULTIPLIER), _MAX_MULTIPLIER)
