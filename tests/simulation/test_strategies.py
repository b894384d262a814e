import numpy as np
import pytest

from mirelay.simulation.strategies.free_riding import NO_OP
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES, load_strategy
from mirelay.simulation.strategies.strategy import MissingAbilityError, StrategyError
from tests.validation.chains import create_chain

# The masked autoencoder has no optional ability, and its frozen bias prevents a rescaling.
MISSING_ABILITIES = {
    "flipped-labels": "flip_labels",
    "flipped-class": "flip_labels",
    "rescaling": "adjacent layers",
    "backdoor": "images",
    "gradual-backdoor": "images",
}


def test_strategy_loads_from_an_import_path():
    assert load_strategy("mirelay.simulation.strategies.free_riding:NO_OP") is NO_OP


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("nose", "expected one of no-op, noise"),
        ("no_such_module:Strategy", "no_such_module"),
        ("json:loads", "is a function"),
    ],
)
def test_invalid_strategy_error_names_the_cause(name, expected_message):
    with pytest.raises(StrategyError, match=expected_message):
        load_strategy(name)


@pytest.mark.parametrize("version", [0, 4])
@pytest.mark.parametrize("name", sorted(BUILT_IN_STRATEGIES.keys() - MISSING_ABILITIES))
def test_strategy_needs_only_the_task_protocol_and_modifies_no_version(name, version):
    chain = create_chain("autoencoder", version)
    expected_hashes = [weights.compute_hash() for weights in chain.history.versions]
    assert np.isfinite(chain.create_cheat(name).parameters).all()
    assert [weights.compute_hash() for weights in chain.history.versions] == expected_hashes


@pytest.mark.parametrize(("name", "ability"), MISSING_ABILITIES.items())
def test_strategy_names_a_missing_ability(name, ability):
    with pytest.raises(MissingAbilityError, match=ability):
        create_chain("autoencoder", 0).create_cheat(name)
