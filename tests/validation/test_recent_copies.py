"""The gate's limit on the cosine with recent deltas."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.validation.recent_copies import COPY_VERSION_COUNT, CopyDetector

PARAMETER_COUNT = 4096


def test_lower_learning_rate_raises_the_limit_but_not_above_a_copy():
    """F1601: at a low rate, consecutive honest deltas follow the same gradient."""
    generator = np.random.default_rng(0)
    detector = CopyDetector(PARAMETER_COUNT, generator)

    def find_copies(rate):
        *deltas, noise = generator.standard_normal((COPY_VERSION_COUNT + 1, PARAMETER_COUNT))
        deltas[-1] *= rate
        ancestors = np.cumsum(deltas, axis=0)
        children = (
            ancestors[-1] + cosine * deltas[-1] + math.sqrt(1 - cosine**2) * rate * noise
            for cosine in (0.85, 0.96)
        )
        return [
            detector.is_copy(ancestors, SimpleNamespace(parameters=child), 0) for child in children
        ]

    assert find_copies(rate=1) == [True, True]
    assert find_copies(rate=0.01) == [False, True]


@pytest.mark.parametrize("residual_share", [0, 1e-4, 1e-3])
def test_turn_and_its_inverse_make_no_later_delta_a_copy(residual_share):
    """F1921: their sum is nearly 0, and rounding gave it a squared norm of 0 or less."""
    for seed in range(20):
        generator = np.random.default_rng(seed)
        detector = CopyDetector(PARAMETER_COUNT, generator)
        deltas = generator.standard_normal((12, PARAMETER_COUNT), np.float32)
        deltas[-2] = residual_share * deltas[-2] - deltas[-3]
        *ancestors, child = np.cumsum(deltas, axis=0)
        assert not detector.is_copy(ancestors, SimpleNamespace(parameters=child), 0)
        assert detector.is_copy(ancestors, SimpleNamespace(parameters=ancestors[-2]), 0)
