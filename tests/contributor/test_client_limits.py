"""The self-check scales a delta to the cap."""

import pytest

from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.work import fetch_terms
from mirelay.validation.public_checks import interpolate_weights, measure_delta
from mirelay.validation.public_limits import adapt_limits


@pytest.mark.parametrize(("norm_ratio", "expected"), [(0.8, 0.8), (1.3, 0.99), (9, 0.99)])
async def test_norm_after_the_self_check(network, trainer, norm_ratio, expected):
    parent = trainer.runner.create_initial_weights(0)
    head = HeldVersion(0, parent.compute_hash(), parent)
    trainer.start_session(head, await fetch_terms(network.client))
    trainer.run_step()
    max_norm = adapt_limits(trainer.limits, trainer.recipe, 0).max_norm

    def measure_norm_ratio():
        return measure_delta(trainer.metric, parent, trainer._child).norm / max_norm

    trainer.encode_result(1, trained := trainer.get_trained_weights(), 1.0)
    scaled = interpolate_weights(parent, trained, norm_ratio / measure_norm_ratio())
    result = trainer.check_result(trainer.encode_result(1, scaled, 1.0))

    assert measure_norm_ratio() == pytest.approx(expected, abs=0.05)
    assert result.weights_hash == trainer._child.compute_hash()
