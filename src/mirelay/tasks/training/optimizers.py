"""Creates the optimizer that a `RecipeSettings` names."""

import math

import torch
from torch import Tensor, nn
from torch.optim import AdamW, Optimizer

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.task import Task
from mirelay.tasks.training.muon import MOMENTUM, Muon
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.weights.manifest import Manifest, TensorRole

_VARIANCE_DECAY = 0.95
_EPSILON = 1e-8
_ADAM_RATE_SHARE = 0.4  # Of Muon's rate, for the tensors that Muon does not update.


def create_optimizer(
    task: Task,
    recipe: RecipeSettings,
    model: nn.Module,
    backend: Backend,
    whitening_factors: dict[Tensor, Tensor],
) -> Optimizer:
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    if recipe.optimizer == "task":
        optimizer = task.recipe.create_optimizer(parameters)
    else:
        matrices, head = _find_matrices_and_head(model)
        matrices = matrices if recipe.optimizer == "muon" else set()
        parts = [
            _SharedVarianceAdam([item for item in parameters if item in head]),
            _create_adamw([item for item in parameters if not (item in matrices or item in head)]),
        ]
        if recipe.optimizer == "muon":
            muon_parameters: list[Tensor] = [item for item in parameters if item in matrices]
            parts.append(Muon(muon_parameters, whitening_factors, backend))
        optimizer = _CombinedOptimizer(*parts)
    if recipe.learning_rate is not None:
        max_rate = max(group["lr"] for group in optimizer.param_groups)
        for group in optimizer.param_groups:
            group["lr"] = recipe.learning_rate * (group["lr"] / max_rate)
    return optimizer


def get_task_learning_rate(task: Task, manifest: Manifest) -> float:
    """Return the highest rate of the task's own optimizer."""
    return max(float(group["lr"]) for group in _inspect_optimizer(task, manifest).param_groups)


def _inspect_optimizer(task: Task, manifest: Manifest) -> Optimizer:
    """Create the task's own optimizer for parameters that occupy no memory."""
    specs = manifest.get_specs(TensorRole.PARAMETER)
    return task.recipe.create_optimizer(
        [nn.Parameter(torch.zeros(()).expand(spec.shape)) for spec in specs]
    )


def _create_adamw(parameters: list[Tensor]) -> Optimizer:
    betas = MOMENTUM, _VARIANCE_DECAY
    return AdamW([{"params": parameters}], _ADAM_RATE_SHARE, betas, _EPSILON, 0.0, fused=True)


def _find_matrices_and_head(model: nn.Module) -> tuple[set[Tensor], set[Tensor]]:
    """Return the weights of all layers but the last, and the parameters of the last."""
    layer_types = (nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)
    layers = [module for module in model.modules() if isinstance(module, layer_types)]
    embeddings = {item.weight for item in model.modules() if isinstance(item, nn.Embedding)}
    head: set[Tensor] = {item for layer in layers[-1:] for item in layer.parameters()}
    return {layer.weight for layer in layers} - embeddings - head, head


class _CombinedOptimizer(Optimizer):
    def __init__(self, *optimizers: Optimizer) -> None:
        super().__init__([group for item in optimizers for group in item.param_groups], {})
        self._optimizers = optimizers

    def step(self, closure: None = None) -> None:  # type: ignore[override]
        for optimizer in self._optimizers:
            optimizer.step()


class _SharedVarianceAdam(Optimizer):
    """Adam for the last layer, with one second moment for all outputs.

    With its own, the row of a class that the collection lacks would move as fast as the others,
    and the logit of a rare class would fall without bound in a long chain.
    """

    def __init__(self, parameters: list[Tensor]) -> None:
        super().__init__([{"params": parameters}], {"lr": _ADAM_RATE_SHARE})

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        (group,) = self.param_groups
        for parameter in group["params"]:
            if (gradient := parameter.grad) is None:
                continue
            state = self.state[parameter]
            if not state:
                state.update(step=0, mean=torch.zeros_like(gradient), variance=0 * gradient[0])
            step = state["step"] = state["step"] + 1
            mean = state["mean"].lerp_(gradient, 1 - MOMENTUM)
            variance = state["variance"].lerp_(gradient.square().mean(dim=0), 1 - _VARIANCE_DECAY)
            correction = math.sqrt(1 - _VARIANCE_DECAY**step) / (1 - MOMENTUM**step)
            parameter.addcdiv_(mean, variance.sqrt() + _EPSILON, value=-group["lr"] * correction)
