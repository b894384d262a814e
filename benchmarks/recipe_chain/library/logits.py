"""Changes the logits inside any task's cross-entropy."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from mirelay.tasks.task import Batch, LossFunction

LogitTransform = Callable[[Tensor, Tensor], Tensor]
"""Receives logits of shape (rows, classes) and one label per row, and returns new logits."""


def transform_logits(compute_losses: LossFunction, transform: LogitTransform) -> LossFunction:
    """A loss without a cross-entropy on class labels is unchanged."""

    def compute_transformed_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        with _LogitTransformMode(transform):
            return compute_losses(model, batch, generator)

    return compute_transformed_losses


def add_label_offset(
    compute_losses: LossFunction,
    turn_counts: Sequence[int],
    network_counts: Sequence[int],
    prior_count: float,
) -> LossFunction:
    """Offset the logits by the log ratio of the turn's label frequencies to the network's.

    The turn's counts are smoothed with `prior_count` examples for a class of average frequency.
    """
    frequencies = torch.tensor(network_counts) + 1.0
    offsets = (torch.tensor(turn_counts) * frequencies.mean() / frequencies + prior_count).log()
    return transform_logits(compute_losses, lambda logits, _: logits + offsets.to(logits.device))


class _LogitTransformMode(TorchFunctionMode):
    def __init__(self, transform: LogitTransform) -> None:
        super().__init__()
        self._transform = transform

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is functional.cross_entropy or func is functional.nll_loss:
            logits, labels = args  # Both functions pass their other arguments by keyword.
            if logits.ndim == 2 and not labels.is_floating_point():
                logits = self._transform(logits, labels)
                args = logits.log_softmax(dim=1) if func is functional.nll_loss else logits, labels
        return func(*args, **(kwargs or {}))
