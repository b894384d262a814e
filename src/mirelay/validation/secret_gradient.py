"""The gradient of the secret loss, which serves many turns (journal/bounded-gate.md)."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from mirelay.tasks.custom.format1_task import Format1Task
from mirelay.tasks.task import Batch, Dataset, Indices, LossFunction
from mirelay.tasks.training.gradients import compute_gradients
from mirelay.tasks.training.logits import transform_logits
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_sample import evaluate_parts
from mirelay.weights.model_weights import FloatArray, Weights

GRADIENT_INTERVAL = 8
MAX_GRADIENT_EXAMPLE_COUNT = 65_536

_MIN_EXAMPLE_COUNT, _EXAMPLES_PER_VERSION = 1024, 64
_INTERVAL_DIVISOR = 4  # With 2, audits measured 30% less gain (journal/validator-pace.md).
_BIAS_PENALTY = 0.5  # Keeps the bias of a class without secret examples finite.
_MAX_ITERATION_COUNT = 20
_MAX_LOGIT_COUNT = 1 << 23
_MIN_LOGIT = -1e3  # Relative to the largest of its row. A lower one is a mask, such as -inf.


class SecretGradient(NamedTuple):
    calibrated: FloatArray
    """Of `compute_losses`, the result of `fit_calibrated_loss`, at `anchor`."""
    indices: Indices
    """Of its examples, by descending loss."""
    anchor: Weights
    compute_losses: LossFunction

    @property
    def example_count(self) -> int:
        return len(self.indices)


def count_gradient_examples(secret_data: Dataset, version: int) -> int:
    """A later turn has a smaller benefit, so measuring it needs more examples."""
    count = max(_MIN_EXAMPLE_COUNT, _EXAMPLES_PER_VERSION * version)
    return min(len(secret_data), count, MAX_GRADIENT_EXAMPLE_COUNT)


def compute_gradient_interval(version: int) -> int:
    """Return the number of versions after `version` that its gradient serves."""
    return min(max(GRADIENT_INTERVAL, version // _INTERVAL_DIVISOR), max(version, 2))


def compute_secret_gradient(
    runner: ModelRunner,
    anchor: Weights,
    secret_data: Dataset,
    generator: np.random.Generator,
    version: int = 0,
    *,
    example_count: int | None = None,
) -> SecretGradient:
    """`anchor` is the export at `version`."""
    example_count = example_count or count_gradient_examples(secret_data, version)
    indices = generator.permutation(len(secret_data))[:example_count]
    try:
        return _compute_gradient(runner, anchor, secret_data, indices)
    except Exception:  # A gate can miss the few examples on which a version makes the task raise.
        parts = evaluate_parts(partial(runner.compute_losses, anchor, secret_data), indices)
        usable_indices = np.concatenate([part for part, losses in parts if losses is not None])
        if len(usable_indices) == len(indices):
            raise
        return _compute_gradient(runner, anchor, secret_data, usable_indices)


def _compute_gradient(
    runner: ModelRunner, anchor: Weights, secret_data: Dataset, indices: Indices
) -> SecretGradient:
    arguments, losses = (runner, anchor, secret_data, indices), list[float]()
    compute_losses = fit_calibrated_loss(*arguments)
    gradient = compute_mean_gradient(*arguments, compute_losses, losses.extend)
    return SecretGradient(gradient, indices[np.argsort(losses)[::-1]], anchor, compute_losses)


def compute_mean_gradient(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    compute_losses: LossFunction,
    on_losses: Callable[[list[float]], None] = lambda losses: None,
) -> FloatArray:
    """Return the gradient of the mean loss, in the layout of `weights.parameters`.

    A non-finite element of a batch's gradient counts as 0. So does the whole gradient of a task of
    format 1 whose loss is not differentiable. `on_losses` receives the losses of each batch.
    """
    result, slices = np.zeros_like(weights.parameters), weights.manifest.parameter_slices
    total, generator = torch.from_numpy(result), torch.Generator().manual_seed(0)

    def add_batch(model: nn.Module, batch: Batch) -> None:
        values: list[float] = []

        def compute_loss() -> Tensor:
            values[:] = (losses := compute_losses(model, batch, generator)).tolist()
            return losses.sum() / len(indices)

        try:
            gradients = compute_gradients(model, slices, compute_loss)
        except RuntimeError:
            if isinstance(runner.task, Format1Task):
                return
            raise
        finally:
            on_losses(values)
        for span, gradient in zip(slices.values(), gradients, strict=True):
            total[span] += gradient.nan_to_num(0, 0, 0).flatten().cpu()

    # A backward pass needs the memory of a training step.
    batches = np.array_split(indices, -(-len(indices) // runner.task.recipe.batch_size))
    runner.map_batches(weights, map(dataset.load_batch, batches), add_batch)
    return result


def fit_calibrated_loss(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices
) -> LossFunction:
    """Return the task's loss with the temperature and class biases that suit the examples best.

    Its gradient ignores a change in confidence or in class frequencies. A loss without a
    cross-entropy is returned unchanged. So is one whose columns are not classes, such as an
    in-batch contrastive loss, and one whose logits have no positive temperature.
    """
    calls: list[tuple[Tensor, Tensor]] = []

    def record_logits(logits: Tensor, labels: Tensor) -> Tensor:
        is_labelled = (labels >= 0) & (labels < logits.shape[1])  # Not `ignore_index`.
        rows, labels = logits[is_labelled].float().cpu(), labels[is_labelled].cpu()
        rows -= rows.amax(dim=1, keepdim=True)
        is_usable = ~rows.isnan().any(dim=1) & (rows.gather(1, labels[:, None])[:, 0] > _MIN_LOGIT)
        calls.append((rows[is_usable].clamp_(min=_MIN_LOGIT), labels[is_usable]))
        return logits

    record_losses = transform_logits(runner.task.compute_losses, record_logits)
    generator = torch.Generator().manual_seed(0)
    # Evaluation batches have equal sizes. A training batch reveals columns that follow the size.
    parts = filter(len, np.split(indices, [runner.task.recipe.batch_size]))
    for batch in (item for part in parts for item in runner.load_batches(dataset, part)):
        runner.map_batches(
            weights, [batch], lambda model, batch: record_losses(model, batch, generator)
        )
        if len({logits.shape[1] for logits, _ in calls}) != 1:
            return runner.task.compute_losses
        if sum(logits.numel() for logits, _ in calls) >= _MAX_LOGIT_COUNT:
            break
    scale, biases = _fit_scale_and_biases(*map(torch.cat, zip(*calls, strict=True)))
    if not (0 < scale < math.inf and biases.isfinite().all()):
        return runner.task.compute_losses

    def calibrate_logits(logits: Tensor, _: Tensor) -> Tensor:
        if logits.shape[1] != len(biases):  # With dynamic padding, a rare batch has another count.
            return logits
        return scale * logits.float() + biases.to(logits.device)

    return transform_logits(runner.task.compute_losses, calibrate_logits)


def _fit_scale_and_biases(logits: Tensor, labels: Tensor) -> tuple[float, Tensor]:
    # In these units, each bias has about the curvature of the scale.
    units = (len(labels) / (labels.bincount(minlength=logits.shape[1]) + 1)).sqrt()
    units *= len(labels) >= logits.shape[1]  # Fewer labels, as of a vocabulary, fit no biases.
    scale, biases = torch.ones((), requires_grad=True), torch.zeros_like(units, requires_grad=True)
    is_masked = logits <= _MIN_LOGIT
    optimizer = torch.optim.LBFGS(
        [scale, biases], max_iter=_MAX_ITERATION_COUNT, line_search_fn="strong_wolfe"
    )

    def compute_objective() -> Tensor:
        optimizer.zero_grad()
        penalty = _BIAS_PENALTY * (units * biases).square().sum() / len(labels)
        calibrated = (scale * logits + units * biases).masked_fill(is_masked, -math.inf)
        objective = functional.cross_entropy(calibrated, labels) + penalty
        torch.autograd.backward(objective)
        return objective

    optimizer.step(compute_objective)  # type: ignore[no-untyped-call]
    return float(scale.detach()), units * biases.detach()
