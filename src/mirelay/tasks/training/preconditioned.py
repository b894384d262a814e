"""Polyak steps in a metric that all contributors share (journal/preconditioned-recipe.md)."""

import math
from collections.abc import Iterable

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from mirelay.tasks.compute.cpu_kernels import multiply_matrices
from mirelay.tasks.metric.factor import orthonormalize_columns
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.muon import decompose_projection

# Equalizing only the largest singular values learns more than all (journal/fixed-rate.md).
CLIPPED_RANK = 16
_MIN_CLIPPED_SHARE = 1 / 41  # Of the largest. It bounds the amplification of rounding errors.
_MIN_PEAK = 1e-30
_MAX_STEP_SIZE = torch.finfo(torch.float32).max


class PreconditionedOptimizer(Optimizer):
    """Accumulates the gradients of `steps_per_update` batches, which may be fractional.

    To first order, an update lowers the loss of its batches by `lr` times that loss.
    """

    def __init__(
        self,
        model: nn.Module,
        metric: Metric,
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
        self._remaining_step_count, self._loss_sum = steps_per_update, 0.0
        self._step_size = 0.0  # Of the newest update.
        self._last_step: tuple[dict[Tensor, Tensor], float] = {}, 0.0  # Directions and size.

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

    def step(self, closure: None = None) -> None:  # type: ignore[override]
        """Apply and free the accumulated gradients, if there are any."""
        directions, step_size = self._apply_update(self._metrics, self._is_orthogonalized, math.inf)
        if directions:
            self._step_size = step_size

    def apply_last_step(self, parameters: Iterable[Tensor]) -> None:
        """Add the gradients of `parameters` to the newest update, and free the others.

        They get its step size, unless that would exceed their own Polyak step.
        """
        self._last_step = self._apply_update(parameters, False, self._step_size)
        self.zero_grad()

    @torch.no_grad()
    def revert_last_step(self) -> None:
        (directions, step_size), self._last_step = self._last_step, ({}, 0.0)
        for parameter, direction in directions.items():
            parameter.add_(direction, alpha=step_size)

    @torch.no_grad()
    def _apply_update(
        self, parameters: Iterable[Tensor], is_orthogonalized: bool, max_step_size: float
    ) -> tuple[dict[Tensor, Tensor], float]:
        directions, slope = {}, 0.0
        for parameter in parameters:
            if parameter.grad is not None:
                metric, gradient = self._metrics[parameter], parameter.grad.to_dense()
                if is_orthogonalized and gradient.ndim > 1 and gradient.numel():
                    direction, factor, tensor_slope = _compute_clipped_direction(metric, gradient)
                else:
                    direction, factor = metric.multiply_tensor(gradient, -1), 1.0
                    tensor_slope = float(gradient.flatten() @ direction.flatten())
                slope += factor * tensor_slope
                # The next tensor reuses the pages of `direction`, and faults in no new ones.
                directions[parameter] = torch.mul(direction, factor, out=gradient)
                parameter.grad = None
        step_size = self.param_groups[0]["lr"] * self._loss_sum / slope if slope else 0.0
        step_size = min(step_size, max_step_size)
        if abs(step_size) > _MAX_STEP_SIZE:  # torch would raise. The self-check finds the result.
            step_size = math.inf
        for parameter, direction in directions.items():
            parameter.sub_(direction, alpha=step_size)
        self._loss_sum = 0.0
        return directions, step_size


def _compute_clipped_direction(
    metric: TensorMetric, gradient: Tensor
) -> tuple[Tensor, float, float]:
    """Whiten `gradient`, clip as `clip_singular_values` does, and whiten again.

    The clipping has a low rank, so no whitened matrix is formed (journal/member-slot.md). Also
    return the factor that restores the norm in the metric, and the inner product with `gradient`.
    """
    matrix = gradient.flatten(1)
    is_tall = matrix.shape[0] > matrix.shape[1]
    short, long = (metric.columns, metric.rows) if is_tall else (metric.rows, metric.columns)

    def multiply_gradient(vectors: Tensor, is_transposed: bool) -> Tensor:
        if is_transposed:
            return multiply_matrices(vectors.T, matrix).T
        return multiply_matrices(matrix, vectors)

    rank = min(CLIPPED_RANK, size := min(matrix.shape))
    samples = matrix.new_zeros(size, rank)
    samples[:: size // rank][:rank].fill_diagonal_(1)
    samples = multiply_gradient(short.multiply_columns(samples, -0.5), not is_tall)
    samples = multiply_gradient(long.multiply_columns(samples / _get_peak(samples), -1), is_tall)
    basis = orthonormalize_columns(short.multiply_columns(samples, -0.5).cpu()).to(matrix)
    basis = short.multiply_columns(basis, -0.5)
    projection = long.multiply_columns(multiply_gradient(basis, not is_tall), -0.5)
    peak = _get_peak(projection)
    values, rotation, limit = decompose_projection(projection.T / peak, _MIN_CLIPPED_SHARE)
    clipped = values.minimum(limit)
    change = basis @ (rotation * (clipped / values - 1) @ rotation.T).to(matrix) * metric.scale
    terms = change, long.multiply_columns(projection, -0.5)
    direction = metric.multiply_tensor(gradient, -1, terms[::-1] if is_tall else terms)
    slope = float(gradient.flatten() @ direction.flatten())
    # The squared norms before and after clipping differ from the slope only in these values.
    excess, unit = values - clipped, metric.scale * peak**2
    before, after = slope + unit * float(excess @ values), slope - unit * float(excess @ clipped)
    return direction, math.sqrt(before / after) if after > 0 else 1.0, slope


def _get_peak(tensor: Tensor) -> float:
    """Dividing by it keeps the products of a tiny gradient from underflowing."""
    return max(float(tensor.abs().max()), _MIN_PEAK)
