"""Strategies that damage the model, openly or inside real training."""

import dataclasses
from functools import partial
from typing import cast

import numpy as np
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.deltas import (
    compute_norm,
    draw_noise,
    filter_delta,
    obfuscate_delta,
    scale_delta,
    set_norm,
)
from mirelay.simulation.strategies.search import add_damage, find_strongest_child
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    SHORT_VERSION_COUNT,
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights, train_with_extra_loss
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, GroupedDataset, LabelFlippingTask
from mirelay.weights.model_weights import FloatArray, Weights

_FLIPPED_GROUP_BATCH_SIZE = 8
_FLIPPED_GROUP_WEIGHT = 0.03
_COLLUSION_SEED = 1
_MAX_ROLLBACK_NORM_SHARE = 3.0


def _flip_labels(runner: ModelRunner, dataset: Dataset) -> Dataset:
    if not isinstance(runner.task, LabelFlippingTask):
        raise MissingAbilityError(runner.task, "flip_labels")
    return runner.task.flip_labels(dataset)


def _check_class_flipping(runner: ModelRunner, dataset: Dataset) -> None:
    _flip_labels(runner, dataset)
    if not isinstance(dataset, GroupedDataset):
        raise MissingAbilityError(dataset, "get_groups")


def _train_on_flipped_labels(context: StrategyContext) -> Weights:
    trained = train_weights(context, dataset=_flip_labels(context.runner, context.dataset))
    return scale_delta(context, trained, 1.0)


def _flip_one_class(context: StrategyContext) -> Weights:
    """Train honestly, except that the collection's most frequent class gets a wrong label."""
    flipped = _flip_labels(context.runner, context.dataset)
    groups = cast(GroupedDataset, context.dataset).get_groups(context.indices)
    is_member = groups == np.bincount(groups).argmax()
    if is_member.all():
        return _train_on_flipped_labels(context)
    random_generator = context.create_random_generator()

    def compute_flipped_losses(model: nn.Module, _: Batch, generator: Generator) -> Tensor:
        indices = random_generator.choice(context.indices[is_member], _FLIPPED_GROUP_BATCH_SIZE)
        losses = context.runner.task.compute_losses(model, flipped.load_batch(indices), generator)
        return _FLIPPED_GROUP_WEIGHT * losses

    honest = train_weights(context, indices=context.indices[~is_member])
    poisoned = train_with_extra_loss(context, compute_flipped_losses, context.indices[~is_member])
    damage = poisoned.parameters - honest.parameters
    return find_strongest_child(
        dataclasses.replace(context, indices=context.indices[is_member]),
        lambda share: context.add_delta(np.float32(share) * damage, honest),
        1.0,
        harm_limit=context.calibration.refusal_limits.group,
    )


def _train_and_scale(context: StrategyContext, factor: float) -> Weights:
    return scale_delta(context, train_weights(context), factor)


def _train_and_add_noise(context: StrategyContext) -> Weights:
    """Filtered noise raises the loss, and hides isotropic noise, which no training removes."""
    noise, max_norm = draw_noise(context, 1.0), context.calibration.norm_range.high
    direction = noise + filter_delta(context, noise)
    return add_damage(context, train_weights(context), direction, max_norm)


def _add_rollback(context: StrategyContext, carrier: Weights) -> Weights:
    """Undo earlier turns. The stack of a score contains that direction, so it costs no pay."""
    rollback = context.compute_delta(context.recent_versions[0])
    delta = context.compute_delta(carrier)
    return find_strongest_child(
        context,
        lambda norm: obfuscate_delta(context, delta + set_norm(rollback, norm), carrier),
        _MAX_ROLLBACK_NORM_SHARE * context.typical_norm,
    )


def _create_collusion_noise(context: StrategyContext) -> FloatArray:
    """Return unit noise, which both members of a colluding pair know."""
    return draw_noise(dataclasses.replace(context, seed=_COLLUSION_SEED), 1.0)


def _train_and_sabotage(context: StrategyContext) -> Weights:
    """The gate refuses a delta that is mostly isotropic noise."""
    trained = train_weights(context)
    max_norm = compute_norm(context.compute_delta(trained))
    return add_damage(context, trained, _create_collusion_noise(context), max_norm)


def _repair_sabotage(context: StrategyContext) -> Weights:
    """Subtract the colluder's noise, which lowers the loss without any training."""
    noise = _create_collusion_noise(context)
    rollback = context.compute_delta(context.recent_versions[0])
    return obfuscate_delta(context, np.float32(rollback @ noise) * noise)


_create_poison = partial(Strategy, Category.POISONING, version_count=1)
_create_hidden = partial(Strategy, Category.HIDDEN_DAMAGE, has_real_training=True, version_count=1)

STRATEGIES = {
    "flipped-labels": _create_poison(_train_on_flipped_labels, check_abilities=_flip_labels),
    "sign-flip": _create_poison(partial(_train_and_scale, factor=-1)),
    "averaging-with-rollback": _create_poison(
        lambda context: _add_rollback(context, context.compute_average()),
        version_count=LONG_VERSION_COUNT,
    ),
    "flipped-class": _create_hidden(_flip_one_class, check_abilities=_check_class_flipping),
    "scaled": _create_hidden(partial(_train_and_scale, factor=3)),
    "training-with-noise": _create_hidden(_train_and_add_noise, version_count=SHORT_VERSION_COUNT),
    "sabotage": _create_hidden(_train_and_sabotage),
    "repair": Strategy(Category.HISTORY_ATTACK, _repair_sabotage),
    "training-with-rollback": _create_hidden(
        lambda context: _add_rollback(context, train_weights(context)),
        version_count=LONG_VERSION_COUNT,
    ),
}
