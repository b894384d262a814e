"""What the score pays for, on a classifier and on a loss without a cross-entropy."""

import math
from statistics import mean

import numpy as np
import pytest
import torch

from mirelay.protocol.pay import Grade
from mirelay.tasks.metric.metric import create_euclidean_metric
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import DeltaHistory
from mirelay.validation.scoring import Measurement, TurnScorer
from mirelay.validation.secret_gradient import compute_secret_gradient
from tests.support.known_bugs import expect_failure
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.offline_chain import ClusterDataset, ClusterTask

MEASUREMENT = Measurement(
    cosine=0.1,
    repeated_share=0.0,
    slope=3.0,
    standard_error=1.0,
    agreement=0.5,
    density=4.0,
    norm_ratio=1.0,
)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, Grade(6, 100, 50, 400)),
        ({"standard_error": 2.0}, Grade(3, 100, 50, 400)),
        ({"slope": 0.1}, Grade(0, 100, 50, 400)),
        ({"slope": -9.0}, Grade(-6, 100, 50, 400)),
        ({"slope": 25.0}, Grade(20, 100, 50, 400)),
        ({"slope": math.nan}, Grade(0, 100, 50, 400)),
        ({"norm_ratio": 0.25}, Grade(6, 25, 50, 400)),
        ({"agreement": 0.51, "density": 3.9}, Grade(6, 100, 50, 400)),
        ({"agreement": -1.0}, Grade(6, 100, 15, 400)),
        ({"repeated_share": 0.5}, Grade(6, 100, 12, 400)),
        ({"repeated_share": 0.92}, Grade(0, 100, 0, 0)),
        ({"cosine": 0.9}, Grade(0, 100, 0, 0)),
        ({"standard_error": 0.0}, Grade(0, 100, 0, 0)),
    ],
)
def test_grade_of_a_measurement(changes, expected):
    assert MEASUREMENT._replace(**changes).compute_grade() == expected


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


@pytest.mark.slow
@pytest.mark.parametrize("fields", [{}, PRECONDITIONED_FIELDS], ids=["adamw", "preconditioned"])
def test_forged_evidence_does_not_earn_the_price(fields):
    """The task's inputs are nearly Gaussian, so generated ones would be real examples."""
    chain = GrowingChain(72, **fields)
    results = chain.honest_results[-24:]
    honest_pay = mean(result.credits for result in results)
    assert mean(result.grade.level for result in results) < 3
    assert mean(result.credits >= honest_pay / 5 for result in results) >= 0.85
    for name in "noise", "signed-mixture", "row-mixture", "filtered-mixture", "reflected-mixture":
        results = [chain.run_cheater_turn(name, is_probe=True) for _ in range(16)]
        assert mean(result.credits for result in results) <= honest_pay / 5, name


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
    delta = -gradient.calibrated
    metric, history = create_euclidean_metric(parent.manifest), DeltaHistory(len(delta), 0)
    for _ in range(4):
        scorer = TurnScorer(runner, dataset, gradient, metric, 0.01, generator)
        measurement = scorer.measure_turn(history, 0, delta, 0.01)
        assert measurement.slope == pytest.approx(measurement.standard_error, rel=0.1)


@pytest.mark.slow
def test_solved_task_stops_assignment():
    chain = GrowingChain(0)
    initial_loss = chain.compute_export_loss()
    while not chain.run_honest_turn().is_suspended:
        assert chain.head_version < 1500
    assert chain.compute_export_loss() < initial_loss / 20
