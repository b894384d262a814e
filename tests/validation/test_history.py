import numpy as np
import pytest

from mirelay.validation.history import ANCHOR_LENGTH, HISTORY_LENGTH, History
from mirelay.validation.residual import compute_residual
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights

MANIFEST = Manifest(
    (
        TensorSpec("large", (50_000,), "float32", TensorRole.PARAMETER),
        TensorSpec("small", (500,), "float32", TensorRole.PARAMETER),
    )
)


def create_versions(count):
    steps = np.random.default_rng(0).normal(size=(count, MANIFEST.parameter_count))
    steps[1:] *= 0.01
    return [Weights(MANIFEST, row, {}, {}) for row in steps.cumsum(axis=0).astype(np.float32)]


def create_history(versions, first_version=0):
    history = History(versions[first_version])
    for index in range(first_version + 1, len(versions)):
        history.append(versions[index])
    return history


@pytest.mark.parametrize("count", [1, 3, 30])
def test_anchor_is_the_mean_of_trailing_versions(count):
    versions = create_versions(count)
    expected = np.mean([weights.parameters for weights in versions[-ANCHOR_LENGTH:]], axis=0)
    history = create_history(versions)
    for anchor in (history.compute_anchor(), compute_residual(history, versions[0]).anchor):
        np.testing.assert_allclose(anchor.parameters, expected, atol=1e-5)


def test_replaying_trailing_versions_rebuilds_the_history():
    versions = create_versions(40)
    complete, rebuilt = create_history(versions), create_history(versions, 40 - HISTORY_LENGTH)
    assert [weights.compute_hash() for weights in rebuilt.versions] == [
        weights.compute_hash() for weights in complete.versions
    ]


def test_copy_shares_arrays_and_ignores_later_changes():
    first, second = create_versions(2)
    expected_hash = first.compute_hash()
    history = History(first)
    snapshot = history.copy()
    history.append(second)
    first.parameters[:] = 0
    assert snapshot.head is history.versions[0]
    assert snapshot.head.compute_hash() == expected_hash


@pytest.mark.parametrize("count", [1, 2, HISTORY_LENGTH, 200])
def test_residual_matches_exact_least_squares_per_tensor(count):
    *versions, child = create_versions(count + 1)
    child.parameters += 0.02 * versions[0].parameters
    residual = compute_residual(create_history(versions), child).values
    for tensor_slice in MANIFEST.parameter_slices.values():
        basis = np.array(
            [weights.parameters[tensor_slice] for weights in versions[-HISTORY_LENGTH:]], np.float64
        ).T
        target = child.parameters[tensor_slice]
        expected = target - basis @ np.linalg.lstsq(basis, target)[0]
        np.testing.assert_allclose(residual[tensor_slice], expected, atol=1e-5)


def test_residual_is_zero_for_a_mixture_of_repeated_versions():
    first, second = create_versions(2)
    history = create_history([first, second, second, first])
    child = Weights(MANIFEST, 0.3 * first.parameters + 0.8 * second.parameters, {}, {})
    np.testing.assert_allclose(compute_residual(history, child).values, 0, atol=1e-5)
