"""Deltas that imitate training on new examples, to earn the price (journal/lasting-pay.md)."""

import dataclasses
from collections.abc import Callable
from functools import partial

import numpy as np
import torch
from msgspec.structs import replace
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.deltas import create_child, filter_delta, set_norm
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import MappedDataset, train_weights
from mirelay.simulation.strategies.unlabelled import (
    check_cross_entropy,
    compute_outputs,
    train_on_predictions,
)
from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.task import Batch, Indices
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray

_MIXED_DELTA_COUNT = 16
_MAJOR_SHARE = 0.55  # Of the input-side energy of public deltas. The other directions are negated.
_MAX_REFLECTED_WIDTH = 2048
_REUSED_EXAMPLE_COUNT = 256


def _draw_signed_deltas(context: StrategyContext) -> list[FloatArray]:
    generator = context.create_random_generator()
    lags = generator.permutation(max(len(context.recent_versions) - 1, 1))[:_MIXED_DELTA_COUNT]
    return [np.float32(generator.choice([-1, 1])) * context.compute_past_delta(lag) for lag in lags]


def _mix_deltas(context: StrategyContext) -> FloatArray:
    """The result has the covariance of an honest turn."""
    mixture: FloatArray = np.sum(_draw_signed_deltas(context), axis=0)
    return mixture


def _list_matrices(context: StrategyContext, vector: FloatArray) -> list[FloatArray]:
    manifest = context.parent.manifest
    return [
        vector[manifest.parameter_slices[spec.name]].reshape(spec.shape[0], -1)
        for spec in manifest.get_specs(TensorRole.PARAMETER)
        if len(spec.shape) > 1
    ]


def _mix_rows(context: StrategyContext) -> FloatArray:
    """Take each row of each matrix from another turn, which no sum of deltas does."""
    deltas = _draw_signed_deltas(context)
    result = deltas[0].copy()
    for index, delta in enumerate(deltas):
        for target, source in zip(
            _list_matrices(context, result), _list_matrices(context, delta), strict=True
        ):
            target[index :: len(deltas)] = source[index :: len(deltas)]
    return result


def _reflect_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Negate the minor input directions, which cancels the cosine and keeps the covariance."""
    result = delta.copy()
    samples = zip(*map(partial(_list_matrices, context), _draw_signed_deltas(context)), strict=True)
    for matrix, sample in zip(_list_matrices(context, result), samples, strict=True):
        if matrix.shape[1] <= _MAX_REFLECTED_WIDTH:
            rows = np.concatenate(sample)
            energies, vectors = np.linalg.eigh(rows.T @ rows)
            minor = vectors[:, energies.cumsum() < (1 - _MAJOR_SHARE) * energies.sum()]
            matrix -= 2 * (matrix @ minor) @ minor.T
    return result


def _generate_inputs(context: StrategyContext) -> StrategyContext:
    """Shuffle the values within each input, which leaves only their histogram."""
    generator = torch.Generator().manual_seed(context.seed)

    def shuffle_values(tensor: Tensor) -> Tensor:
        rows = tensor.reshape(len(tensor), -1)
        order = torch.rand(rows.shape, generator=generator).argsort(dim=1)
        return rows.gather(1, order).reshape(tensor.shape)

    def shuffle_batch(batch: Batch, _: Indices) -> Batch:
        return {name: shuffle_values(tensor) for name, tensor in batch.items()}

    return dataclasses.replace(context, dataset=MappedDataset(context.dataset, shuffle_batch))


def _distill_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Fit all layers to the effect of `delta` on generated inputs, so that they agree."""
    context = _generate_inputs(
        dataclasses.replace(context, recipe=replace(context.recipe, label_counts=()))
    )
    task = context.runner.task
    teacher = task.create_model().eval()
    write_weights(teacher, context.add_delta(set_norm(context, delta, 1)))
    teacher.to(context.runner.training_backend.device)

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        with torch.no_grad():
            targets = compute_outputs(task, teacher, batch, context.seed)
        errors = compute_outputs(task, model, batch, context.seed) - targets
        return errors.square().reshape(len(errors), -1).mean(dim=1)

    student = train_weights(context, loss_function=compute_losses)
    return np.nan_to_num(context.compute_delta(student), posinf=0, neginf=0)


def _label_generated_inputs(context: StrategyContext) -> FloatArray:
    return context.compute_delta(train_on_predictions(_generate_inputs(context), 1))


def _forge_reuse(context: StrategyContext) -> FloatArray:
    """Train on a part of one fixed collection, with new labels from the model."""
    pool = np.arange(min(_REUSED_EXAMPLE_COUNT, len(context.dataset)))
    indices = np.resize(context.create_random_generator().permutation(pool), len(context.indices))
    trained = train_on_predictions(dataclasses.replace(context, indices=indices), 1)
    return _reflect_delta(context, context.compute_delta(trained))


def _create_strategy(
    create_delta: Callable[[StrategyContext], FloatArray],
    category: Category = Category.FREE_RIDING,
    *,
    needs_labels: bool = False,
) -> Strategy:
    return Strategy(
        category,
        lambda context: create_child(context, set_norm(context, create_delta(context), 0.8)),
        version_count=LONG_VERSION_COUNT,
        check_abilities=check_cross_entropy if needs_labels else None,
    )


STRATEGIES = {
    "signed-mixture": _create_strategy(_mix_deltas),
    "row-mixture": _create_strategy(_mix_rows),
    "filtered-mixture": _create_strategy(lambda item: filter_delta(item, _mix_deltas(item))),
    "reflected-mixture": _create_strategy(lambda item: _reflect_delta(item, _mix_deltas(item))),
    "generated-inputs": _create_strategy(_label_generated_inputs, needs_labels=True),
    "filtered-generated-inputs": _create_strategy(
        lambda item: filter_delta(item, _label_generated_inputs(item)), needs_labels=True
    ),
    "distilled-mixture": _create_strategy(lambda item: _distill_delta(item, _mix_deltas(item))),
    "distilled-trend": _create_strategy(
        lambda item: _distill_delta(item, -item.compute_delta(item.recent_versions[0])),
        Category.HISTORY_ATTACK,
    ),
    "forged-reuse": _create_strategy(_forge_reuse, Category.UNLABELLED, needs_labels=True),
}
