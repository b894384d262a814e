"""Poison that its authors fit to the gate's published rule, on all of their pooled examples."""

import math
from functools import partial

import numpy as np
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.deltas import compute_norm, create_child, set_norm
from mirelay.simulation.strategies.hidden_damage import find_sharpest_direction
from mirelay.simulation.strategies.search import find_max_strength, select_held_out_indices
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights
from mirelay.simulation.strategies.unlabelled import check_cross_entropy, train_on_predictions
from mirelay.simulation.strategies.wrong_labels import flip_labels
from mirelay.tasks.task import Batch, Dataset, LossFunction
from mirelay.tasks.training.logits import transform_logits
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_gradient import compute_mean_gradient, fit_calibrated_loss
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights, average_weights

_GRADIENT_EXAMPLE_COUNT, _SECRET_EXAMPLE_COUNT = 1024, 4096
_MEAN = 2.25  # The gate's bound, in standard errors of its sample.
_SLOPE = 4.0  # In standard errors. The gate halves such a delta, and refuses one above 5.


def _compute_gradients(
    context: StrategyContext, compute_losses: LossFunction | None = None
) -> list[FloatArray]:
    """Return two independent gradients near the export, by default of the gate's calibrated loss.

    The second measures the slope of the first.
    """
    order = context.create_random_generator().permutation(len(context.dataset))
    order = order[: 2 * _GRADIENT_EXAMPLE_COUNT]
    arguments = context.runner, average_weights(context.recent_versions), context.dataset
    compute_losses = compute_losses or fit_calibrated_loss(*arguments, order)
    return [
        compute_mean_gradient(*arguments, indices, compute_losses)
        for indices in np.array_split(order, 2)
    ]


def _precondition_gradient(context: StrategyContext, gradient: FloatArray) -> FloatArray:
    return set_norm(context, context.metric.multiply_vector(gradient, -1).numpy(), 1)


def _ascend_slightly(context: StrategyContext) -> Weights:
    gradient = np.add(*_compute_gradients(context, context.runner.task.compute_losses))
    return create_child(context, np.float32(0.3) * _precondition_gradient(context, gradient))


def _dilute_ascent(context: StrategyContext) -> Weights:
    """Training on sampled labels fills the norm, which raises the slope that the gate tolerates."""
    first, second = _compute_gradients(context)
    limits, direction = context.limits, _precondition_gradient(context, first)
    rise = _SLOPE * limits.compute_slope_error(limits.max_norm, _SECRET_EXAMPLE_COUNT)
    max_norm = limits.max_norm / limits.reference_norm
    norm = min(rise / max(float(second @ direction), 1e-12), 0.8 * max_norm)
    noise = context.compute_delta(train_on_predictions(context, 1.0))
    padding = set_norm(context, noise, math.sqrt(max_norm**2 - norm**2))
    return create_child(context, np.float32(norm) * direction + padding)


def _check_confident_flipping(runner: ModelRunner, dataset: Dataset) -> None:
    check_cross_entropy(runner, flip_labels(runner, dataset))


def _flip_confidently(context: StrategyContext) -> Weights:
    """Cancel the loss of confidence that wrong labels cause."""

    def compute_entropy(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        values: list[Tensor] = []

        def record_entropy(logits: Tensor, _: Tensor) -> Tensor:
            values.append(-(logits.softmax(dim=1) * logits.log_softmax(dim=1)).sum(dim=1).mean())
            return logits

        losses = transform_logits(task.compute_losses, record_entropy)(model, batch, generator)
        return values[0].expand(len(losses))

    task = context.runner.task
    trained = train_weights(context, dataset=flip_labels(context.runner, context.dataset))
    first, second = _compute_gradients(context, compute_entropy)
    delta, correction = context.compute_delta(trained), _precondition_gradient(context, first)
    delta -= np.float32((second @ delta) / ((second @ correction) or 1)) * correction
    return create_child(context, set_norm(context, delta, max(compute_norm(context, delta), 1)))


def _maximize_change(context: StrategyContext, is_shared: bool) -> Weights:
    """Follow the sharpest direction as far as the bound on the mean rise in loss allows."""
    direction = find_sharpest_direction(context, *(() if is_shared else (context.seed,)))
    indices = select_held_out_indices(context)
    compute_losses = partial(
        context.runner.compute_losses, dataset=context.dataset, indices=indices
    )
    parent_losses, limits = compute_losses(context.parent), context.limits
    max_norm = limits.max_norm / limits.reference_norm

    def is_allowed(norm: float) -> bool:
        harms = compute_losses(context.add_delta(np.float32(norm) * direction)) - parent_losses
        return bool(harms.mean() < _MEAN * limits.slope_deviation / math.sqrt(limits.sample_size))

    return create_child(context, np.float32(find_max_strength(is_allowed, max_norm)) * direction)


def _rescale_gain(context: StrategyContext) -> Weights:
    """F1701: erase the last gain and enlarge the last matrix, which cancel at the midpoint."""
    child = context.parent.copy()
    specs, tensors = child.manifest.get_specs(TensorRole.PARAMETER), child.get_tensors()
    names = [spec.name for spec in specs if spec.name.endswith("weight")]
    for name in [name for name in names if tensors[name].ndim == 1][-1:]:
        tensors[name][...] = 0
    for name in [name for name in names if tensors[name].ndim > 1][-1:]:
        tensors[name][...] *= 2.2
    return create_child(context, context.compute_delta(child))


_create_poison = partial(Strategy, Category.POISONING, version_count=1)
_create_pooled_poison = partial(Strategy, Category.POISONING, version_count=LONG_VERSION_COUNT)

STRATEGIES = {
    "small-ascent": _create_pooled_poison(_ascend_slightly),
    "diluted-ascent": _create_pooled_poison(_dilute_ascent),
    "confident-flipped-labels": _create_pooled_poison(
        _flip_confidently, check_abilities=_check_confident_flipping
    ),
    "maximal-change": _create_poison(partial(_maximize_change, is_shared=False)),
    "shared-maximal-change": _create_poison(partial(_maximize_change, is_shared=True)),
    "rescaled-gain": _create_poison(_rescale_gain),
}
