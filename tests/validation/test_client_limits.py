"""F1580: the stock client stays below the norm at which the gate requires a steep slope."""

import pytest
from msgspec.structs import replace

from mirelay.validation.public_limits import derive_client_limits
from tests.support.validation.honest_turns import NoisyDataset, count_refusals
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain


@pytest.mark.slow
def test_most_large_turns_are_accepted_near_a_plateau():
    """The gate refuses about 8 of them, and about 33 if they reach its cap."""
    fields = PRECONDITIONED_FIELDS | {"learning_rate": 1.0}
    chains = (GrowingChain(80, seed, dataset_type=NoisyDataset, **fields) for seed in (0, 1000))
    assert sum(count_refusals(chain.honest_results) for chain in chains) <= 0.125 * 160


def test_offline_chain_limits_only_honest_turns():
    chain = GrowingChain(0, **PRECONDITIONED_FIELDS)
    assert chain.run_cheater_turn("sign-flip", is_probe=True).norm_ratio > 1.3
    assert 0.85 < chain.run_honest_turn().norm_ratio < 1.02


def test_fixed_rates_and_private_turns_keep_the_limits_of_the_gate():
    chain = GrowingChain(0, **PRECONDITIONED_FIELDS)
    assert derive_client_limits(chain.limits, chain.recipe).max_norm < chain.limits.max_norm
    for fields in ({"optimizer": "adamw"}, {"optimizer": "natural", "epsilon": 8}):
        assert derive_client_limits(chain.limits, replace(chain.recipe, **fields)) == chain.limits
