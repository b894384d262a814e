"""Scores a turn by the slope of the secret loss along the new part of its delta.

journal/pay-score.md compares the alternatives.
"""

import dataclasses
import math
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch.utils.dlpack import from_dlpack

from mirelay.protocol.pay import LEVEL_MICROS, convert_to_score_micros
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices, LossFunction
from mirelay.tasks.training.optimizers import needs_filtered_score
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.delta_history import (
    FILTERED_POWER,
    METRIC_POWERS,
    WHITENED_POWER,
    DeltaHistory,
)
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.secret_gradient import SecretGradient, compute_secret_gradient
from mirelay.validation.secret_sample import evaluate_parts
from mirelay.weights.model_weights import FloatArray, Weights

_SAMPLE_SIZE = 64
_RECENT_VERSION_COUNT, _MAX_RELATED_COUNT = 16, 512
_MIN_SKETCH_DEVIATIONS = 4.0  # Of the cosine of a further direction. Each adds error to a score.
_RIDGE = 0.001  # Added to the Gram matrix of unit deltas, which may be linearly dependent.
_MAX_COSINE, _MAX_SPAN_COSINE = 0.85, 0.95
_MAX_FILTERED_SPAN_COSINE = 0.6  # Sketches in an earlier metric explain less of an old sum.
_MIN_DEVIATION_SHARE = 0.5  # Of the reference turn's. A smaller one lowers the score in proportion.
_PARENT_STANDARD_ERRORS = 1.5
_MIN_OWN_EXAMPLE_COUNT, _OWN_ANCHOR_SHARE = 1024, 0.25
_CONCLUSIVE_SCORE_MICROS = 7 * LEVEL_MICROS  # Noise reaches it in 0.1% of the turns.
_MIN_SIZE_RATIO, _MAX_SIZE_RATIO = 1 / 64, 8


class Measurement(NamedTuple):
    """Never published. Slopes are first-order decreases of the mean secret loss."""

    cosine: float
    """The largest with any earlier delta, times any stored power of the metric."""
    span_cosine: float
    """With the span of the recent and the undone ones."""
    slope: float
    repeated_slope: float
    """Along the projection of the delta on that span, and on the related directions."""
    projection_error: float
    parent_slope: float
    deviation: float
    """Of one example's slope at the anchor. The next two are at a parent, where it is larger."""
    parent_deviation: float
    reference_deviation: float
    example_count: int
    max_span_cosine: float = _MAX_SPAN_COSINE
    norm_ratio: float = 1.0
    """Of the delta to the reference turn's."""

    def compute_size_percent(self) -> int:
        """Return how much the delta changes the losses, in percent of the reference turn.

        It is rounded to a power of sqrt(2), which bounds what it reveals of the secret examples.
        """
        ratio = self.parent_deviation / self.reference_deviation if self.reference_deviation else 1
        if not ratio >= _MIN_SIZE_RATIO:  # Also NaN.
            return 0
        return round(100 * math.sqrt(2) ** round(2 * math.log2(min(ratio, _MAX_SIZE_RATIO))))

    def compute_score_micros(self, *, includes_size: bool = False) -> int:
        """A small size lowers the score only as far as the delta's norm does not explain it.

        Otherwise short turns would score like noise, and the ledger would suspend pay.
        """
        error = math.hypot(self.deviation / math.sqrt(self.example_count), self.projection_error)
        is_new = self.cosine < _MAX_COSINE and self.span_cosine < self.max_span_cosine
        if not (is_new and self.deviation > 0):
            return 0
        # The gradient predates the latest turns, so it also favours any imitation of their effect.
        margin = _PARENT_STANDARD_ERRORS * self.parent_deviation / math.sqrt(_SAMPLE_SIZE)
        slope = min(self.slope - self.repeated_slope, self.parent_slope + margin)
        share = _MIN_DEVIATION_SHARE * (1 if includes_size else min(self.norm_ratio, 1))
        if self.parent_deviation < (minimum := share * self.reference_deviation):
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
    If pay requires many more examples, a slope that is already conclusive is extrapolated to them.
    """
    arguments = runner, secret_data, history, limits, metric, parent_version, parent, child
    measure_delta = partial(_measure_delta, *arguments, generator, recipe)
    turn_size = limits.step_count * recipe.batch_size if recipe else 0
    if recipe is None or recipe.is_preconditioned or turn_size < _MIN_OWN_EXAMPLE_COUNT:
        return measure_delta(gradient)
    anchor = interpolate_weights(parent, gradient.anchor, _OWN_ANCHOR_SHARE)
    compute_gradient = partial(compute_secret_gradient, runner, anchor, secret_data, generator)
    first_count = max(turn_size // 4, _MIN_OWN_EXAMPLE_COUNT)
    count = min(max(first_count, gradient.min_example_count), gradient.example_count)
    if 2 * first_count < count:
        measurement = measure_delta(compute_gradient(example_count=first_count))
        if measurement.compute_score_micros() >= _CONCLUSIVE_SCORE_MICROS:
            return measurement._replace(example_count=count)
    return measure_delta(compute_gradient(example_count=count))


def _measure_delta(
    runner: ModelRunner,
    secret_data: Dataset,
    history: DeltaHistory,
    limits: GateLimits,
    metric: Metric,
    parent_version: int,
    parent: Weights,
    child: Weights,
    generator: np.random.Generator,
    recipe: RecipeSettings | None,
    gradient: SecretGradient,
) -> Measurement:
    delta = child.parameters - parent.parameters
    signature = history.create_signature(delta)
    is_filtered = recipe is not None and needs_filtered_score(runner.task, recipe, metric.manifest)
    delta = filter_delta(metric, delta) if is_filtered else delta
    sketch = history.project_vector(metric.multiply_vector(delta, WHITENED_POWER).numpy())
    basis, related = _load_bases(history, sketch, signature, parent_version, is_filtered)
    span_norm = float(np.linalg.norm(_project_on_span(basis, sketch)))
    repeated = _project_on_span(basis + related, sketch)
    repeated_norm = float(np.linalg.norm(repeated))
    whitened = history.project_gradient(metric, gradient.calibrated)
    collision_rate = 1 / len(whitened) - 1 / len(delta)

    def measure_slopes(origin: Weights, compute_losses: LossFunction, indices: Indices) -> Losses:
        seed = int(generator.integers(1 << 62))

        def compute_slopes(step: float, part: Indices) -> Losses:
            masks, losses = torch.Generator(), []
            for scale in np.float32(-step), np.float32(step):
                masks.manual_seed(seed)
                results = runner.map_batches(
                    dataclasses.replace(origin, parameters=origin.parameters + scale * delta),
                    runner.load_batches(secret_data, part),
                    lambda model, batch: compute_losses(model, batch, masks),
                )
                losses.append(torch.cat(results).double())
            return (losses[0] - losses[1]).nan_to_num(0, 0, 0).numpy()

        # No gate has evaluated these weights, so their author can make the task raise on them.
        try:
            parts = evaluate_parts(partial(compute_slopes, 0.5), indices)
        except Exception:  # noqa: BLE001 - Without the delta, an error is the validator's.
            parts = evaluate_parts(partial(compute_slopes, 0.0), indices)
        return np.concatenate([[0.0] if slopes is None else slopes for _, slopes in parts])

    # The few examples that a good model gets wrong have most of the variance, and a plain sample
    # can miss all of them (journal/bugs/F1250-standard-error-of-rare-errors.md).
    hardest, others = np.split(gradient.indices, [_SAMPLE_SIZE])
    indices = np.append(hardest, generator.permutation(others)[:_SAMPLE_SIZE])
    slopes = measure_slopes(gradient.anchor, gradient.compute_losses, indices)
    counts = np.repeat([len(hardest), len(others)], _SAMPLE_SIZE)
    indices = generator.permutation(len(secret_data))[:_SAMPLE_SIZE]
    parent_slopes = measure_slopes(parent, runner.task.compute_losses, indices)
    # A Euclidean filter keeps the steep directions that all honest deltas share.
    has_filtered_limit = is_filtered and not metric.is_euclidean
    return Measurement(
        cosine=history.estimate_max_cosine(signature, parent_version),
        span_cosine=span_norm / (float(np.linalg.norm(sketch)) or 1),
        slope=-float(gradient.calibrated @ delta),
        repeated_slope=-float(whitened @ repeated),
        projection_error=repeated_norm * math.sqrt(collision_rate * float(whitened @ whitened)),
        parent_slope=float(parent_slopes.mean()),
        deviation=math.sqrt(np.cov(slopes, aweights=counts)),
        parent_deviation=float(parent_slopes.std()),
        reference_deviation=limits.slope_deviation,
        example_count=gradient.example_count,
        max_span_cosine=_MAX_FILTERED_SPAN_COSINE if has_filtered_limit else _MAX_SPAN_COSINE,
        norm_ratio=metric.compute_delta_norm(parent, child) / limits.reference_norm,
    )


def filter_delta(metric: Metric, delta: FloatArray) -> FloatArray:
    """Return `delta` times the inverse metric, with the norm of `delta`.

    A few steep directions, common to all turns, dominate a delta of SGD or Muon. The inverse
    metric exposes what its examples add (journal/plateau-pay.md).
    """
    direction, norm = metric.multiply_vector(delta, -1), metric.compute_norm(from_dlpack(delta))
    return direction.mul_(norm / (metric.compute_norm(direction) or 1)).numpy()


def _load_bases(
    history: DeltaHistory,
    sketch: FloatArray,
    signature: bytes,
    parent_version: int,
    is_filtered: bool,
) -> tuple[list[FloatArray], list[FloatArray]]:
    """Return the scored directions of the recent and the undone deltas, and the related directions.

    These are all powers of the newest deltas, and any other that correlates with `sketch`.
    """
    compared = history.list_recent_versions(parent_version)
    newest = compared[:_RECENT_VERSION_COUNT]
    undone = history.find_nearest_undone(signature, parent_version)
    scored_power = FILTERED_POWER if is_filtered else WHITENED_POWER
    scored_versions = {*(compared if is_filtered else newest), *undone}
    min_product = _MIN_SKETCH_DEVIATIONS * float(np.linalg.norm(sketch)) / math.sqrt(len(sketch))
    basis, related = [], []
    for power in METRIC_POWERS:
        for version, row in history.load_directions(sorted({*compared, *undone}), power).items():
            if power == scored_power and version in scored_versions:
                basis.append(row)
            elif (product := abs(float(row @ sketch))) > min_product or version in newest:
                related.append((product, row))
    related.sort(key=lambda item: -item[0])
    return basis, [row for _, row in related[: min(history.max_basis_size, _MAX_RELATED_COUNT)]]


def _project_on_span(rows: list[FloatArray], sketch: FloatArray) -> FloatArray:
    basis = np.array(rows, np.float32).reshape(-1, len(sketch))
    gram = basis @ basis.T + _RIDGE * np.eye(len(basis))
    projection: FloatArray = np.linalg.solve(gram, basis @ sketch) @ basis
    return projection
