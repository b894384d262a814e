"""A cross-entropy over a large vocabulary, in blocks that stay in the processor's cache."""

from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

_BLOCK_SIZE = 1 << 17


def pad_row(row: Tensor, multiple: int = 16) -> Tensor:
    """Append zeros, as each new shape costs memory (journal/bugs/F1170-shapes-grow-memory.md)."""
    return functional.pad(row, (0, -row.shape[-1] % multiple))


def compute_cross_entropy(target_logits: Tensor, targets: Tensor) -> Tensor:
    """`target_logits` has a row for each target, and may end with further rows."""
    count = len(targets)
    targets = functional.pad(targets.long(), (0, len(target_logits) - count))
    if not target_logits.is_cpu:
        return functional.cross_entropy(target_logits.float(), targets, reduction="none")[:count]
    with torch._C.DisableTorchFunction():  # A backend's modes would intercept each block's calls.
        losses: Tensor = _CrossEntropy.apply(target_logits, targets[:, None])  # type: ignore[no-untyped-call]
    return losses[:count]


class _CrossEntropy(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, logits: Tensor, targets: Tensor) -> Tensor:
        ctx.save_for_backward(logits, targets)
        log_probabilities = [
            block.float().log_softmax(dim=1).gather(1, block_targets)
            for block, block_targets in _split_rows(logits, targets)
        ]
        return -torch.cat(log_probabilities)[:, 0]

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(ctx: Any, loss_gradients: Tensor) -> tuple[Tensor, None]:
        logits, targets = ctx.saved_tensors
        gradients = torch.empty_like(logits)
        blocks = _split_rows(logits, targets, loss_gradients[:, None], gradients)
        with torch._C.DisableTorchFunction():
            for block, block_targets, factors, destination in blocks:
                errors = block.float().softmax(dim=1).scatter_(1, block_targets, -1, reduce="add")
                destination.copy_(errors.mul_(factors))
        return gradients, None


def _split_rows(logits: Tensor, *others: Tensor) -> list[tuple[Tensor, ...]]:
    row_count = max(1, _BLOCK_SIZE // logits.shape[1]) * torch.get_num_threads()
    return list(zip(*(torch.split(item, row_count) for item in (logits, *others)), strict=True))
