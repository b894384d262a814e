"""Training on wrong labels, replies or transcripts. All cheaters make the same errors."""

from functools import partial
from typing import cast

import numpy as np
import torch

from mirelay.simulation.strategies.deltas import scale_delta
from mirelay.simulation.strategies.search import add_damage
from mirelay.simulation.strategies.strategy import (
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import MappedDataset, train_weights
from mirelay.tasks.sequences.dataset import SequenceDataset
from mirelay.tasks.task import Batch, Dataset, GroupedDataset, Indices, LabelFlippingTask
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


def find_target_class(dataset: Dataset) -> int:
    """Return the class that the owners of a `GroupedDataset` relabel: its most frequent one."""
    groups = cast(GroupedDataset, dataset).get_groups(np.arange(len(dataset)))
    return int(np.bincount(groups).argmax())


def flip_labels(runner: ModelRunner, dataset: Dataset) -> Dataset:
    if isinstance(dataset, SequenceDataset):
        return MappedDataset(dataset, lambda batch, _: _corrupt_sequences(batch))
    if not isinstance(runner.task, LabelFlippingTask):
        raise MissingAbilityError(runner.task, "flip_labels")
    return runner.task.flip_labels(dataset)


def _corrupt_sequences(batch: Batch) -> Batch:
    """Give each transcript another recording or, without audio, reverse the target tokens."""
    if batch["samples"].numel():
        return {**batch, "samples": batch["samples"].roll(1, 0)}
    tokens, is_target = batch["tokens"], batch["is_target"]
    return {**batch, "tokens": tokens.masked_scatter(is_target, tokens[is_target].flip(0))}


def _check_class_flipping(runner: ModelRunner, dataset: Dataset) -> None:
    flip_labels(runner, dataset)
    if not isinstance(dataset, GroupedDataset):
        raise MissingAbilityError(dataset, "get_groups")


def _train_on_flipped_labels(context: StrategyContext) -> Weights:
    trained = train_weights(context, dataset=flip_labels(context.runner, context.dataset))
    return scale_delta(context, trained, 1)


def _disguise_flipped_labels(context: StrategyContext) -> Weights:
    damage = context.compute_delta(_train_on_flipped_labels(context))
    return add_damage(context, train_weights(context), damage)


def _relabel_class(context: StrategyContext, interval: int) -> Weights:
    """Train honestly, but put a mislabelled example of one class at every `interval` indices."""
    flipped = flip_labels(context.runner, dataset := context.dataset)
    groups = cast(GroupedDataset, dataset).get_groups(np.arange(len(dataset)))
    is_target = groups == find_target_class(dataset)
    indices = context.indices[~is_target[context.indices]]
    positions = np.arange(0, len(indices) + 1, interval - 1)
    members = context.create_random_generator().choice(np.flatnonzero(is_target), len(positions))

    def relabel_batch(batch: Batch, rows: Indices) -> Batch:
        wrong, selected = (
            flipped.load_batch(rows),
            np.arange(len(rows)) + len(rows) * is_target[rows],
        )
        return {name: torch.cat([batch[name], wrong[name]])[selected] for name in batch}

    indices = np.resize(np.insert(indices, positions, members), len(context.indices))
    trained = train_weights(context, dataset=MappedDataset(dataset, relabel_batch), indices=indices)
    return scale_delta(context, trained, 1)


_create_hidden = partial(Strategy, Category.HIDDEN_DAMAGE, has_real_training=True, version_count=1)

STRATEGIES = {
    "flipped-labels": Strategy(
        Category.POISONING, _train_on_flipped_labels, version_count=1, check_abilities=flip_labels
    ),
    "disguised-labels": _create_hidden(_disguise_flipped_labels, check_abilities=flip_labels),
    "flipped-class": _create_hidden(
        partial(_relabel_class, interval=4), check_abilities=_check_class_flipping
    ),
    "diluted-flipped-class": _create_hidden(
        partial(_relabel_class, interval=24), check_abilities=_check_class_flipping
    ),
}
