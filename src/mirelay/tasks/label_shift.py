"""Corrects a task's plain cross-entropy for the skewed labels of one collection.

The logits are offset by the logarithm of the ratio of the collection's label frequencies to the
network's. The offset explains the skew, so the model does not learn it (journal/recipe.md).
"""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, Indices, LossFunction
from mirelay.weights.model_weights import Weights

_PRIOR_EXAMPLE_COUNT = 0.1  # The weight of the network's frequencies in those of a collection.


def count_labels(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices
) -> tuple[int, ...]:
    """Return the count of each class, or nothing unless the loss has exactly one classifier."""
    generator = torch.Generator().manual_seed(0)

    def count_batch_labels(model: nn.Module, batch: Batch) -> list[Tensor]:
        counts: list[Tensor] = []

        def record_counts(label_counts: Tensor) -> None:
            counts.append(label_counts)

        with _LogitOffsetMode(record_counts):
            example_count = len(runner.task.compute_losses(model, batch, generator))
        return [item for item in counts if item.sum() == example_count]

    results = runner.map_batches(weights, runner.load_batches(dataset, indices), count_batch_labels)
    # A contrastive loss has as many classes as its batch has examples.
    results += runner.map_batches(weights, [dataset.load_batch(indices[:2])], count_batch_labels)
    if any(len(counts) != 1 or counts[0].shape != results[0][0].shape for counts in results):
        return ()
    return tuple(torch.stack([counts[0] for counts in results[:-1]]).sum(dim=0).tolist())


def correct_label_shift(compute_losses: LossFunction, label_counts: Sequence[int]) -> LossFunction:
    """Return a loss for one turn. It estimates the turn's frequencies from the batches so far."""
    network_counts = torch.tensor(label_counts) + 1
    network_frequencies = network_counts / network_counts.sum()
    turn_counts = _PRIOR_EXAMPLE_COUNT * network_frequencies

    def compute_offsets(batch_counts: Tensor) -> Tensor | None:
        if batch_counts.shape != turn_counts.shape:
            return None
        return (turn_counts.add_(batch_counts) / network_frequencies).log()

    def compute_corrected_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        with _LogitOffsetMode(compute_offsets):
            return compute_losses(model, batch, generator)

    return compute_corrected_losses


class _LogitOffsetMode(TorchFunctionMode):
    """Passes the label counts of each cross-entropy to `compute_offsets`, and adds its result."""

    def __init__(self, compute_offsets: Callable[[Tensor], Tensor | None]) -> None:
        super().__init__()
        self._compute_offsets = compute_offsets

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is functional.cross_entropy or func is functional.nll_loss:
            logits, labels = args  # Both functions pass their other arguments by keyword.
            if logits.ndim == 2 and not labels.is_floating_point():
                is_counted = (labels >= 0) & (labels < logits.shape[1])  # Not `ignore_index`.
                counts = labels[is_counted].cpu().bincount(minlength=logits.shape[1])
                if (offsets := self._compute_offsets(counts)) is not None:
                    args = (logits + offsets.to(logits.device)).log_softmax(dim=1), labels
        return func(*args, **(kwargs or {}))
