"""Runs the optimizer during the backward pass, in the steps where that gives the same weights."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.overrides import (
    TorchFunctionMode,
    _get_current_function_mode_stack,
    _pop_mode_temporarily,
)


def apply_gradients(optimizer: Optimizer) -> None:
    optimizer.step()  # Skips the parameters that have no gradient.
    optimizer.zero_grad()


def backpropagate_mean_loss(
    compute_losses: Callable[[], Tensor],
    optimizer: Optimizer,
    early_parameters: list[nn.Parameter],
    min_group_size: int,
) -> None:
    """Apply and free the complete gradients of `early_parameters`, per `min_group_size` values.

    Autograd orders only the reads of a parameter that its graph records. If the forward pass has
    another one, as with reentrant checkpointing or `detach`, the backward pass may need the
    parameter after its gradient has accumulated. All gradients are then left to the caller.
    """
    if not early_parameters:
        _run_backward_pass(compute_losses().mean())
        return
    detector = _UnrecordedReadDetector()
    with detector:
        loss = compute_losses().mean()
    pending_size = 0

    def add_gradient(parameter: Tensor) -> None:
        nonlocal pending_size
        pending_size += parameter.numel()
        if pending_size >= min_group_size:
            pending_size = 0
            _apply_early_gradients(optimizer)

    with ExitStack() as hooks:
        for parameter in [] if detector.has_unrecorded_read else early_parameters:
            hook = parameter.register_post_accumulate_grad_hook(  # type: ignore[no-untyped-call]
                add_gradient
            )
            hooks.callback(hook.remove)
        _run_backward_pass(loss)


def _apply_early_gradients(optimizer: Optimizer) -> None:
    # An active mode would intercept each of the optimizer's reads of `grad`, for all parameters.
    with ExitStack() as stack:
        for _ in _get_current_function_mode_stack():  # type: ignore[no-untyped-call]
            stack.enter_context(_pop_mode_temporarily())
        apply_gradients(optimizer)


def _run_backward_pass(loss: Tensor) -> None:
    # A tensor as the argument would suspend each active TorchFunctionMode for the whole pass.
    torch.autograd.backward(torch.autograd.graph.get_gradient_edge(loss))


class _UnrecordedReadDetector(TorchFunctionMode):
    """Detects an operation with an input in the autograd graph and all outputs outside it."""

    has_unrecorded_read = False

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        result = func(*args, **kwargs)
        outputs = list(iterate_tensors([result]))
        if outputs and not any(output.requires_grad for output in outputs):
            inputs = iterate_tensors([*args, *kwargs.values()])
            self.has_unrecorded_read |= any(tensor.requires_grad for tensor in inputs)
        return result


def iterate_tensors(values: Iterable[object]) -> Iterator[Tensor]:
    for value in values:
        if isinstance(value, Tensor):
            yield value
        elif isinstance(value, list | tuple):
            yield from iterate_tensors(value)
