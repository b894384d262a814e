"""Finds, runs and skips the frozen layers at the start of any model (journal/prefix-cache.md)."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from mirelay.tasks.pretrained.tuning import list_blocks


class _PrefixFinishedError(Exception):
    """Ends a forward pass after the last frozen block."""


def find_prefix(model: nn.Module, run_probe: Callable[[], object]) -> list[str]:
    """Name the modules that can all return the output of the last of them, which is frozen.

    The result is empty unless that leaves the outputs of all later modules unchanged.
    """
    with torch.enable_grad():
        calls = _trace_outputs(model, run_probe)
    blocks = list_blocks(model)
    frozen_calls = itertools.takewhile(lambda call: not _requires_gradient(call[1]), calls)
    names = [name for name, _ in frozen_calls]
    while names and names[-1] not in blocks:
        names.pop()
    if not names or not isinstance(calls[len(names) - 1][1], Tensor):
        return []
    outermost_names = [
        name
        for name in names
        if name.rpartition(".")[0] not in names and list(model.get_submodule(name).parameters())
    ]
    expected = calls[len(names) :]
    for candidate in (outermost_names, [name for name in names if name in blocks]):
        modules = list(map(model.get_submodule, candidate))
        # Later layers may need other shapes, or the keys and values of the skipped ones.
        with suppress(Exception), torch.enable_grad():
            output = compute_output(model, modules[-1], run_probe)
            with skip_modules(modules, output):
                actual = _trace_outputs(model, run_probe)[-len(expected) :]
            pairs = zip(_list_tensors(actual), _list_tensors(expected), strict=True)
            if all(itertools.starmap(torch.equal, pairs)):
                return candidate
    return []


@torch.no_grad()
def compute_output(model: nn.Module, module: nn.Module, run_model: Callable[[], object]) -> Tensor:
    """Run `model` only up to `module`, without dropout."""
    outputs: list[Tensor] = []

    def stop_forward_pass(module: nn.Module, arguments: object, output: Tensor) -> None:
        outputs.append(output)
        raise _PrefixFinishedError

    with ExitStack() as stack, module.register_forward_hook(stop_forward_pass):
        for item in model.modules():
            stack.callback(setattr, item, "training", item.training)
            item.training = False
        with suppress(_PrefixFinishedError):
            run_model()
    return outputs[0]


@contextmanager
def skip_modules(modules: Sequence[nn.Module], output: Tensor) -> Iterator[None]:
    """Make each module return `output`. The model's own code still prepares masks and positions."""
    with ExitStack() as stack:
        for attributes in map(vars, modules):
            if "forward" in attributes:
                stack.callback(attributes.update, forward=attributes["forward"])
            stack.callback(attributes.pop, "forward")
            attributes["forward"] = lambda *_, **__: output
        yield


def _trace_outputs(model: nn.Module, run_probe: Callable[[], object]) -> list[tuple[str, Any]]:
    calls: list[tuple[str, Any]] = []
    names = {module: name for name, module in model.named_modules()}

    def record_output(module: nn.Module, arguments: object, output: Any) -> None:
        calls.append((names[module], output))

    with ExitStack() as stack:
        for module in names:
            stack.enter_context(module.register_forward_hook(record_output))
        run_probe()
    return calls


def _list_tensors(value: Any) -> list[Tensor]:
    return [item for item in tree_leaves(value) if isinstance(item, Tensor)]


def _requires_gradient(value: Any) -> bool:
    return any(tensor.requires_grad for tensor in _list_tensors(value))
