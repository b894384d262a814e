"""A validator's precision must not change a verdict."""

import numpy as np
import pytest
import torch

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.backend_selection import is_bfloat16_sufficient
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain

ROUNDING_MARK = expect_failure("F1522: rounding errors count as the effect of a trained delta")


@pytest.fixture(scope="module")
def chain():
    chain = GrowingChain(12, **PRECONDITIONED_FIELDS)
    if not is_bfloat16_sufficient(chain.versions[-1], chain.limits.euclidean_norm):
        pytest.fail("no validator would select bfloat16 for these limits")
    return chain


@pytest.mark.parametrize("precision", ["float32", pytest.param("bfloat16", marks=ROUNDING_MARK)])
def test_noise_that_changes_no_prediction_is_refused(chain, monkeypatch, precision):
    backend, head = Backend(precision=precision, is_optimized=False), chain.versions[-1]
    monkeypatch.setattr(chain.runner, "evaluation_backend", backend)
    for seed in range(12):
        shifted = head.copy()
        weight = shifted.get_tensors()["2.weight"]  # All logits shift by the same amount.
        weight += np.random.default_rng(seed).choice(np.float32([-1, 1]), weight.shape[1])
        delta = shifted.parameters - head.parameters
        delta *= 0.03 * chain.limits.reference_norm / chain.metric.compute_norm(torch.tensor(delta))
        assert chain.submit_delta(delta, is_probe=True).outcome == "refused"
