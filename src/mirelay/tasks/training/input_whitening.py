"""Measures the input covariance of linear layers, so that Muon can work on whitened inputs.

An update then changes little along the directions that all examples share, where one turn would
overwrite the others (journal/recipe.md).
"""

from contextlib import ExitStack

import torch
from torch import Generator, Tensor, nn

from mirelay.tasks.task import Batch, LossFunction
from mirelay.tasks.training.muon import MAX_ORTHOGONALIZED_RANK

_DAMPING = 0.3  # Relative to the mean variance.
_MAX_FEATURE_COUNT = 2048
_MAX_ROW_COUNT = 2048
_MIN_ROW_COUNT = 256


def _is_whitened(layer: nn.Module) -> bool:
    return (
        isinstance(layer, nn.Linear)
        and layer.weight.requires_grad
        and layer.in_features <= _MAX_FEATURE_COUNT
        and min(layer.weight.shape) <= MAX_ORTHOGONALIZED_RANK
    )


class InputWhitening:
    def __init__(self) -> None:
        self.factors: dict[Tensor, Tensor] = {}
        """For a layer's weight, the inverse of its damped input covariance."""
        self._is_measured = False

    def measure_first_batch(self, compute_losses: LossFunction) -> LossFunction:
        """Return the same loss, whose first call fills `factors`."""

        def compute_measured_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
            with ExitStack() as hooks:
                for layer in [] if self._is_measured else model.modules():
                    if _is_whitened(layer):
                        hooks.enter_context(layer.register_forward_pre_hook(self._measure_layer))
                self._is_measured = True
                return compute_losses(model, batch, generator)

        return compute_measured_losses

    def _measure_layer(self, layer: nn.Linear, inputs: tuple[Tensor, ...]) -> None:
        if not (inputs and torch.is_grad_enabled()):
            return
        rows = inputs[0].detach().reshape(-1, layer.in_features)[:_MAX_ROW_COUNT].float()
        if len(rows) < _MIN_ROW_COUNT:
            return
        with torch.autocast(rows.device.type, enabled=False):
            covariance = nn.functional.linear(rows.T, rows.T).cpu()
            identity = torch.eye(layer.in_features)
            covariance = covariance / covariance.diagonal().mean() + _DAMPING * identity
            factor, error_code = torch.linalg.cholesky_ex(covariance)
        if error_code == 0 and factor.isfinite().all():  # Not if all inputs are 0, or one is NaN.
            self.factors[layer.weight] = factor.cholesky_inverse().contiguous().to(rows.device)
