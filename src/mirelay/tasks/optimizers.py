"""Creates the optimizer that a `RecipeSettings` names."""

import math
from collections import defaultdict
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import AdamW, Optimizer

from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.task import Task

_MOMENTUM = 0.8
_ADAMW_OPTIONS: dict[str, Any] = {"betas": (_MOMENTUM, 0.95), "weight_decay": 0.0, "fused": True}
_ADAMW_RATE_SHARE = 0.4  # For the tensors that Muon does not update.
_MUON_UPDATE_RMS = 0.2
_NEWTON_SCHULZ_COEFFICIENTS = [(3.4445, -4.7750, 2.0315)] * 5


def create_optimizer(task: Task, recipe: RecipeSettings, model: nn.Module) -> Optimizer:
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer: Optimizer
    if recipe.optimizer == "task":
        optimizer = task.recipe.create_optimizer(parameters)
    elif recipe.optimizer == "adamw":
        optimizer = AdamW(parameters, **_ADAMW_OPTIONS)
    else:
        optimizer = Muon(parameters, _list_hidden_matrices(model))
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

    def __init__(self, parameters: list[nn.Parameter], matrices: set[Tensor]) -> None:
        matrix_group = {"params": [item for item in parameters if item in matrices], "lr": 1.0}
        other_parameters = [item for item in parameters if item not in matrices]
        self._adamw = AdamW([{"params": other_parameters}], _ADAMW_RATE_SHARE, **_ADAMW_OPTIONS)
        super().__init__([matrix_group, *self._adamw.param_groups], {})

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        self._adamw.step()
        group = self.param_groups[0]
        matrices_by_shape = defaultdict(list)
        for matrix in group["params"]:
            if matrix.grad is not None:
                matrices_by_shape[matrix.shape].append(matrix)
        for matrices in matrices_by_shape.values():
            updates = _orthogonalize(torch.stack([self._add_momentum(item) for item in matrices]))
            rate = group["lr"] * _MUON_UPDATE_RMS * math.sqrt(max(updates.shape[1:]))
            for matrix, update in zip(matrices, updates, strict=True):
                matrix.sub_(update.reshape(matrix.shape), alpha=rate)

    def _add_momentum(self, matrix: Any) -> Tensor:
        state = self.state[matrix]
        if not state:
            state["momentum"] = torch.zeros_like(matrix)
        momentum = state["momentum"].lerp_(matrix.grad, 1 - _MOMENTUM)
        update: Tensor = matrix.grad.lerp(momentum, _MOMENTUM)
        return update.flatten(1).bfloat16()


def _orthogonalize(matrices: Tensor) -> Tensor:
    """Move the singular values of each matrix in a batch close to 1."""
    if matrices.shape[1] > matrices.shape[2]:
        return _orthogonalize(matrices.mT).mT
    matrices = matrices / matrices.norm(dim=(1, 2), keepdim=True).clamp(min=1e-20)
    for linear, cubic, quintic in _NEWTON_SCHULZ_COEFFICIENTS:
        gram = matrices @ matrices.mT
        polynomial = gram.baddbmm(gram, gram, beta=cubic, alpha=quintic)
        matrices = matrices.baddbmm(polynomial, matrices, beta=linear)
    return matrices


def _list_hidden_matrices(model: nn.Module) -> set[Tensor]:
    """Return the weights of the linear and convolutional layers between the first and the last."""
    layer_types = (nn.Embedding, nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)
    layers = [module for module in model.modules() if isinstance(module, layer_types)]
    embeddings = {layer.weight for layer in layers if isinstance(layer, nn.Embedding)}
    return {layer.weight for layer in layers[1:-1]} - embeddings
