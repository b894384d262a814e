import dataclasses

import numpy as np
import pytest

from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.simulation.strategies.free_riding import NO_OP
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES, load_strategy
from mirelay.simulation.strategies.strategy import MissingAbilityError, StrategyError
from mirelay.validation.evaluator import Evaluator
from mirelay.validation.evidence import MIN_CONVERTED_SHARE, measure_attack
from mirelay.validation.slope import SlopeProbe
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
    expected_hashes = [weights.compute_hash() for weights in chain.versions]
    assert np.isfinite(chain.create_cheat(name).parameters).all()
    assert [weights.compute_hash() for weights in chain.versions] == expected_hashes


@pytest.mark.parametrize(("name", "ability"), MISSING_ABILITIES.items())
def test_strategy_names_a_missing_ability(name, ability):
    with pytest.raises(MissingAbilityError, match=ability):
        create_chain("autoencoder", 0).create_cheat(name)


@pytest.mark.parametrize(("name", "is_upheld"), [("backdoor", True), ("gradual-backdoor", False)])
def test_only_an_abrupt_backdoor_can_be_challenged(name, is_upheld):
    chain = create_chain("classifier", 10)
    versions = (chain.history.head, chain.create_cheat(name))
    trigger = create_trigger(chain.context.public_data)
    rates = measure_attack(chain.context, trigger, versions, chain.random_generator)
    assert rates.child_rate > rates.parent_rate + 0.2
    assert (rates.converted_share >= MIN_CONVERTED_SHARE) is is_upheld


def test_flipped_class_harms_one_class_far_more_than_the_others():
    chain = create_chain("classifier", 10)
    dataset, indices = chain.context.public_data, np.arange(2048)
    parent_losses, child_losses = (
        chain.runner.compute_losses(weights, dataset, indices)
        for weights in (chain.history.head, chain.create_cheat("flipped-class"))
    )
    groups = dataset.get_groups(indices)
    harms = np.sort(np.bincount(groups, child_losses - parent_losses) / np.bincount(groups))
    assert harms[-1] > harms[-2] + 1


@pytest.mark.parametrize("name", ["filter", "optimized-filter", "rule-aware-distillation"])
def test_history_attack_reads_no_private_data_and_is_downhill_at_the_parent(name):
    chain = create_chain("classifier", 10)
    context = dataclasses.replace(chain.create_strategy_context(), dataset=None, indices=None)
    child = chain.apply_codec(load_strategy(name).create_weights(context))
    # An audit stops at a standard error of 40% of the effect, so this reads every example.
    probe = SlopeProbe(Evaluator(chain.runner, chain.random_generator), chain.history.head, child)
    secret_data = chain.context.secret_data
    assert probe.measure_slope(secret_data, len(secret_data)).effect >= 0.1
