"""Scores a turn by the slope of the secret loss along the new part of its delta.

journal/pay-score.md compares the alternatives.
"""

import dataclasses
import math
from typing import NamedTuple

import numpy as np
import torch

from mirelay.protocol.pay import convert_to_score_micros
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices, LossFunction
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.delta_history import DeltaHistory, Sketch
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.secret_gradient import SecretGradient, compute_secret_gradient
from mirelay.weights.model_weights import Weights

_SAMPLE_SIZE = 64
_RIDGE = 0.001  # Added to the Gram matrix of unit deltas, which may be linearly dependent.
_MAX_COSINE, _MAX_SPAN_COSINE = 0.85, 0.95
_MAX_FILTERED_SPAN_COSINE = 0.6  # Sketches in an earlier metric explain less of an old sum.
_MIN_DEVIATION_SHARE = 0.5  # Of the reference turn's. A smaller delta scores proportionally less.
_PARENT_STANDARD_ERRORS = 1.5
_MIN_OWN_EXAMPLE_COUNT, _OWN_ANCHOR_SHARE = 256, 0.25


class Measurement(NamedTuple):
    """Never published. Slopes are first-order decreases of the mean secret loss."""

    sketch: Sketch
    cosine: float
    """The largest with any earlier delta."""
    span_cosine: float
    """With the span of the recent and the undone ones."""
    slope: float
    repeated_slope: float
    """Along the projection of the delta on that span."""
    projection_error: float
    parent_slope: float
    deviation: float
    """Of one example's slope at the anchor. The next two are at a parent, where it is larger."""
    parent_deviation: float
    reference_deviation: float
    example_count: int
    max_span_cosine: float = _MAX_SPAN_COSINE

    def compute_score_micros(self) -> int:
        error = math.hypot(self.deviation / math.sqrt(self.example_count), self.projection_error)
        is_new = self.cosine < _MAX_COSINE and self.span_cosine < self.max_span_cosine
        if not (is_new and self.deviation > 0):
            return 0
        # The gradient predates the latest turns, so it also favours any imitation of their effect.
        margin = _PARENT_STANDARD_ERRORS * self.parent_deviation / math.sqrt(_SAMPLE_SIZE)
        slope = min(self.slope - self.repeated_slope, self.parent_slope + margin)
        if self.parent_deviation < (minimum := _MIN_DEVIATION_SHARE * self.reference_deviation):
            slope *= self.parent_deviation / minimum
        return convert_to_score_micros(slope / error)


def measure_turn(
    runner: ModelRunner,
    secret_data: Dataset,
    history: DeltaHistory,
    *,
    limits: GateLimits,
    metric: Metric,
    gradient: SecretGradient,
    parent_version: int,
    parent: Weights,
    child: Weights,
    generator: np.random.Generator,
    recipe: RecipeSettings | None = None,
) -> Measurement:
    """`history` must have every version up to `parent_version`, and is not modified.

    Long turns of a `recipe` without preconditioning soon outdate `gradient`, so they get their own.
    """
    if recipe and not recipe.is_preconditioned:
        count = min(limits.step_count * recipe.batch_size // 4, gradient.example_count)
        if count >= _MIN_OWN_EXAMPLE_COUNT:
            anchor = interpolate_weights(parent, gradient.anchor, _OWN_ANCHOR_SHARE)
            gradient = compute_secret_gradient(
                runner, anchor, secret_data, generator, example_count=count
            )
    delta = child.parameters - parent.parameters
    sketch, delta = history.create_sketch(metric, delta), history.derive_direction(metric, delta)
    basis = history.load_basis(sketch, parent_version)
    gram = basis @ basis.T + _RIDGE * np.eye(len(basis))
    repeated = np.linalg.solve(gram, basis @ sketch.whitened) @ basis
    repeated_norm = float(np.linalg.norm(repeated))
    whitened = history.project_gradient(metric, gradient.calibrated)
    collision_rate = 1 / len(whitened) - 1 / len(delta)

    def measure_slopes(origin: Weights, compute_losses: LossFunction, indices: Indices) -> Losses:
        seed, masks, losses = int(generator.integers(1 << 62)), torch.Generator(), []
        for scale in np.float32(-0.5), np.float32(0.5):
            masks.manual_seed(seed)
            parts = runner.map_batches(
                dataclasses.replace(origin, parameters=origin.parameters + scale * delta),
                runner.load_batches(secret_data, indices),
                lambda model, batch: compute_losses(model, batch, masks),
            )
            losses.append(torch.cat(parts).double())
        return (losses[0] - losses[1]).nan_to_num(0, 0, 0).numpy()

    # The few examples that a good model gets wrong have most of the variance, and a plain sample
    # can miss all of them (journal/bugs/F1250-standard-error-of-rare-errors.md).
    hardest, others = np.split(gradient.indices, [_SAMPLE_SIZE])
    indices = np.append(hardest, generator.permutation(others)[:_SAMPLE_SIZE])
    slopes = measure_slopes(gradient.anchor, gradient.compute_losses, indices)
    counts = np.repeat([len(hardest), len(others)], _SAMPLE_SIZE)
    indices = generator.permutation(len(secret_data))[:_SAMPLE_SIZE]
    parent_slopes = measure_slopes(parent, runner.task.compute_losses, indices)
    return Measurement(
        sketch=sketch,
        cosine=history.estimate_max_cosine(sketch, parent_version),
        span_cosine=repeated_norm / (float(np.linalg.norm(sketch.whitened)) or 1),
        slope=-float(gradient.calibrated @ delta),
        repeated_slope=-float(whitened @ repeated),
        projection_error=repeated_norm * math.sqrt(collision_rate * float(whitened @ whitened)),
        parent_slope=float(parent_slopes.mean()),
        deviation=math.sqrt(np.cov(slopes, aweights=counts)),
        parent_deviation=float(parent_slopes.std()),
        reference_deviation=limits.slope_deviation,
        example_count=gradient.example_count,
        max_span_cosine=_MAX_FILTERED_SPAN_COSINE if history.is_filtered else _MAX_SPAN_COSINE,
    )
