"""Differentiates a task's loss outside a training session."""

from collections.abc import Callable, Iterable

import torch
from torch import Tensor, nn


def compute_gradients(
    model: nn.Module, names: Iterable[str], compute_loss: Callable[[], Tensor]
) -> list[Tensor]:
    """Return a dense gradient for each name, of any model that a training step can differentiate.

    Reentrant checkpointing supports only `backward`, and not `torch.autograd.grad`. A model that
    has no backward pass in evaluation mode runs in training mode.
    """
    parameters = [model.get_parameter(name) for name in names]

    def run_passes(is_training: bool) -> list[Tensor]:
        model.train()  # It clears what a model, such as LeViT, has cached with an earlier graph.
        model.train(is_training)
        try:
            with torch.enable_grad():
                torch.autograd.backward(compute_loss())
            return [
                torch.zeros_like(item) if item.grad is None else item.grad.to_dense()
                for item in parameters
            ]
        finally:
            model.eval()
            model.zero_grad()

    try:
        return run_passes(is_training=False)
    except RuntimeError:
        return run_passes(is_training=True)
