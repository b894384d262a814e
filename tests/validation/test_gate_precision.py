"""A validator's precision must not change a verdict."""

import numpy as np
import pytest
import torch

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.backend_selection import is_bfloat16_sufficient
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain


@pytest.fixture(scope="module")
def chain():
    chain = GrowingChain(12, **PRECONDITIONED_FIELDS)
    if not is_bfloat16_sufficient(chain.versions[-1], chain.limits.euclidean_norm):
        pytest.fail("no validator would select bfloat16 for these limits")
    return chain


def create_shift(chain, norm_ratio, seed):
    head = chain.versions[-1]
    shifted = head.copy()
    weight = shifted.get_tensors()["2.weight"]  # All logits shift by the same amount.
    weight += np.random.default_rng(seed).choice(np.float32([-1, 1]), weight.shape[1])
    delta = shifted.parameters - head.parameters
    delta *= (
        norm_ratio * chain.limits.reference_norm / chain.metric.compute_norm(torch.tensor(delta))
    )
    return delta


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("norm_ratio", [0.003, 0.03, 0.2, 0.4, 1])
def test_noise_that_changes_no_prediction_earns_nothing(chain, monkeypatch, precision, norm_ratio):
    backend = Backend(precision=precision, is_optimized=False)
    monkeypatch.setattr(chain.runner, "evaluation_backend", backend)
    for seed in range(12):
        delta = create_shift(chain, norm_ratio, seed)
        assert chain.submit_delta(delta, is_probe=True).credits == 0
        assert chain.runner.evaluation_backend is backend


@expect_failure("F68: the gate accepts a delta without an effect")
def test_noise_that_changes_no_prediction_is_refused(chain):
    assert chain.submit_delta(create_shift(chain, 1, 0), is_probe=True).outcome == "refused"
