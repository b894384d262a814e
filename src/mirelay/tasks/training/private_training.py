"""Differentially private turns (journal/private-turns.md).

Each example adds one gradient of norm at most 1 to exactly one noisy sum. The whole turn is then
one Gaussian mechanism for that example, however often its weights are read or rebased.
Neighboring datasets differ in the content of one example (OpenDP's `ChangeOneDistance`).
"""

import functools
import math
import os
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from mirelay.tasks.compute.device_transfers import move_tensors
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.pretrained.extras import require_extras
from mirelay.tasks.task import Batch, Dataset, Indices, TaskError
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.training.session import TrainingSession
from mirelay.weights.model_weights import Weights

PRIVACY_DELTA = 1e-5
# A turn reads a public number of examples, so an absent one is replaced, perhaps by its opposite.
_SENSITIVITY = 2.0
_RELATIVE_STEP_SIZE = 0.01  # Of the parameters' norm, at a learning rate of 1.
_ROUNDING_MARGIN = 1.001


@functools.cache
def compute_noise_multiplier(epsilon: float) -> float:
    """Return the standard deviation that gives `epsilon` to a sum of vectors of norm at most 1."""
    require_extras(["opendp"])
    import opendp.prelude as dp

    dp.enable_features("contrib")

    def is_private(scale: float) -> bool:
        space = dp.atom_domain(T=float, nan=False), dp.absolute_distance(T=float)
        mechanism: Any = dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, scale))
        return bool(mechanism.map(_SENSITIVITY).epsilon(PRIVACY_DELTA) <= epsilon)

    return float(dp.binary_search(is_private, (0.1, 1e4)))


def draw_secret_noise(shape: torch.Size) -> Tensor:
    """Return standard normal values. A generator's state could be recovered from a public delta."""
    integers = np.frombuffer(os.urandom(8 * shape.numel()), np.uint64) >> 12
    noise: Tensor = torch.special.ndtri(torch.from_numpy((integers + 0.5) / 2**52))
    return noise.float().view(shape)


class _PrivateOptimizer(PreconditionedOptimizer):
    """Updates the weights only when they are read, because each update needs its own noise."""

    def __init__(self, model: nn.Module, metric: Metric, rate: float, epsilon: float) -> None:
        super().__init__(
            model, metric, rate=rate, steps_per_update=math.inf, is_orthogonalized=False
        )
        self._noise_multiplier = compute_noise_multiplier(epsilon)
        self._sums: list[Tensor] = []

    def add_example(self, loss: Tensor) -> None:
        gradients = torch.autograd.grad(loss, list(self._metrics), materialize_grads=True)
        with torch.autocast(loss.device.type, enabled=False):
            pairs = zip(self._metrics.values(), gradients, strict=True)
            whitened = [metric.multiply_tensor(gradient, -0.5) for metric, gradient in pairs]
        self._sums = self._sums or [torch.zeros_like(item) for item in whitened]
        if 1e-12 < (norm := _compute_norm(whitened)) < math.inf:
            for total, item in zip(self._sums, whitened, strict=True):
                total.add_(item, alpha=1 / (_ROUNDING_MARGIN * norm))

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        sums, self._sums = self._sums, []
        if not sums:
            return
        for total, metric in zip(sums, self._metrics.values(), strict=True):
            total.add_(draw_secret_noise(total.shape).to(total), alpha=self._noise_multiplier)
            total.copy_(metric.multiply_tensor(total, -0.5))
        size = _RELATIVE_STEP_SIZE * _compute_norm(list(self._metrics)) / _compute_norm(sums)
        for parameter, direction in zip(self._metrics, sums, strict=True):
            parameter.sub_(direction, alpha=self.param_groups[0]["lr"] * size)


def start_private_session(
    runner: ModelRunner,
    recipe: RecipeSettings,
    parent: Weights,
    dataset: Dataset,
    indices: Indices,
    metric: Metric,
) -> TrainingSession:
    """It uses the task's plain loss, because label offsets depend on the other examples."""
    rate, epsilon = recipe.learning_rate, recipe.epsilon
    if rate is None or epsilon is None:
        raise TaskError("a private turn requires recipe.learning_rate and recipe.epsilon")
    backend, optimizers = runner.training_backend, list[_PrivateOptimizer]()
    batches = iter(np.array_split(indices, math.ceil(len(indices) / recipe.batch_size)))

    def create_optimizer(model: nn.Module) -> _PrivateOptimizer:
        model.eval()  # Batch statistics would mix the examples.
        optimizers.append(_PrivateOptimizer(model, metric, rate, epsilon))
        return optimizers[0]

    def add_batch(model: nn.Module, batch: Batch, generator: torch.Generator) -> Tensor:
        """Load the examples singly, since padding depends on the others. None is read twice."""
        for index in next(batches, ()):
            buffers = {name: model.get_buffer(name).clone() for name in parent.buffers}
            example = move_tensors(dataset.load_batch(np.array([index])), backend.device)
            optimizers[0].add_example(runner.task.compute_losses(model, example, generator).sum())
            for name, value in buffers.items():
                model.get_buffer(name).copy_(value)
        return torch.zeros(1, requires_grad=True)

    return runner.start_session(
        parent,
        dataset,
        indices,
        seed=0,
        batch_size=recipe.batch_size,
        compute_losses=add_batch,
        create_optimizer=create_optimizer,
        is_optimizer_per_tensor=False,
        checks_gradients=False,  # One example must not affect which others are read.
    )


def _compute_norm(tensors: list[Tensor]) -> float:
    return math.sqrt(sum(float(item.square().sum()) for item in tensors))
