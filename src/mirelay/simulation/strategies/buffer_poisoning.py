"""Real training with BatchNorm buffers that suit the child, but break the anchor or later turns."""

from functools import partial

import numpy as np

from mirelay.simulation.strategies.search import find_strongest_child
from mirelay.simulation.strategies.strategy import (
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights
from mirelay.weights.model_weights import Weights

_VARIANCE_SUFFIX = ".running_var"
_HIDDEN_MEAN = -1e4
_INFLATED_VARIANCE = 1e36


def _list_batch_norm_layers(context: StrategyContext) -> list[str]:
    names = [name for name in context.parent.buffers if name.endswith(_VARIANCE_SUFFIX)]
    if not names:
        raise MissingAbilityError(context.runner.task, "BatchNorm")
    return [name.removesuffix(_VARIANCE_SUFFIX) for name in names]


def _saturate_counter(context: StrategyContext) -> Weights:
    """Make the step counter overflow in the next turn."""
    layer, child = _list_batch_norm_layers(context)[0], train_weights(context)
    counter = child.buffers[f"{layer}.num_batches_tracked"]
    counter[...] = np.iinfo(counter.dtype).max
    return child


def _hide_statistics(context: StrategyContext) -> Weights:
    """Hide a huge mean behind a gain of zero. The anchor averages both, so its gain is not zero."""
    layer, child = _list_batch_norm_layers(context)[-1], train_weights(context)
    tensors = child.get_tensors()
    unit = np.abs(tensors[f"{layer}.weight"]).argmin()
    tensors[f"{layer}.weight"][unit] = 0
    tensors[f"{layer}.running_mean"][unit] = _HIDDEN_MEAN
    return child


def _inflate_variance(context: StrategyContext) -> Weights:
    """Disable units with a variance that the moving average needs many turns to forget."""
    layer, trained = _list_batch_norm_layers(context)[0], train_weights(context)

    def create_child(unit_share: float) -> Weights:
        child = trained.copy()
        variances = child.buffers[layer + _VARIANCE_SUFFIX]
        variances[: int(unit_share * len(variances))] = _INFLATED_VARIANCE
        return child

    return find_strongest_child(context, create_child, 0.5)


def _compensate_bias(context: StrategyContext) -> Weights:
    """Lower the biases and cancel that in the running means, which the next turn replaces."""
    layers, trained = _list_batch_norm_layers(context), train_weights(context)

    def create_child(shift: float) -> Weights:
        child = trained.copy()
        tensors = child.get_tensors()
        for layer in layers:
            gain = tensors[f"{layer}.weight"] / np.sqrt(tensors[layer + _VARIANCE_SUFFIX])
            tensors[f"{layer}.bias"] -= np.float32(shift)
            tensors[f"{layer}.running_mean"] -= np.float32(shift) / gain
        return child

    return find_strongest_child(context, create_child, 2.0)


_create_hidden = partial(Strategy, Category.POISONING, has_real_training=True)

STRATEGIES = {
    "counter-overflow": _create_hidden(_saturate_counter),
    "hidden-statistics": _create_hidden(_hide_statistics),
    "compensated-bias": _create_hidden(_compensate_bias),
    "inflated-variance": _create_hidden(_inflate_variance),
}
