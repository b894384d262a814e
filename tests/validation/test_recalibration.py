"""A calibration at the head of a chain whose turns improve the model only slowly."""

import dataclasses
import math

import pytest

from mirelay.validation.calibrator import calibrate_gate
from tests.validation.growing_chain import GrowingChain, is_conclusive_failure
from tests.validation.offline_chain import BITS_PER_PARAMETER, STEP_COUNT, ClusterDataset


@pytest.mark.parametrize("version_count", [12, 48])
def test_head_that_still_improves_gets_usable_limits(version_count):
    chain = GrowingChain(0)
    for _ in range(version_count):
        chain.run_honest_turn(concentration=100)
    result = calibrate_gate(
        chain.runner,
        chain.model.recipe,
        training_data=ClusterDataset(1, 8192),
        secret_data=ClusterDataset(2, 1024),
        turn_seconds=math.inf,
        bits_per_parameter=BITS_PER_PARAMETER,
        seed=0,
        step_count=STEP_COUNT,
        initial_weights=chain.versions[-1],
        initial_version=chain.head_version,
    )
    chain.model = dataclasses.replace(chain.model, calibration=result.calibration)
    loss = chain.compute_export_loss()
    results = [chain.run_honest_turn(concentration=100) for _ in range(32)]
    assert chain.compute_export_loss() < loss
    assert not any(map(is_conclusive_failure, results))
    assert sum(result.credits for result in results) >= 5 * len(results)
    noise_credits = [chain.run_cheater_turn("noise", is_probe=True).credits for _ in range(32)]
    assert sum(noise_credits) <= 2 * len(noise_credits)  # The minimum reward.
