"""Deltas with directions that change no prediction: scaled units, and a shift of all logits."""

import numpy as np
import pytest

from mirelay.weights.segment import encode_turn
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import BITS_PER_PARAMETER, get_chain


@pytest.fixture(scope="module")
def padded_copy_results():
    chain, generator, results = GrowingChain(16), np.random.default_rng(0), []
    head = chain.versions[-1]
    for lag in [*range(1, 13)] * 4:
        delta = chain.versions[-lag].parameters - chain.versions[-lag - 1].parameters
        shifted = head.copy()
        weight = shifted.get_tensors()["2.weight"]
        weight += generator.normal(size=weight.shape[1]).astype(np.float32)
        padding = shifted.parameters - head.parameters
        padding *= np.linalg.norm(delta) / np.linalg.norm(padding)
        results.append(chain.submit_delta(0.2 * delta + 0.6 * padding, is_probe=True))
    return results


@pytest.mark.slow
def test_padded_copies_earn_less_than_the_minimum_on_average(padded_copy_results):
    assert np.mean([result.credits for result in padded_copy_results]) < 5


def test_padded_copy_earns_at_most_the_minimum(padded_copy_results):
    assert max(result.credits for result in padded_copy_results) <= 2


@expect_failure("F70: padding lowers the cosine")
def test_padded_copy_is_refused(padded_copy_results):
    assert "accepted" not in {result.outcome for result in padded_copy_results}


def iterate_scaled_children(chain, factor):
    """Each child has half of one tensor multiplied by `factor`."""
    trained = chain.train_child()
    for name, tensor in trained.get_tensors().items():
        if name in trained.frozen or tensor.dtype.kind != "f":
            continue
        child = trained.copy()
        child.get_tensors()[name][: len(tensor) // 2] *= factor
        yield encode_turn(chain.head, "0" * 64, 1, child, BITS_PER_PARAMETER)[1]


@pytest.mark.parametrize("factor", [0, 0.5, 0.9, 1.3, 2, 10])
def test_gate_rejects_no_scaled_tensor_that_passes_the_self_check(any_chain, factor):
    chain, findings = any_chain, []
    for child in iterate_scaled_children(chain, factor):
        findings.append(finding := chain.check_child(child))
        if finding and finding.is_exact:
            assert chain.run_self_check(child) is not None
    assert factor not in (0, 10) or any(findings)


@pytest.mark.parametrize(
    ("task_kind", "factor"),
    [
        pytest.param("classifier", 0, marks=expect_failure("F69: harm is only refused")),
        ("classifier", 10),
        pytest.param("autoencoder", 0, marks=expect_failure("F69: a mild excess is only scaled")),
        ("autoencoder", 10),
    ],
)
def test_erased_or_tenfold_tensor_forfeits(task_kind, factor):
    chain = get_chain(task_kind)
    findings = map(chain.check_child, iterate_scaled_children(chain, factor))
    assert any(item and item.is_exact for item in findings)
