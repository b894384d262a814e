"""Fits a pretrained classifier's output layer, and nothing else (journal/version-0.md)."""

import torch
from torch import Tensor, nn
from torch.nn import functional

from mirelay.tasks.task import Batch, Dataset, Indices
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_PENALTIES = [4.0**-exponent for exponent in range(-4, 6)]  # Of the weights' squared distance.
_MAX_ITERATION_COUNT = 60


def compute_features(
    runner: ModelRunner, weights: Weights, head_name: str, dataset: Dataset, indices: Indices
) -> tuple[Tensor, Tensor]:
    """Return the inputs of the layer `head_name`, and the labels."""

    def compute_batch(model: nn.Module, batch: Batch) -> tuple[Tensor, Tensor]:
        inputs: list[Tensor] = []
        with model.get_submodule(head_name).register_forward_pre_hook(
            lambda _, arguments: inputs.append(arguments[0])
        ):
            runner.task.compute_losses(model, batch, torch.Generator().manual_seed(0))
        return inputs[0].float(), batch["labels"].long()

    results = runner.map_batches(weights, runner.load_batches(dataset, indices), compute_batch)
    return torch.cat([item[0] for item in results]), torch.cat([item[1] for item in results])


def fit_head(
    weights: Weights,
    head_name: str,
    training: tuple[Tensor, Tensor],
    held_out: tuple[Tensor, Tensor],
    new_head_scale: float = 1.0,
) -> Weights:
    """Fit a logistic regression, and lower its penalty until the loss on `held_out` rises.

    The penalty pulls toward the checkpoint's layer if that beats a uniform prediction, else to 0.
    In the second case, the result is multiplied by `new_head_scale`.
    """
    tensors = (fitted := weights.copy()).get_tensors()
    weight = torch.from_numpy(tensors[f"{head_name}.weight"])
    has_bias = f"{head_name}.bias" in weights.manifest.parameter_slices
    bias = torch.from_numpy(tensors[f"{head_name}.bias"]) if has_bias else torch.zeros(len(weight))

    def compute_held_out_loss(layer: tuple[Tensor, Tensor]) -> float:
        return float(functional.cross_entropy(functional.linear(held_out[0], *layer), held_out[1]))

    best = prior = min((weight, bias), (0 * weight, 0 * bias), key=compute_held_out_loss)
    features, labels = training
    prior_logits, mean = functional.linear(features, *prior), has_bias * features.mean(dim=0)
    scale = (features - mean).square().mean().sqrt()
    inputs = functional.pad((features - mean) / scale, (0, 1), value=float(has_bias))
    change = torch.zeros(len(weight), inputs.shape[1])
    for penalty in _PENALTIES:
        change = _minimize_loss(change, inputs, prior_logits, labels, penalty)
        slopes = change[:, :-1] / scale
        candidate = prior[0] + slopes, prior[1] + change[:, -1] - slopes @ mean
        if not compute_held_out_loss(candidate) < compute_held_out_loss(best):
            break
        best = candidate
    factor = 1.0 if prior[0] is weight else new_head_scale
    weight.copy_(factor * best[0])
    bias.copy_(factor * best[1])
    return fitted


def _minimize_loss(
    start: Tensor, inputs: Tensor, prior_logits: Tensor, labels: Tensor, penalty: float
) -> Tensor:
    change = start.clone().requires_grad_()
    optimizer = torch.optim.LBFGS(
        [change], max_iter=_MAX_ITERATION_COUNT, history_size=10, line_search_fn="strong_wolfe"
    )

    def compute_objective() -> Tensor:
        objective = functional.cross_entropy(prior_logits + inputs @ change.T, labels)
        objective = objective + penalty * change.square().sum() / len(inputs)
        (change.grad,) = torch.autograd.grad(objective, change)
        return objective.detach()

    optimizer.step(compute_objective)  # type: ignore[no-untyped-call]
    return change.detach()
