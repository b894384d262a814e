"""Refits the biases of a classifier's output layer (journal/bias-refit.md)."""

import math
from collections.abc import Callable
from typing import NamedTuple, cast

import numpy as np
import torch
from torch import Tensor, nn

from mirelay.tasks.task import Batch, ClassifierTask, Dataset, Indices
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import FloatArray, Weights

_ITERATION_COUNT = 32
_PRIOR_CLASS_COUNT = 0.5  # Keeps the offset of a class without examples finite.


class BiasOffsets(NamedTuple):
    tensor_name: str
    values: FloatArray

    def add_to_weights(self, weights: Weights) -> Weights:
        """Return a copy of `weights` with the refitted bias."""
        result = weights.copy()
        result.parameters[weights.manifest.parameter_slices[self.tensor_name]] += self.values
        return result


def find_head(runner: ModelRunner, weights: Weights, dataset: Dataset) -> str | None:
    """Return the name of the trainable linear layer whose output is the logits, if there is one."""
    if not isinstance(task := runner.task, ClassifierTask):
        return None

    def find_layer(model: nn.Module, batch: Batch) -> str | None:
        names = [name for name, item in model.named_modules() if isinstance(item, nn.Linear)]
        if not names or f"{names[-1]}.weight" not in weights.manifest.parameter_slices:
            return None
        outputs: list[Tensor] = []
        with model.get_submodule(names[-1]).register_forward_hook(
            lambda _, __, output: outputs.append(output)
        ):
            logits = task.compute_logits(model, batch)
        return names[-1] if len(outputs) == 1 and outputs[0].to(logits).equal(logits) else None

    return runner.map_batches(weights, [dataset.load_batch(np.arange(2))], find_layer)[0]


def fit_bias_offsets(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices | None = None,
    on_logits: Callable[[Tensor, Tensor], None] = lambda logits, labels: None,
) -> BiasOffsets | None:
    """Run one forward pass. Return None unless a classifier's output layer has a trained bias."""
    if (
        name := f"{find_head(runner, weights, dataset)}.bias"
    ) not in weights.manifest.parameter_slices:
        return None
    task = cast(ClassifierTask, runner.task)
    results = runner.map_batches(
        weights,
        runner.load_batches(dataset, np.arange(len(dataset)) if indices is None else indices),
        lambda model, batch: (task.compute_logits(model, batch).float(), batch["labels"].long()),
    )
    logits, labels = map(torch.cat, zip(*results, strict=True))
    on_logits(logits, labels)
    return BiasOffsets(name, fit_logit_offsets(logits, labels).numpy())


def refit_biases(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices | None = None
) -> Weights:
    """Return `weights` itself if `fit_bias_offsets` returns None."""
    offsets = fit_bias_offsets(runner, weights, dataset, indices)
    return offsets.add_to_weights(weights) if offsets else weights


def fit_logit_offsets(logits: Tensor, labels: Tensor) -> Tensor:
    """Return the maximum-likelihood offset of each class, shrunk by its sampling variance.

    The prior variance is that of all classes' offsets or, for an outlier, its own excess.
    """
    is_finite, class_count = logits.isfinite().all(dim=1), logits.shape[1]
    logits, counts = logits[is_finite], labels[is_finite].bincount(minlength=class_count)
    offsets = torch.zeros(class_count)
    for _ in range(_ITERATION_COUNT):
        probabilities = (logits + offsets).softmax(dim=1)
        expected_counts = probabilities.sum(dim=0)
        offsets += ((counts + _PRIOR_CLASS_COUNT) / (expected_counts + _PRIOR_CLASS_COUNT)).log()
    precisions = (probabilities * (1 - probabilities)).sum(dim=0) + _PRIOR_CLASS_COUNT
    offsets -= offsets @ precisions / precisions.sum()
    squares = offsets.square()
    shared_variance = ((squares @ precisions - class_count) / precisions.sum()).clamp(min=0)
    variances = (squares - math.log(class_count) / precisions).maximum(shared_variance)
    return offsets * variances / (variances + 1 / precisions)
