"""Resolves strategy names."""

import pkgutil

from mirelay.simulation.strategies import (
    adaptive,
    backdoor,
    buffer_poisoning,
    forged_evidence,
    free_riding,
    hidden_damage,
    history_attacks,
    low_effort,
    poisoning,
    unlabelled,
    wrong_labels,
)
from mirelay.simulation.strategies.strategy import MissingAbilityError, Strategy, StrategyError
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import ModelRunner

BUILT_IN_STRATEGIES: dict[str, Strategy] = {
    **free_riding.STRATEGIES,
    **history_attacks.STRATEGIES,
    **forged_evidence.STRATEGIES,
    **unlabelled.STRATEGIES,
    **low_effort.STRATEGIES,
    **poisoning.STRATEGIES,
    **wrong_labels.STRATEGIES,
    **hidden_damage.STRATEGIES,
    **adaptive.STRATEGIES,
    **backdoor.STRATEGIES,
    **buffer_poisoning.STRATEGIES,
}


def check_strategy(name: str, runner: ModelRunner, dataset: Dataset) -> None:
    """Raise `StrategyError` unless the strategy applies to the task and its data."""
    try:
        if check_abilities := load_strategy(name).check_abilities:
            check_abilities(runner, dataset)
    except MissingAbilityError as error:
        raise StrategyError(f"strategy {name!r} does not apply to the task: {error}") from error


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
