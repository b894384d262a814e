"""Stateless steps in a metric that all contributors share (journal/preconditioned-recipe.md)."""

from typing import Literal

import torch
from torch import Generator, Tensor, nn
from torch.optim import Optimizer

from benchmarks.recipe_chain.library.metric import LayerMetric, Metric
from mirelay.tasks.backend import Backend
from mirelay.tasks.muon import _orthogonalize
from mirelay.tasks.session import OptimizerFactory
from mirelay.tasks.task import Batch, LossFunction, TaskError

Direction = Literal["natural", "muon", "two-sided-muon"]
"""Both forms of Muon are off by default: they were as accurate as `natural`, and 1.5 times slower.

Try them when all layers of a model train, which has not been measured.
"""

_ORTHOGONALIZATION_STEP_COUNT = 3


def create_preconditioned_training(
    metric: Metric,
    compute_losses: LossFunction,
    *,
    rate: float,
    direction: Direction,
    backend: Backend,
) -> tuple[LossFunction, OptimizerFactory]:
    """Return the loss and the optimizer for one session with `is_optimizer_per_tensor=False`."""
    batch_losses: list[float] = []

    def record_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        losses = compute_losses(model, batch, generator)
        batch_losses[:] = [float(losses.detach().mean())]
        return losses

    def create_optimizer(model: nn.Module) -> Optimizer:
        layers: dict[Tensor, LayerMetric] = {
            model.get_parameter(name): layer for name, layer in metric.items()
        }
        return _PolyakOptimizer(layers, batch_losses, rate, direction, backend)

    return record_losses, create_optimizer


class _PolyakOptimizer(Optimizer):
    """To first order, each step lowers the loss of its batch by the share `lr`."""

    def __init__(
        self,
        layers: dict[Tensor, LayerMetric],
        batch_losses: list[float],
        rate: float,
        direction: Direction,
        backend: Backend,
    ) -> None:
        super().__init__(list(layers), {"lr": rate})
        self._layers, self._batch_losses, self._direction = layers, batch_losses, direction
        self._dtype = getattr(torch, backend.precision)

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        if (loss := self._batch_losses.pop()) < 0:
            raise TaskError(f"the batch has {loss=:g}; the Polyak step needs a non-negative loss")
        directions, slope = {}, 0.0
        for matrix, layer in self._layers.items():
            if (gradient := matrix.grad) is not None:
                directions[matrix] = self._compute_direction(
                    matrix, layer, gradient.to(self._dtype)
                ).float()
                slope += float(gradient.flatten() @ directions[matrix].flatten())
        if slope != 0:
            step_size = self.param_groups[0]["lr"] * loss / abs(slope)
            for matrix, direction in directions.items():
                matrix.sub_(direction, alpha=step_size)

    def _compute_direction(self, matrix: Tensor, layer: LayerMetric, gradient: Tensor) -> Tensor:
        if self._direction == "natural":
            return layer.multiply_matrix(gradient, -1)
        if self._direction == "muon":
            return self._orthogonalize(layer.inputs.multiply_rows(gradient, -1), matrix)
        whitened = layer.multiply_matrix(gradient, -0.5)
        return layer.multiply_matrix(self._orthogonalize(whitened, whitened), -0.5)

    def _orthogonalize(self, matrix: Tensor, norm_source: Tensor) -> Tensor:
        result = _orthogonalize(matrix.to(self._dtype), _ORTHOGONALIZATION_STEP_COUNT).float()
        norm, target_norm = (
            float(torch.linalg.vector_norm(item)) for item in (result, norm_source)
        )
        return result.mul_(target_norm / (norm or 1))
