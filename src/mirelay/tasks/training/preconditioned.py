"""Polyak steps in a metric that all contributors share (journal/preconditioned-recipe.md)."""

import math

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.muon import clip_singular_values

# Equalizing only the largest singular values learns more than all (journal/fixed-rate.md).
CLIPPED_RANK = 16
_MIN_CLIPPED_SHARE = 1 / 41  # Of the largest. It bounds the amplification of rounding errors.
_MAX_STEP_SIZE = torch.finfo(torch.float32).max


class PreconditionedOptimizer(Optimizer):
    """Accumulates the gradients of `steps_per_update` batches, which may be fractional.

    To first order, an update lowers the loss of its batches by `lr` times that loss.
    """

    def __init__(
        self,
        model: nn.Module,
        metric: Metric,
        backend: Backend,
        *,
        rate: float,
        steps_per_update: float,
        is_orthogonalized: bool,
    ) -> None:
        self._metrics: dict[Tensor, TensorMetric] = {
            model.get_parameter(name): item for name, item in metric.tensors.items()
        }
        super().__init__(list(self._metrics), {"lr": rate})
        self._steps_per_update, self._is_orthogonalized = steps_per_update, is_orthogonalized
        self._backend, self._dtype = backend, getattr(torch, backend.precision)
        self._remaining_step_count, self._loss_sum = steps_per_update, 0.0

    def add_batch(self, mean_loss: float, *, is_partial: bool = False) -> None:
        """Call this after the backward pass of `mean_loss`. A partial batch completes no step."""
        if mean_loss < 0:
            raise TaskError(f"a batch has {mean_loss=:g}; a negative loss needs optimizer='adamw'")
        self._loss_sum += mean_loss
        if is_partial:
            return
        self._remaining_step_count -= 1
        if self._remaining_step_count < 0.5:
            self._remaining_step_count += self._steps_per_update
            self.step()

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        """Apply and free the accumulated gradients, if there are any."""
        directions, slope = {}, 0.0
        for parameter, metric in self._metrics.items():
            if parameter.grad is not None:
                gradient = parameter.grad.to_dense()
                direction = self._compute_direction(metric, gradient)
                slope += float(gradient.flatten() @ direction.flatten())
                # The next tensor reuses the pages of `direction`, and faults in no new ones.
                directions[parameter], parameter.grad = gradient.copy_(direction), None
        step_size = self.param_groups[0]["lr"] * self._loss_sum / slope if slope else 0.0
        if abs(step_size) > _MAX_STEP_SIZE:  # torch would raise. The self-check finds the result.
            step_size = math.inf
        for parameter, direction in directions.items():
            parameter.sub_(direction, alpha=step_size)
        self._loss_sum = 0.0

    def _compute_direction(self, metric: TensorMetric, gradient: Tensor) -> Tensor:
        if not self._is_orthogonalized or gradient.ndim < 2:
            return metric.multiply_tensor(gradient, -1)
        whitened = metric.multiply_tensor(gradient, -0.5).flatten(1)
        if not (norm := torch.linalg.vector_norm(whitened)):
            return whitened.view_as(gradient)
        result = whitened.div_(norm).to(self._dtype)
        with self._backend.use_kernels():
            rank = min(CLIPPED_RANK, *result.shape)
            clip_singular_values(result, rank, min_share=_MIN_CLIPPED_SHARE)
        whitened.copy_(result)
        whitened *= norm / torch.linalg.vector_norm(whitened)
        return metric.multiply_tensor(whitened, -0.5).view_as(gradient)
