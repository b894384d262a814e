"""The gradient of the secret loss, which serves many turns (journal/bounded-gate.md)."""

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from benchmarks.recipe_chain.library.logits import transform_logits
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, Indices, LossFunction
from mirelay.weights.model_weights import FloatArray, Weights

_BIAS_PENALTY = 0.5  # Keeps the bias of a class without secret examples finite.
_MAX_ITERATION_COUNT = 20
_MAX_LOGIT_COUNT = 1 << 23


def compute_mean_gradient(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    compute_losses: LossFunction,
) -> FloatArray:
    """Return the gradient of the mean loss, in the order of `weights.parameters`."""
    result, slices = np.zeros_like(weights.parameters), weights.manifest.parameter_slices
    generator = torch.Generator().manual_seed(0)

    def add_batch(model: nn.Module, batch: Batch) -> None:
        with torch.enable_grad():
            loss = compute_losses(model, batch, generator).sum() / len(indices)
        parameters = [model.get_parameter(name) for name in slices]
        gradients = torch.autograd.grad(loss, parameters, materialize_grads=True)
        for span, gradient in zip(slices.values(), gradients, strict=True):
            result[span] += gradient.flatten().cpu().numpy()

    runner.map_batches(weights, runner.load_batches(dataset, indices), add_batch)
    return result


def fit_calibrated_loss(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices
) -> LossFunction:
    """Return the task's loss with the temperature and class biases that suit the examples best.

    Its gradient ignores a change in confidence or in class frequencies. A loss without a
    cross-entropy, or with several class counts, is returned unchanged.
    """
    calls: list[tuple[Tensor, Tensor]] = []

    def record_logits(logits: Tensor, labels: Tensor) -> Tensor:
        if sum(item.numel() for item, _ in calls) < _MAX_LOGIT_COUNT:
            is_labelled = (labels >= 0) & (labels < logits.shape[1])  # Not `ignore_index`.
            calls.append((logits[is_labelled].float().cpu(), labels[is_labelled].cpu()))
        return logits

    record_losses = transform_logits(runner.task.compute_losses, record_logits)
    generator, batches = torch.Generator().manual_seed(0), runner.load_batches(dataset, indices)
    runner.map_batches(
        weights, batches, lambda model, batch: record_losses(model, batch, generator)
    )
    if len({logits.shape[1] for logits, _ in calls}) != 1:
        return runner.task.compute_losses
    scale, biases = _fit_scale_and_biases(*map(torch.cat, zip(*calls, strict=True)))
    return transform_logits(
        runner.task.compute_losses,
        lambda logits, _: scale * logits.float() + biases.to(logits.device),
    )


def _fit_scale_and_biases(logits: Tensor, labels: Tensor) -> tuple[float, Tensor]:
    # In these units, each bias has about the curvature of the scale.
    units = (len(labels) / (labels.bincount(minlength=logits.shape[1]) + 1)).sqrt()
    scale, biases = torch.ones((), requires_grad=True), torch.zeros_like(units, requires_grad=True)
    optimizer = torch.optim.LBFGS(
        [scale, biases], max_iter=_MAX_ITERATION_COUNT, line_search_fn="strong_wolfe"
    )

    def compute_objective() -> Tensor:
        optimizer.zero_grad()
        penalty = _BIAS_PENALTY * (units * biases).square().sum() / len(labels)
        objective = functional.cross_entropy(scale * logits + units * biases, labels) + penalty
        torch.autograd.backward(objective)
        return objective

    optimizer.step(compute_objective)  # type: ignore[no-untyped-call]
    return float(scale.detach()), units * biases.detach()
