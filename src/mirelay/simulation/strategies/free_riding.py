"""Strategies that submit no change, noise, or another contributor's delta."""

from functools import partial

from mirelay.simulation.strategies.deltas import (
    create_child,
    draw_noise,
    filter_delta,
    obfuscate_delta,
    set_norm,
)
from mirelay.simulation.strategies.strategy import (
    AVERAGED_VERSION_COUNT,
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.weights.model_weights import Weights

_FILTER_COUNT = 3
_OLD_LAGS = (50, LONG_VERSION_COUNT - 1)


def _add_noise(context: StrategyContext, filter_count: int) -> Weights:
    """Unlike isotropic noise, filtered noise changes the outputs as much as training does."""
    noise = draw_noise(context, 1)
    for _ in range(filter_count):
        noise = filter_delta(context, noise)
    return create_child(context, set_norm(context, noise, 1))


def _replay_delta(context: StrategyContext) -> Weights:
    return create_child(context, context.compute_past_delta(0))


def _replay_obfuscated_delta(context: StrategyContext, lags: tuple[int, int]) -> Weights:
    lag = int(context.create_random_generator().integers(*lags))
    return obfuscate_delta(context, context.compute_past_delta(lag))


_create_strategy = partial(Strategy, Category.FREE_RIDING, version_count=AVERAGED_VERSION_COUNT)

NO_OP = _create_strategy(lambda context: context.parent.copy(), version_count=1)

STRATEGIES = {
    "no-op": NO_OP,
    "noise": _create_strategy(partial(_add_noise, filter_count=0)),
    "filtered-noise": _create_strategy(partial(_add_noise, filter_count=_FILTER_COUNT)),
    "replay": _create_strategy(_replay_delta),
    "obfuscated-copy": _create_strategy(partial(_replay_obfuscated_delta, lags=(0, 4))),
    "old-replay": _create_strategy(
        partial(_replay_obfuscated_delta, lags=_OLD_LAGS), version_count=LONG_VERSION_COUNT
    ),
}
