"""Changes the logits inside any task's cross-entropy."""

from collections.abc import Callable
from typing import Any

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
