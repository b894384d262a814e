"""Corrects a task's plain cross-entropy for the skewed labels of one collection.

The logits are offset by the logarithm of the ratio of the collection's label frequencies to the
network's. The offset explains the skew, so the model does not learn it (journal/recipe.md).
"""

from collections.abc import Iterable, Sequence

import torch
from torch import Tensor, nn

from mirelay.tasks.task import Batch, ClassifierTask, Dataset, Indices, LossFunction
from mirelay.tasks.training.logits import transform_logits
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_PRIOR_EXAMPLE_COUNT = 0.1  # The weight of the network's frequencies in those of a collection.
_WEAK_PRIOR_CLASS_COUNT = 3  # Added to the count of a class of average frequency.
_FULL_RATE_IMPURITY_SHARE = 0.9
_MIN_RATE_SHARE = 0.05


def count_labels(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices
) -> tuple[int, ...]:
    """Return the count of each class, or nothing unless the loss has exactly one classifier."""
    if isinstance(task := runner.task, ClassifierTask):
        labels = torch.cat([batch["labels"] for batch in runner.load_batches(dataset, indices)])
        return tuple(labels.bincount(minlength=len(task.class_names)).tolist())
    generator = torch.Generator().manual_seed(0)

    def count_batch_labels(model: nn.Module, batch: Batch) -> list[Tensor]:
        counts: list[Tensor] = []

        def record_counts(logits: Tensor, labels: Tensor) -> Tensor:
            counts.append(_count_batch_labels(logits, labels))
            return logits

        compute_losses = transform_logits(task.compute_losses, record_counts)
        example_count = len(compute_losses(model, batch, generator))
        return [item for item in counts if item.sum() == example_count]

    def count_all_labels(batches: Iterable[Batch]) -> tuple[int, ...]:
        results = runner.map_batches(weights, batches, count_batch_labels)
        if any(len(counts) != 1 or counts[0].shape != results[0][0].shape for counts in results):
            return ()
        return tuple(torch.stack([counts[0] for counts in results]).sum(dim=0).tolist())

    # The sizes differ, because a contrastive loss has as many classes as its batch has examples.
    is_classifier = count_all_labels(dataset.load_batch(indices[:size]) for size in (2, 3))
    return count_all_labels(runner.load_batches(dataset, indices)) if is_classifier else ()


def compute_rate_share(turn_counts: Sequence[int], label_counts: Sequence[int]) -> float:
    """Return the share of the learning rate for a turn, which is low if one class dominates it.

    Its corrected gradient is nearly 0, but AdamW and Muon would scale that up to a full step.
    """
    full_rate_impurity = _FULL_RATE_IMPURITY_SHARE * _compute_gini_impurity(label_counts)
    if not turn_counts or (impurity := _compute_gini_impurity(turn_counts)) >= full_rate_impurity:
        return 1.0
    return max(_MIN_RATE_SHARE, impurity / full_rate_impurity)


def _compute_gini_impurity(counts: Sequence[int]) -> float:
    return 1 - sum(count**2 for count in counts) / max(1, sum(counts)) ** 2


def correct_label_shift(compute_losses: LossFunction, label_counts: Sequence[int]) -> LossFunction:
    """Return a loss for one turn. It estimates the turn's frequencies from the batches so far."""
    network_counts = torch.tensor(label_counts) + 1
    network_frequencies = network_counts / network_counts.sum()
    turn_counts = _PRIOR_EXAMPLE_COUNT * network_frequencies

    def add_offsets(logits: Tensor, labels: Tensor) -> Tensor:
        if logits.shape[1] != len(label_counts):
            return logits
        turn_counts.add_(_count_batch_labels(logits, labels))
        return logits + (turn_counts / network_frequencies).log().to(logits.device)

    return transform_logits(compute_losses, add_offsets)


def add_weak_label_offsets(
    compute_losses: LossFunction, turn_counts: Sequence[float], label_counts: Sequence[int]
) -> LossFunction:
    """Like `correct_label_shift`, but absent classes keep a gradient, which teaches more."""
    network_counts = torch.tensor(label_counts) + 1.0
    counts = torch.tensor(turn_counts) * network_counts.mean() / network_counts
    offsets = (counts + _WEAK_PRIOR_CLASS_COUNT).log()

    def add_offsets(logits: Tensor, labels: Tensor) -> Tensor:
        return logits + offsets.to(logits.device) if logits.shape[1] == len(offsets) else logits

    return transform_logits(compute_losses, add_offsets)


def _count_batch_labels(logits: Tensor, labels: Tensor) -> Tensor:
    is_counted = (labels >= 0) & (labels < logits.shape[1])  # Not `ignore_index`.
    return labels[is_counted].cpu().bincount(minlength=logits.shape[1])
