"""Creates the optimizer that a `RecipeSettings` names."""

import math
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.optim import AdamW, Optimizer

from mirelay.tasks.backend import Backend
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.task import Task

_MOMENTUM = 0.8
_ADAMW_OPTIONS: dict[str, Any] = {"betas": (_MOMENTUM, 0.95), "weight_decay": 0.0, "fused": True}
_ADAMW_RATE_SHARE = 0.4  # For the tensors that Muon does not update.
_MUON_UPDATE_RMS = 0.2
_NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.7750, 2.0315)
_NEWTON_SCHULZ_ITERATION_COUNT = 3
_MIN_NORM = 1e-30


def create_optimizer(
    task: Task, recipe: RecipeSettings, backend: Backend, model: nn.Module
) -> Optimizer:
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer: Optimizer
    if recipe.optimizer == "task":
        optimizer = task.recipe.create_optimizer(parameters)
    elif recipe.optimizer == "adamw":
        optimizer = AdamW(parameters, **_ADAMW_OPTIONS)
    else:
        optimizer = Muon(parameters, _list_hidden_matrices(model), backend)
    if recipe.learning_rate is not None:
        max_rate = max(group["lr"] for group in optimizer.param_groups)
        for group in optimizer.param_groups:
            group["lr"] = recipe.learning_rate * group["lr"] / max_rate
    return optimizer


class Muon(Optimizer):
    """Orthogonalized momentum for `matrices`, and AdamW for the other `parameters`.

    `torch.optim.Muon` accepts no convolution kernels, and iterates in bfloat16 even on a processor
    that emulates it.
    """

    def __init__(
        self, parameters: list[nn.Parameter], matrices: set[Tensor], backend: Backend
    ) -> None:
        self._backend = backend
        matrix_group = {"params": [item for item in parameters if item in matrices], "lr": 1.0}
        other_parameters = [item for item in parameters if item not in matrices]
        self._adamw = AdamW([{"params": other_parameters}], _ADAMW_RATE_SHARE, **_ADAMW_OPTIONS)
        super().__init__([matrix_group, *self._adamw.param_groups], {})

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        self._adamw.step()
        group = self.param_groups[0]
        for matrix in group["params"]:
            if matrix.grad is not None:
                self._update_matrix(matrix, matrix.grad, group["lr"])

    def _update_matrix(self, matrix: Tensor, gradient: Tensor, rate: float) -> None:
        state = self.state[matrix]
        if not state:
            state["momentum"] = torch.zeros_like(matrix)
        momentum = state["momentum"].lerp_(gradient, 1 - _MOMENTUM)
        update = gradient.lerp_(momentum, _MOMENTUM).to(getattr(torch, self._backend.precision))
        with self._backend.use_kernels():
            update = _orthogonalize(update.flatten(1))
        update = gradient.copy_(update.view_as(gradient))
        norm = torch.linalg.vector_norm(update).clamp(min=_MIN_NORM)
        matrix.addcdiv_(update, norm, value=-rate * _MUON_UPDATE_RMS * math.sqrt(matrix.numel()))


def _orthogonalize(matrix: Tensor) -> Tensor:
    """Move the larger singular values close to 1, and amplify the others."""
    is_tall = matrix.shape[0] > matrix.shape[1]
    linear, cubic, quintic = _NEWTON_SCHULZ_COEFFICIENTS
    matrix = matrix / torch.linalg.vector_norm(matrix).clamp(min=_MIN_NORM)
    for index in range(_NEWTON_SCHULZ_ITERATION_COUNT):
        gram = _multiply(matrix.T, matrix) if is_tall else _multiply(matrix, matrix.T)
        if index == 0:
            # This bounds the squared spectral norm more tightly than the norm of `matrix` does.
            bound = torch.linalg.vector_norm(gram).clamp(min=_MIN_NORM)
            gram /= bound
        polynomial = _multiply(gram, gram.T).mul_(quintic).add_(gram, alpha=cubic)
        polynomial.diagonal().add_(linear)
        if index == 0:
            polynomial /= bound.sqrt()
        matrix = _multiply(matrix, polynomial.T) if is_tall else _multiply(polynomial, matrix)
    return matrix


def _multiply(left: Tensor, right: Tensor) -> Tensor:
    """In float32, a backend has a faster kernel only for `linear`."""
    return left @ right if left.dtype is torch.bfloat16 else functional.linear(left, right.T)


def _list_hidden_matrices(model: nn.Module) -> set[Tensor]:
    """Return the weights of the linear and convolutional layers between the first and the last."""
    layer_types = (nn.Embedding, nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)
    layers = [module for module in model.modules() if isinstance(module, layer_types)]
    embeddings = {layer.weight for layer in layers if isinstance(layer, nn.Embedding)}
    return {layer.weight for layer in layers[1:-1]} - embeddings
