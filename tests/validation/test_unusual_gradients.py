"""Validators differentiate each model and loss that contributors can train."""

import functools

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_gradient import compute_secret_gradient

CLASS_COUNT, EXAMPLE_COUNT = 4, 1024


class TokenDataset:
    def __init__(self):
        generator = torch.Generator().manual_seed(0)
        self.labels = torch.randint(CLASS_COUNT, (EXAMPLE_COUNT,), generator=generator)
        self.tokens = torch.randint(64, (EXAMPLE_COUNT, 8), generator=generator)
        self.tokens[:, :2] = self.tokens[:, :2] // CLASS_COUNT * CLASS_COUNT + self.labels[:, None]

    def __len__(self):
        return EXAMPLE_COUNT

    def load_batch(self, indices):
        return {"tokens": self.tokens[indices], "labels": self.labels[indices]}


class TokenModel(nn.Module):
    """Each variant computes the same function."""

    def __init__(self, variant):
        super().__init__()
        self.variant, self.cached_biases = variant, None
        self.embedding = nn.EmbeddingBag(64, 16, sparse=variant == "sparse")
        self.output = nn.Linear(16, CLASS_COUNT + 2)
        self.biases = nn.Parameter(torch.zeros(CLASS_COUNT + 2))

    def train(self, mode=True):
        if mode:
            self.cached_biases = None
        super().train(mode)

    def forward(self, tokens):
        if self.variant != "cached" or self.training or self.cached_biases is None:
            self.cached_biases = self.biases[torch.arange(len(self.biases))]  # As in LeViT.
        features = self.embedding(tokens)
        if self.variant == "checkpointed" and torch.is_grad_enabled():
            logits = checkpoint(self.output, features, use_reentrant=True)
        else:
            logits = self.output(features)
        logits = logits + self.cached_biases
        return logits.detach() if self.variant == "detached" and not self.training else logits


class TokenTask:
    recipe = TrainingRecipe(functools.partial(torch.optim.SGD, lr=1.0), batch_size=32)

    def __init__(self, variant="plain", transform=lambda logits, labels: (logits, labels)):
        self.variant, self.transform = variant, transform

    def create_model(self):
        return TokenModel(self.variant)

    def compute_losses(self, model, batch, generator):
        arguments = self.transform(model(batch["tokens"]), batch["labels"])
        return functional.cross_entropy(*arguments, reduction="none")


@functools.cache
def train_weights():
    runner, indices = ModelRunner(TokenTask()), np.arange(EXAMPLE_COUNT)
    initial = runner.create_initial_weights(0)
    with runner.start_session(initial, TokenDataset(), indices, seed=0) as session:
        for _ in range(32):
            session.run_step()
        return session.take_snapshot()


def compute_gradient(task):
    runner, generator = ModelRunner(task), np.random.default_rng(0)
    result = compute_secret_gradient(runner, train_weights(), TokenDataset(), generator)
    assert sorted(result.indices) == list(range(EXAMPLE_COUNT))
    assert np.linalg.norm(result.calibrated) > 0.01
    return result.calibrated


def compute_metric_norm(task):
    weights = train_weights()
    metric = measure_metric(ModelRunner(task), weights, TokenDataset(), np.arange(256))
    return metric.compute_norm(torch.from_numpy(weights.parameters))


@pytest.mark.parametrize("variant", ["sparse", "checkpointed", "cached", "detached"])
def test_gradient_and_metric_equal_those_of_the_plain_model(variant):
    task, plain = TokenTask(variant), TokenTask()
    np.testing.assert_allclose(compute_gradient(task), compute_gradient(plain), atol=1e-5)
    if variant != "detached":  # Its second pass draws other signs.
        assert compute_metric_norm(task) == pytest.approx(compute_metric_norm(plain), rel=1e-3)
    assert compute_metric_norm(task) == pytest.approx(compute_metric_norm(plain), rel=0.3)


@pytest.mark.parametrize("value", [-torch.inf, torch.finfo(torch.float32).min, -1e4])
def test_masked_logits_have_the_gradient_of_omitted_ones(value):
    is_padding = torch.arange(CLASS_COUNT + 2) >= CLASS_COUNT
    masked = TokenTask(
        transform=lambda logits, labels: (logits.masked_fill(is_padding, value), labels)
    )
    omitted = TokenTask(transform=lambda logits, labels: (logits[:, :CLASS_COUNT], labels))
    np.testing.assert_allclose(compute_gradient(masked), compute_gradient(omitted), atol=1e-4)


def test_contrastive_loss_is_not_calibrated():
    task = TokenTask(transform=lambda logits, _: (logits @ logits.T, torch.arange(len(logits))))
    runner, generator = ModelRunner(task), np.random.default_rng(0)
    gradient = compute_secret_gradient(runner, train_weights(), TokenDataset(), generator)
    assert gradient.compute_losses == task.compute_losses
    assert gradient.calibrated.any()


def test_calibrated_loss_accepts_a_later_batch_with_other_columns():
    padding = [0]
    task = TokenTask(
        transform=lambda logits, labels: (functional.pad(logits, [0, *padding]), labels)
    )
    runner, dataset, weights = ModelRunner(task), TokenDataset(), train_weights()
    gradient = compute_secret_gradient(runner, weights, dataset, np.random.default_rng(0))
    padding[0], indices = 3, np.arange(8)
    (losses,) = runner.map_batches(
        weights,
        [dataset.load_batch(indices)],
        lambda model, batch: gradient.compute_losses(model, batch, torch.Generator()),
    )
    np.testing.assert_allclose(losses, runner.compute_losses(weights, dataset, indices))
