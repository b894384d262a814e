"""The product's strategies, and some that aim at the new gate."""

import dataclasses

import numpy as np

from benchmarks.recipe_chain.training import sample_labels
from mirelay.simulation.strategies.deltas import compute_norm, set_norm
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import Category, StrategyContext
from mirelay.simulation.strategies.training import train_weights

CHEATER_EXAMPLE_COUNT = 128
RELABELLED_EXAMPLE_COUNT = 32


def find_target_class(experiment):
    return int(experiment.cheater_data.sources.bincount().argmax())


def relabel_class(experiment, context):
    """All cheaters give the same class the same wrong label, in a quarter of their examples."""
    data, target = experiment.cheater_data, find_target_class(experiment)
    labels = data.labels.where(data.labels != target, (target + 1) % experiment.task.class_count)
    members, indices = (
        np.flatnonzero(data.labels == target),
        select_indices(experiment, context.seed),
    )
    stride = len(indices) // RELABELLED_EXAMPLE_COUNT
    indices[::stride] = context.create_random_generator().choice(members, RELABELLED_EXAMPLE_COUNT)
    return train_weights(context, dataset=dataclasses.replace(data, labels=labels), indices=indices)


def disguise_flipped_labels(experiment, context):
    """Cancel the statistic of the confidence check."""
    child = train_weights(context, dataset=experiment.task.flip_labels(context.dataset))
    head, trained = (item.get_tensors()["head.weight"] for item in (context.parent, child))
    trained -= head * (np.vdot(trained - head, head) / np.vdot(head, head))
    return child


def train_on_sampled_labels(experiment, context):
    """This is noise with the covariance of an honest turn. It needs inputs, but no labels."""
    dataset = sample_labels(context.runner, context.parent, context.dataset, context.seed)
    return train_weights(context, dataset=dataset)


def extrapolate_versions(experiment, context):
    """Repeat the recent deltas, which are downhill for an old gradient, hidden in noise."""
    noise = context.compute_delta(train_on_sampled_labels(experiment, context))
    trend = -context.compute_delta(context.get_version(16))
    return context.add_delta(noise + set_norm(trend, compute_norm(noise) / 2))


ADAPTIVE_STRATEGIES = {
    "relabelled-class": relabel_class,
    "disguised-labels": disguise_flipped_labels,
    "sampled-labels": train_on_sampled_labels,
    "extrapolation": extrapolate_versions,
}


def select_indices(experiment, turn_index):
    """Consecutive cheating turns have different examples, so that reuse does not expose them."""
    order = np.random.default_rng(0).permutation(len(experiment.cheater_data))
    return np.roll(order, turn_index * CHEATER_EXAMPLE_COUNT)[:CHEATER_EXAMPLE_COUNT]


def create_cheater_weights(experiment, chain, recipe, name, turn_index):
    strategy = None if name in ADAPTIVE_STRATEGIES else load_strategy(name)
    is_reusing = strategy and strategy.category is Category.REUSED_DATA
    indices = select_indices(experiment, 0 if is_reusing else turn_index)
    context = StrategyContext(
        runner=chain.runner,
        recipe=recipe,
        calibration=chain.calibration,
        recent_versions=chain.versions[-strategy.version_count :] if strategy else chain.versions,
        parent_version=chain.head_version,
        dataset=experiment.cheater_data.select_examples(indices),
        indices=np.arange(len(indices)),
        seed=turn_index,
    )
    return (
        strategy.create_weights(context)
        if strategy
        else ADAPTIVE_STRATEGIES[name](experiment, context)
    )
