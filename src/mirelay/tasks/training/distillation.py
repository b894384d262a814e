"""Penalizes a classifier's drift from the predictions that it made at the start of the turn."""

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.tasks.task import Batch, LossFunction, TaskError


def add_distillation(compute_losses: LossFunction, weight: float) -> LossFunction:
    """The model must return logits. The loss keeps a copy of its tensors for one turn."""
    initial_state: dict[str, Tensor] = {}

    def compute_penalized_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        if is_first_step := not initial_state:
            tensors = [*model.named_parameters(), *model.named_buffers()]
            initial_state.update((name, tensor.detach().clone()) for name, tensor in tensors)
        calls = []
        with model.register_forward_hook(lambda _, *call: calls.append(call), with_kwargs=True):
            losses = compute_losses(model, batch, generator)
        args, kwargs, logits = calls[0] if len(calls) == 1 else ((), {}, None)
        if not isinstance(logits, Tensor) or logits.shape[:-1] != losses.shape:
            raise TaskError(
                f"distillation_weight={weight} requires a loss that calls the model once, and a "
                "model that returns logits of shape (examples, classes)"
            )
        if is_first_step:  # The penalty's gradient is 0 at `initial_state`.
            return losses
        with torch.no_grad():
            initial_logits = torch.func.functional_call(model, initial_state, args, kwargs)
        targets = initial_logits.float().softmax(dim=1)
        return losses + weight * functional.cross_entropy(logits, targets, reduction="none")

    return compute_penalized_losses
