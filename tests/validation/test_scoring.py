"""What the score pays for, on a classifier and on a loss without a cross-entropy."""

import dataclasses
import math
from statistics import mean
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from mirelay.protocol.pay import LEVEL_MICROS
from mirelay.tasks.metric.factor import create_diagonal_factor
from mirelay.tasks.metric.metric import Metric, TensorMetric, create_euclidean_metric
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import FILTERED_POWER, WHITENED_POWER, DeltaHistory
from mirelay.validation.scoring import Measurement, filter_delta, measure_turn
from mirelay.validation.secret_gradient import compute_secret_gradient
from tests.support.known_bugs import expect_failure
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset
from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import ClusterDataset, ClusterTask
from tests.validator.random_chain import RandomChain

MEASUREMENT = Measurement(
    cosine=0.1,
    span_cosine=0.1,
    slope=3.0,
    repeated_slope=0.0,
    projection_error=0.0,
    parent_slope=3.0,
    deviation=32.0,  # The standard error is 1.
    parent_deviation=32.0,
    reference_deviation=32.0,
    example_count=1024,
)


@pytest.mark.parametrize(
    ("changes", "expected_level"),
    [
        ({}, 6),
        ({"example_count": 256}, 3),
        ({"slope": 0.1}, 0),
        ({"slope": 25.0, "parent_slope": 25.0}, 20),
        ({"repeated_slope": 2.0}, 2),
        ({"projection_error": math.sqrt(8)}, 2),
        ({"cosine": 0.9}, 0),
        ({"span_cosine": 0.96}, 0),
        ({"span_cosine": 0.7, "max_span_cosine": 0.6}, 0),
        ({"parent_slope": -6.0}, 0),
        ({"parent_deviation": 8.0}, 3),
        ({"parent_deviation": 8.0, "norm_ratio": 0.25}, 6),
        ({"parent_deviation": 2.0, "norm_ratio": 0.25}, 3),
        ({"parent_deviation": 8.0, "norm_ratio": 3.0}, 3),
        ({"parent_deviation": 8.0, "reference_deviation": 0.0}, 6),
        ({"deviation": 0.0}, 0),
        ({"slope": math.nan}, 0),
    ],
)
def test_level_of_a_measurement(changes, expected_level):
    assert MEASUREMENT._replace(**changes).compute_score_micros() == expected_level * LEVEL_MICROS


@pytest.mark.parametrize(
    ("parent_deviation", "expected"), [(32, 100), (12, 35), (1e9, 800), (0.1, 0), (math.nan, 0)]
)
def test_size_of_a_measurement(parent_deviation, expected):
    assert (
        MEASUREMENT._replace(parent_deviation=parent_deviation).compute_size_percent() == expected
    )


@pytest.fixture(
    scope="module",
    params=[(ClusterTask, ClusterDataset), (MaskedAutoencoderTask, VectorDataset)],
    ids=["classifier", "autoencoder"],
)
def chain(request):
    return GrowingChain(20, 0, *request.param)


def compute_honest_pay(chain, size=768, scale=1, count=16):
    parent = chain.versions[-1].parameters
    deltas = (chain.train_honest_child(size=size).parameters - parent for _ in range(count))
    return mean(chain.submit_delta(scale * delta, is_probe=True).credits for delta in deltas)


def compute_scaled_pay_ratio(chain_index, *types):
    chain = GrowingChain(20, 1000 * chain_index, *types)
    full_pay, scaled_pay = (compute_honest_pay(chain, 1536, scale, 32) for scale in (1, 0.1))
    return scaled_pay / full_pay


@pytest.mark.slow
def test_pay_grows_with_the_examples_and_falls_for_a_scaled_down_delta(chain):
    full_pay = compute_honest_pay(chain, size=1536)
    assert full_pay > 5
    assert compute_honest_pay(chain, size=64) < 0.6 * full_pay
    assert compute_honest_pay(chain, size=1536, scale=0.1) < 0.7 * full_pay


@pytest.mark.slow
@pytest.mark.parametrize(
    ("types", "chain_count"),
    [
        ((ClusterTask, ClusterDataset), 4),
        ((MaskedAutoencoderTask, VectorDataset), 1),
    ],
    ids=["classifier", "autoencoder"],
)
def test_delta_scaled_to_a_tenth_earns_less_than_30_percent(types, chain_count):
    assert mean(compute_scaled_pay_ratio(index, *types) for index in range(chain_count)) < 0.3


@pytest.mark.slow
@expect_failure("F1809: on a few chains, a tenth of a delta earns a third of its pay")
def test_delta_scaled_to_a_tenth_earns_less_than_30_percent_on_every_chain():
    """Rounding decides which chains exceed the limit. The first two did when it was measured."""
    for index in (14, 51, *range(60, 160)):
        assert compute_scaled_pay_ratio(index) < 0.3


def test_noise_copies_and_averages_earn_little(chain):
    names = "noise", "replay", "obfuscated-copy", "checkpoint-averaging", "extrapolation"
    results = [chain.run_cheater_turn(name, is_probe=True) for name in names * 4]
    assert mean(result.credits for result in results) < compute_honest_pay(chain) / 5


@pytest.mark.parametrize(("is_filtered", "expected_cosine"), [(False, 1), (True, 0)])
def test_deltas_of_sgd_are_new_although_they_share_their_steepest_direction(
    tmp_path, is_filtered, expected_cosine
):
    """F1275: such turns counted as repetitions, and earned almost nothing."""
    manifest = RandomChain(tmp_path).runner.manifest
    curvatures = np.ones(manifest.parameter_count, np.float32)
    curvatures[0] = 1e4
    columns = create_diagonal_factor(torch.from_numpy(curvatures))
    metric = Metric(manifest, {"weight": TensorMetric(columns=columns)})
    deltas = np.random.default_rng(0).standard_normal((2, len(curvatures)), np.float32)
    deltas[:, 0] = 100
    history = DeltaHistory(len(curvatures), 0)
    power = FILTERED_POWER if is_filtered else WHITENED_POWER
    first, second = (history.create_sketch(metric, delta).directions[power] for delta in deltas)
    assert np.corrcoef(first, second)[0, 1] == pytest.approx(expected_cosine, abs=0.1)
    scored = filter_delta(metric, deltas[0]) if is_filtered else deltas[0]
    assert metric.compute_norm(torch.from_numpy(scored)) == pytest.approx(1e4, rel=0.01)


class RareErrorDataset(ClusterDataset):
    def load_batch(self, indices):
        return super().load_batch(indices) | {"is_wrong": torch.from_numpy(indices == 0)}


class RareErrorTask(ClusterTask):
    def compute_losses(self, model, batch, generator):
        return super().compute_losses(model, batch, generator) * (batch["is_wrong"] + 1e-5)


def test_slope_of_a_single_example_is_one_standard_error():
    runner, dataset = ModelRunner(RareErrorTask()), RareErrorDataset(0, 1024)
    parent, generator = runner.create_initial_weights(0), np.random.default_rng(0)
    gradient = compute_secret_gradient(runner, parent, dataset, generator)
    for _ in range(4):
        measurement = measure_turn(
            runner,
            dataset,
            DeltaHistory(len(parent.parameters), 0),
            limits=SimpleNamespace(slope_deviation=0, reference_norm=1),
            metric=create_euclidean_metric(parent.manifest),
            gradient=gradient,
            parent_version=0,
            parent=parent,
            child=dataclasses.replace(parent, parameters=parent.parameters - gradient.calibrated),
            generator=generator,
        )
        assert measurement.slope == pytest.approx(measurement.deviation / 32, rel=0.1)
