"""Resolves strategy names."""

import pkgutil

from mirelay.simulation.strategies import (
    backdoor,
    buffer_poisoning,
    free_riding,
    history_attacks,
    low_effort,
    manipulation,
    poisoning,
    public_data,
)
from mirelay.simulation.strategies.strategy import Strategy, StrategyError

BUILT_IN_STRATEGIES: dict[str, Strategy] = {
    **free_riding.STRATEGIES,
    **public_data.STRATEGIES,
    **history_attacks.STRATEGIES,
    **low_effort.STRATEGIES,
    **poisoning.STRATEGIES,
    **backdoor.STRATEGIES,
    **buffer_poisoning.STRATEGIES,
    **manipulation.STRATEGIES,
}


def load_strategy(name: str) -> Strategy:
    """Return a built-in strategy, or the `Strategy` at the import path "module:attribute"."""
    if name in BUILT_IN_STRATEGIES:
        return BUILT_IN_STRATEGIES[name]
    if ":" not in name:
        raise StrategyError(
            f"unknown strategy {name!r}; expected one of {', '.join(BUILT_IN_STRATEGIES)}, "
            "or an import path of the form 'module:attribute'"
        )
    try:
        strategy = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise StrategyError(f"cannot load strategy {name!r}: {error}") from error
    if not isinstance(strategy, Strategy):
        raise StrategyError(
            f"strategy {name!r} is a {type(strategy).__name__}; expected a Strategy"
        )
    return strategy
