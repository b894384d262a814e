"""Losses and metrics that the classification tasks share."""

import math
from collections.abc import Callable, Sequence

import torch
from torch import Tensor
from torch.nn import functional

from mirelay.tasks.task import BatchMetrics, Dataset, GroupedDataset, Indices, TaskError

_ASSUMED_LABEL_NOISE = 0.1
_CLASS_PSEUDOCOUNT = 0.01


def compute_class_metrics(logits: Tensor, labels: Tensor) -> BatchMetrics:
    """Return the cross-entropy and the accuracy of each example."""
    losses = functional.cross_entropy(logits, labels, reduction="none")
    return losses, {"accuracy": logits.argmax(dim=1) == labels}


def compute_scaled_cross_entropy(
    logits: Tensor, labels: Tensor, logit_scales: Sequence[float]
) -> Tensor:
    """Return losses of shape (examples, scales), for a task that a network of format 1 pins."""
    scales = torch.tensor(logit_scales)
    label_logits = logits.gather(1, labels[:, None])
    return (logits[:, None, :] * scales[:, None]).logsumexp(dim=2) - label_logits * scales


def create_robust_loss(
    dataset: Dataset, indices: Indices, class_count: int
) -> Callable[[Tensor, Tensor], Tensor]:
    """Return a cross-entropy of logits and labels that tolerates a skewed shard and wrong labels.

    Adding the shard's log class frequencies to the logits stops the model from learning the
    skew. Mixing the prediction with a uniform distribution bounds the loss of a wrong label.
    """
    if not isinstance(dataset, GroupedDataset):
        raise TaskError(f"dataset is a {type(dataset).__name__}, which has no class labels")
    shard_labels = torch.from_numpy(dataset.get_groups(indices))
    log_frequencies = (shard_labels.bincount(minlength=class_count) + _CLASS_PSEUDOCOUNT).log()
    log_noise_probability = torch.tensor(math.log(_ASSUMED_LABEL_NOISE / class_count))

    def compute_losses(logits: Tensor, labels: Tensor) -> Tensor:
        losses = functional.cross_entropy(logits + log_frequencies, labels, reduction="none")
        return -(math.log1p(-_ASSUMED_LABEL_NOISE) - losses).logaddexp(log_noise_probability)

    return compute_losses
