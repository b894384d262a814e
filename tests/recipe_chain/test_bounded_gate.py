"""The public checks, the secret tests and the score."""

import dataclasses
import math

import numpy as np
import pytest
import torch

from benchmarks.recipe_chain.chains import scale_child
from benchmarks.recipe_chain.library.copy_history import CopyHistory, Similarity
from benchmarks.recipe_chain.library.gate import (
    GateSettings,
    SecretGate,
    compute_score,
    find_refusal,
)
from benchmarks.recipe_chain.library.public_checks import (
    check_public_limits,
    check_tensors,
    find_label_warning,
    measure_delta,
)
from benchmarks.recipe_chain.library.secret_gradient import (
    compute_mean_gradient,
    fit_calibrated_loss,
)
from mirelay.validation.calibration import CalibrationError
from tests.recipe_chain.clusters import ClusterModel
from tests.validation.offline_chain import ClusterDataset

SETTINGS = GateSettings()
SECRET_DATA = ClusterDataset(2, 1024)


class GatedModel(ClusterModel):
    def __init__(self):
        super().__init__()
        self.gate = self.create_gate(SECRET_DATA)
        self.child = self.train_child(self.dataset, np.arange(256))

    def create_gate(self, secret_data, **options):
        return SecretGate(
            self.runner,
            secret_data,
            self.metric,
            SETTINGS,
            head=self.parent,
            anchor=self.parent,
            train_child=lambda indices: self.train_child(secret_data, indices, **options),
            random_generator=np.random.default_rng(0),
        )

    def check_public(self, child, recent_children=(), rate_ratio=1):
        delta, *recent = (
            measure_delta(self.metric, self.parent, item) for item in (child, *recent_children)
        )
        violation = check_tensors(self.metric, self.parent, child) or check_public_limits(
            self.gate.get_public_limits(rate_ratio), delta, [item.direction for item in recent]
        )
        return violation and violation.reason_code

    def measure_scaled_child(self, factor):
        child = scale_child(self.parent, self.child, factor)
        norm = measure_delta(self.metric, self.parent, child).norm
        return self.gate.measure_child(self.parent, child, norm, Similarity(0, 0), 1)


@pytest.fixture(scope="module")
def model():
    return GatedModel()


@pytest.mark.parametrize(
    ("factor", "rate_ratio", "expected"),
    [
        (1, 1, None),
        (4, 1, "norm_too_large"),
        (4, 4, None),
        (1e30, 1, "norm_too_large"),
        (0, 1, "norm_too_small"),
    ],
)
def test_norm_limits_follow_the_rate(model, factor, rate_ratio, expected):
    child = scale_child(model.parent, model.child, factor)
    assert model.check_public(child, rate_ratio=rate_ratio) == expected


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [("0.weight", math.nan, "non_finite"), ("2.bias", 50, "invalid_structure")],
)
def test_change_that_the_norm_cannot_bound_is_rejected(model, name, value, expected):
    child = model.child.copy()
    child.get_tensors()[name][0] = value
    assert model.check_public(child) == expected


def test_shrunk_output_layer_causes_only_a_warning(model):
    child, limits = model.parent.copy(), model.gate.get_public_limits(1)
    child.get_tensors()["2.weight"][:] *= 0.99
    honest, shrunk = (
        measure_delta(model.metric, model.parent, item) for item in (model.child, child)
    )
    assert "labels may be wrong" in find_label_warning(limits, shrunk)
    assert find_label_warning(limits, honest) is None
    assert model.check_public(child) is None


def test_larger_delta_needs_a_steeper_slope(model):
    flat = model.measure_scaled_child(1)._replace(slope=0, calibrated_slope=0)
    assert find_refusal(SETTINGS, flat._replace(norm_ratio=1)) is None
    assert find_refusal(SETTINGS, flat._replace(norm_ratio=1.5)) == "no_benefit"


@pytest.mark.parametrize("factor", [0.5, -1])
def test_copy_of_a_recent_delta_is_rejected(model, factor):
    copy = scale_child(model.parent, model.child, factor)
    assert model.check_public(copy, [model.child]) == "copied_delta"
    assert model.check_public(model.train_child(model.dataset, np.arange(256, 512)), [copy]) is None


@pytest.mark.parametrize(("factor", "expected"), [(1, None), (-1, "no_benefit"), (10, "harm")])
def test_secret_tests(model, factor, expected):
    assert find_refusal(SETTINGS, model.measure_scaled_child(factor)) == expected


@pytest.mark.parametrize("field", ["slope", "calibrated_slope", "curvature_ratio", "max_cosine"])
def test_nan_measurement_is_refused(model, field):
    assert find_refusal(SETTINGS, model.measure_scaled_child(1)._replace(**{field: math.nan}))


def test_scaling_does_not_raise_the_score(model):
    reversed_score, tiny_score, score, scaled_score = (
        compute_score(model.measure_scaled_child(factor)) for factor in (-1, 0.01, 1, 2)
    )
    assert reversed_score == 0 < tiny_score < score / 10
    assert scaled_score == pytest.approx(score, rel=1e-3)


def test_sum_of_paid_deltas_scores_almost_nothing(model):
    directions = torch.randn(16, 50_000, generator=torch.Generator().manual_seed(0))
    history = CopyHistory(50_000, np.random.default_rng(0))
    for direction in directions:
        history.add_direction(direction, slope=2)
    novel = model.measure_scaled_child(1)._replace(calibrated_slope=2 * math.sqrt(16))
    repeated = novel._replace(**history.measure_similarity(directions.sum(dim=0))._asdict())
    copied = novel._replace(**history.measure_similarity(directions[0])._asdict())
    assert compute_score(repeated) < compute_score(novel) / 20
    assert find_refusal(SETTINGS, copied) == "copied_delta"


def test_gradient_predicts_the_change_in_loss(model):
    runner, child = model.runner, scale_child(model.parent, model.child, 0.01)
    gradient = compute_mean_gradient(
        runner, model.parent, SECRET_DATA, np.arange(1024), runner.task.compute_losses
    )
    before, after = (runner.compute_mean_loss(item, SECRET_DATA) for item in (model.parent, child))
    assert gradient @ (child.parameters - model.parent.parameters) == pytest.approx(
        after - before, rel=0.02
    )


def test_calibrated_gradient_ignores_a_wrong_class_bias(model):
    weights = model.parent.copy()
    weights.get_tensors()["2.bias"][0] += 2
    arguments = model.runner, weights, SECRET_DATA, np.arange(1024)
    plain, calibrated = (
        dataclasses.replace(
            weights, parameters=compute_mean_gradient(*arguments, loss)
        ).get_tensors()["2.bias"][0]
        for loss in (model.runner.task.compute_losses, fit_calibrated_loss(*arguments))
    )
    assert abs(calibrated) < plain / 20


def test_gate_needs_enough_examples_and_reference_turns_that_train(model):
    with pytest.raises(CalibrationError, match="has 1000 examples"):
        model.create_gate(ClusterDataset(2, 1000))
    with pytest.raises(CalibrationError, match="norm=0"):
        model.create_gate(SECRET_DATA, loss_factor=0)
