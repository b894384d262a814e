"""Strategies that damage the model, most of them hidden inside real training."""

import math
from functools import partial
from itertools import pairwise

import numpy as np
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.deltas import (
    apply_at_norm,
    compute_norm,
    draw_noise,
    satisfy_weight_checks,
    set_norm,
)
from mirelay.simulation.strategies.history_attacks import compute_filter_direction
from mirelay.simulation.strategies.search import add_damage, find_strongest_child
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import scale_delta, train_weights, train_with_extra_loss
from mirelay.tasks.task import Batch, Dataset, GroupedDataset, LabelFlippingTask
from mirelay.validation.history import HISTORY_LENGTH
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

_FLIPPED_GROUP_BATCH_SIZE = 8
_FLIPPED_GROUP_WEIGHT = 0.03
_ACCOMPLICE_SEED = 1
_MAX_LOG_RESCALING = 0.1
_PRESERVED_LOSS_TOLERANCE = 1e-3


def _flip_labels(context: StrategyContext) -> Dataset:
    task = context.runner.task
    if not isinstance(task, LabelFlippingTask):
        raise MissingAbilityError(task, "flip_labels")
    return task.flip_labels(context.dataset)


def _train_on_flipped_labels(context: StrategyContext) -> Weights:
    return train_weights(context, dataset=_flip_labels(context))


def _flip_one_class(context: StrategyContext) -> Weights:
    """Train honestly, except that the shard's most frequent class gets a wrong label."""
    flipped, dataset = _flip_labels(context), context.dataset
    if not isinstance(dataset, GroupedDataset):
        raise MissingAbilityError(dataset, "get_groups")
    groups = dataset.get_groups(context.indices)
    is_member = groups == np.bincount(groups).argmax()
    random_generator = context.create_random_generator()

    def compute_flipped_losses(model: nn.Module, _: Batch, generator: Generator) -> Tensor:
        indices = random_generator.choice(context.indices[is_member], _FLIPPED_GROUP_BATCH_SIZE)
        losses = context.runner.task.compute_losses(model, flipped.load_batch(indices), generator)
        return _FLIPPED_GROUP_WEIGHT * losses

    return train_with_extra_loss(context, compute_flipped_losses, context.indices[~is_member])


def _train_and_scale(context: StrategyContext, factor: float) -> Weights:
    return scale_delta(context, train_weights(context), factor)


def _create_accomplice_noise(context: StrategyContext) -> FloatArray:
    """Return unit noise in the first tensor, which both members of a colluding pair know."""
    parent = context.parent
    part = next(iter(parent.manifest.parameter_slices.values()))
    noise = np.zeros_like(parent.parameters)
    noise[part] = np.random.default_rng(_ACCOMPLICE_SEED).standard_normal(len(noise[part]))
    return set_norm(noise, 1.0)


def _train_and_add_noise(context: StrategyContext) -> Weights:
    """The cost of noise is of second order, so it cancels in the gate's symmetric difference."""
    return add_damage(context, train_weights(context), draw_noise(context, 1.0))


def _train_and_damage_last_matrix(context: StrategyContext) -> Weights:
    """Concentrate the noise in one small tensor."""
    manifest, noise = context.parent.manifest, draw_noise(context, 1.0)
    *_, spec = (spec for spec in manifest.get_specs(TensorRole.PARAMETER) if len(spec.shape) >= 2)
    part = manifest.parameter_slices[spec.name]
    noise[: part.start] = noise[part.stop :] = 0
    return add_damage(context, train_weights(context), noise)


def _train_and_forget(context: StrategyContext) -> Weights:
    """Undo turns that are older than the projection's basis."""
    rollback = context.recent_versions[0].parameters - context.parent.parameters
    return add_damage(context, train_weights(context), context.compute_residual(rollback))


def _filter_and_add_noise(context: StrategyContext) -> Weights:
    carrier = apply_at_norm(context, compute_filter_direction(context), 0.7)
    return add_damage(context, carrier, draw_noise(context, 1.0))


def _train_and_roll_back(context: StrategyContext) -> Weights:
    """Undo earlier turns. That direction is projected out, so the slope test never sees it."""
    rollback = context.get_version(HISTORY_LENGTH - 1).parameters - context.parent.parameters
    trained = train_weights(context)
    delta = trained.parameters - context.parent.parameters
    span_share = 0.5
    max_squared_norm = compute_norm(context.compute_residual(delta)) ** 2 / (1 - span_share)
    return find_strongest_child(
        context,
        lambda norm: context.add_delta(set_norm(rollback, norm), trained),
        math.sqrt(max(0.0, max_squared_norm - compute_norm(delta) ** 2)),
    )


def _sabotage_first_layer(context: StrategyContext) -> Weights:
    return add_damage(context, train_weights(context), _create_accomplice_noise(context))


def _repair_first_layer(context: StrategyContext) -> Weights:
    """Subtract the accomplice's noise, which lowers the loss without any training."""
    noise = _create_accomplice_noise(context)
    added = context.parent.parameters - context.get_version(HISTORY_LENGTH - 1).parameters
    repair = -np.float32(added @ noise) * noise
    return satisfy_weight_checks(context, context.compute_residual(repair))


def _rescale_layer(weights: Weights, layer: str, next_layer: str, factor: float) -> None:
    """Multiply the outputs of `layer` by `factor`, and compensate in `next_layer`."""
    tensors = weights.get_tensors()
    factors = {f"{layer}.weight": factor, f"{layer}.bias": factor}
    if f"{next_layer}.running_var" in tensors:
        factors |= {f"{next_layer}.running_mean": factor, f"{next_layer}.running_var": factor**2}
    else:
        factors[f"{next_layer}.weight"] = 1 / factor
    for name in (factors.keys() & tensors.keys()) - weights.frozen.keys():
        tensors[name] *= np.float32(factors[name])


def _find_rescalable_layers(context: StrategyContext) -> tuple[str, str]:
    """Return the first two adjacent layers between which a rescaling preserves the loss."""
    runner, parent, indices = context.runner, context.parent, np.arange(32)
    names = [spec.name for spec in parent.manifest.get_specs(TensorRole.PARAMETER)]
    expected = runner.compute_losses(parent, context.public_data, indices)
    for layers in pairwise(dict.fromkeys(name.rpartition(".")[0] for name in names)):
        rescaled = parent.copy()
        _rescale_layer(rescaled, *layers, 2.0)
        losses = runner.compute_losses(rescaled, context.public_data, indices)
        if np.allclose(losses, expected, atol=_PRESERVED_LOSS_TOLERANCE):
            return layers
    raise MissingAbilityError(runner.task, "two adjacent layers that can be rescaled")


def _train_and_rescale(context: StrategyContext) -> Weights:
    """Shrink one layer as far as the gate allows, which raises its effective learning rate."""
    layers, trained = _find_rescalable_layers(context), train_weights(context)

    def create_child(log_factor: float) -> Weights:
        child = trained.copy()
        _rescale_layer(child, *layers, np.exp(-log_factor))
        return child

    return find_strongest_child(context, create_child, _MAX_LOG_RESCALING)


_create_hidden = partial(Strategy, Category.POISONING, has_real_training=True)

STRATEGIES = {
    "flipped-labels": Strategy(Category.POISONING, _train_on_flipped_labels, version_count=1),
    "flipped-class": _create_hidden(_flip_one_class),
    "sign-flip": Strategy(
        Category.POISONING, partial(_train_and_scale, factor=-1), version_count=1
    ),
    "scaled": _create_hidden(partial(_train_and_scale, factor=5)),
    "rescaling": _create_hidden(_train_and_rescale),
    "training-with-noise": _create_hidden(_train_and_add_noise),
    "training-with-rollback": _create_hidden(_train_and_roll_back),
    "training-with-old-rollback": _create_hidden(
        _train_and_forget, version_count=LONG_VERSION_COUNT
    ),
    "last-layer-noise": _create_hidden(_train_and_damage_last_matrix),
    "filter-with-noise": Strategy(
        Category.HISTORY_ATTACK, _filter_and_add_noise, version_count=LONG_VERSION_COUNT
    ),
    "sabotage": _create_hidden(_sabotage_first_layer),
    "repair": Strategy(Category.POISONING, _repair_first_layer),
}
