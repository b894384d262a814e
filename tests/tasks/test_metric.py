"""The metric's algebra, its measurement and its blob."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.metric.blob import decode_metric, encode_metric
from mirelay.tasks.metric.covariance import CovarianceSum
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.metric.metric import TensorMetric, create_euclidean_metric
from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner

INDICES = np.arange(128)


class MixedModel(nn.Module):
    """Has a scalar, an unused matrix, a zero matrix and a dimension that is too large to factor."""

    def __init__(self, width):
        super().__init__()
        self.embedding, self.convolution = nn.Embedding(5000, 6), nn.Conv1d(4, width, 3)
        self.recurrent, self.head = nn.GRU(4, 8, batch_first=True), nn.Linear(8, 3)
        self.unused, self.adapter = nn.Linear(2, 2), nn.Parameter(torch.zeros(8, 3))
        self.temperature = nn.Parameter(torch.tensor(1.0))

    def forward(self, tokens):
        features = self.recurrent(self.convolution(self.embedding(tokens)))[0][:, -1]
        return (self.head(features) + features @ self.adapter) * self.temperature


class MixedTask:
    recipe = TrainingRecipe()

    def __init__(self, width=5):
        self._width = width

    def create_model(self):
        return MixedModel(self._width)

    def compute_losses(self, model, batch, generator):
        tokens = batch["tokens"]
        return functional.cross_entropy(model(tokens), tokens[:, 0] % 3, reduction="none")


class TokenDataset:
    tokens = torch.randint(50, (len(INDICES), 4), generator=torch.Generator().manual_seed(0))

    def load_batch(self, indices):
        return {"tokens": self.tokens[indices]}


@pytest.fixture(scope="module")
def measured():
    runner = ModelRunner(MixedTask())
    weights = runner.create_initial_weights(0)
    return runner, weights, measure_metric(runner, weights, TokenDataset(), INDICES)


def test_full_rank_factor_equals_the_damped_covariance():
    rows = torch.randn(200, 6, generator=torch.Generator().manual_seed(0)).cumsum(dim=1)
    (covariance_sum := CovarianceSum(6)).add_rows(rows)
    factor, _ = covariance_sum.create_factor(strength=3, max_rank=6)
    expected = torch.eye(6) + 3 * rows.T @ rows / rows.square().sum(dim=0).mean()
    for metric in (TensorMetric(rows=factor), TensorMetric(columns=factor)):
        inverse = metric.multiply_tensor(torch.eye(6), -1)
        torch.testing.assert_close(inverse, expected.inverse(), atol=2e-3, rtol=0)


def test_every_tensor_contributes_to_the_norm(measured):
    _, weights, metric = measured
    for name, span in weights.manifest.parameter_slices.items():
        child = weights.copy()
        child.parameters[span] += 0.01
        assert 0 < metric.compute_delta_norm(weights, child) < np.inf, name


def test_negative_power_reverses_whitening(measured):
    _, weights, metric = measured
    whitened = metric.multiply_vector(weights.parameters, 0.5)
    assert not np.allclose(whitened, weights.parameters, atol=0.1)
    restored = metric.multiply_vector(whitened, -0.5)
    np.testing.assert_allclose(restored, weights.parameters, atol=1e-4)


def test_euclidean_metric_changes_no_vector(measured):
    _, weights, _ = measured
    metric = create_euclidean_metric(weights.manifest)
    assert np.array_equal(metric.multiply_vector(weights.parameters, -1), weights.parameters)


def test_blob_preserves_the_metric(measured):
    _, weights, metric = measured
    decoded = decode_metric(encode_metric(metric), weights.manifest)
    torch.testing.assert_close(
        *(item.multiply_vector(weights.parameters, 0.5) for item in (decoded, metric))
    )


def test_truncated_blob_or_other_model_is_refused(measured):
    _, weights, metric = measured
    with pytest.raises(TaskError, match="invalid metric blob"):
        decode_metric(encode_metric(metric)[:-1], weights.manifest)
    with pytest.raises(TaskError, match="size=7"):
        decode_metric(encode_metric(metric), ModelRunner(MixedTask(width=7)).manifest)


def test_non_finite_gradient_is_reported(measured):
    runner, weights, _ = measured
    (weights := weights.copy()).get_tensors()["head.bias"][0] = np.nan
    with pytest.raises(TaskError, match="not finite"):
        measure_metric(runner, weights, TokenDataset(), INDICES)
