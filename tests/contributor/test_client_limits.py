"""F1580: under a steered rate, the self-check scales a delta to the reference norm."""

import dataclasses

import pytest
from msgspec.structs import replace

from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.work import fetch_terms
from mirelay.validation.public_checks import interpolate_weights, measure_delta
from mirelay.validation.public_limits import adapt_limits


@pytest.mark.parametrize(
    ("optimizer", "uses_client_limits", "rules_version", "expected"),
    [
        ("whitened-muon", True, 5, 0.99),
        ("whitened-muon", True, 4, 1.3),
        ("whitened-muon", False, 5, 1.3),
        ("adamw", True, 5, 1.3),
    ],
)
async def test_norm_after_the_self_check(
    network, trainer, optimizer, uses_client_limits, rules_version, expected
):
    parent = trainer.runner.create_initial_weights(0)
    head = HeldVersion(0, parent.compute_hash(), parent)
    terms = dataclasses.replace(await fetch_terms(network.client), rules_version=rules_version)
    trainer.start_session(head, terms)
    trainer.run_step()
    rate = trainer.recipe.learning_rate or 1.0
    trainer.recipe = replace(trainer.recipe, optimizer=optimizer, learning_rate=rate)
    trainer.uses_client_limits = uses_client_limits
    reference_norm = adapt_limits(trainer.limits, trainer.recipe, 0).reference_norm

    def measure_norm_ratio():
        return measure_delta(trainer.metric, parent, trainer._child).norm / reference_norm

    trainer.encode_result(1, trained := trainer.get_trained_weights(), 1.0)
    scaled = interpolate_weights(parent, trained, 1.3 / measure_norm_ratio())
    result = trainer.check_result(trainer.encode_result(1, scaled, 1.0))

    assert measure_norm_ratio() == pytest.approx(expected, abs=0.05)
    assert result.weights_hash == trainer._child.compute_hash()
