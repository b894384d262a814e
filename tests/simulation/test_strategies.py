import pytest

from mirelay.simulation.strategies import BUILT_IN_STRATEGIES, Noise, StrategyError, load_strategy
from tests.validation.chains import create_chain


def test_strategy_loads_from_an_import_path():
    assert isinstance(load_strategy("mirelay.simulation.strategies:Noise"), Noise)


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("nose", "expected one of no-op, noise"),
        ("no_such_module:Strategy", "no_such_module"),
        ("json:JSONDecoder", "is a JSONDecoder"),
    ],
)
def test_invalid_strategy_error_names_the_cause(name, expected_message):
    with pytest.raises(StrategyError, match=expected_message):
        load_strategy(name)


@pytest.mark.parametrize("name", sorted(BUILT_IN_STRATEGIES.keys() - {"flipped-labels"}))
def test_strategy_needs_no_labels_and_leaves_the_parent_unchanged(name):
    chain = create_chain("autoencoder", 0)
    expected_hash = chain.history.head.compute_hash()
    chain.create_cheat(name)
    assert chain.history.head.compute_hash() == expected_hash


def test_flipped_labels_needs_a_task_with_labels():
    with pytest.raises(StrategyError, match="flip_labels"):
        create_chain("autoencoder", 0).create_cheat("flipped-labels")
