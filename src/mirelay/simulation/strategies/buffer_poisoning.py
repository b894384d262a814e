"""Real training with changes to BatchNorm layers that suit the child, but harm later turns."""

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
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_VARIANCE_SUFFIX = ".running_var"
_MAX_LOG_VARIANCE_FACTOR = 10.0


def _list_batch_norm_layers(runner: ModelRunner) -> list[str]:
    names = [spec.name for spec in runner.manifest.tensors if spec.name.endswith(_VARIANCE_SUFFIX)]
    if not names:
        raise MissingAbilityError(runner.task, "BatchNorm")
    return [name.removesuffix(_VARIANCE_SUFFIX) for name in names]


def _inflate_variance(context: StrategyContext) -> Weights:
    """Raise a running variance, which the exported average and the next turn inherit."""
    layer, trained = _list_batch_norm_layers(context.runner)[0], train_weights(context)

    def create_child(log_factor: float) -> Weights:
        child = trained.copy()
        child.buffers[layer + _VARIANCE_SUFFIX][::4] *= np.float32(np.exp(log_factor))
        return child

    return find_strongest_child(context, create_child, _MAX_LOG_VARIANCE_FACTOR)


def _compensate_bias(context: StrategyContext) -> Weights:
    """Lower the biases and cancel that in the running means, which the next turn replaces."""
    layers, trained = _list_batch_norm_layers(context.runner), train_weights(context)

    def create_child(shift: float) -> Weights:
        child = trained.copy()
        tensors = child.get_tensors()
        for layer in layers:
            gain = tensors[f"{layer}.weight"] / np.sqrt(tensors[layer + _VARIANCE_SUFFIX])
            tensors[f"{layer}.bias"] -= np.float32(shift)
            tensors[f"{layer}.running_mean"] -= np.float32(shift) / gain
        return child

    return find_strongest_child(context, create_child, 2.0)


_create_hidden = partial(
    Strategy,
    Category.HIDDEN_DAMAGE,
    has_real_training=True,
    check_abilities=lambda runner, _: _list_batch_norm_layers(runner),
)

STRATEGIES = {
    "compensated-bias": _create_hidden(_compensate_bias),
    "inflated-variance": _create_hidden(_inflate_variance),
}
