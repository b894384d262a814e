"""Function modes that expose the outputs of a task of format 1, which nobody can edit."""

from collections.abc import Callable
from itertools import chain
from typing import Any

from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves


class ParameterHook(TorchFunctionMode):
    """Calls `hook(name, result)` after each operation that combines a parameter with data.

    Its return value replaces the result. Buffers count as parameters, and so does a tensor that is
    computed from parameters alone, such as a transpose.
    """

    def __init__(self, model: nn.Module, hook: Callable[[str, Tensor], Tensor]) -> None:
        self._hook = hook
        self._names = {
            tensor: name for name, tensor in chain(model.named_parameters(), model.named_buffers())
        }

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        if not (isinstance(result, Tensor) and result.is_floating_point()):
            return result
        inputs = [item for item in tree_leaves((args, kwargs)) if isinstance(item, Tensor)]
        if not (names := [self._names[item] for item in inputs if item in self._names]):
            return result
        if len(names) < len(inputs):
            return self._hook(names[0], result)
        # A penalty on a parameter is added to the losses, which are not that parameter's outputs.
        self._names.setdefault(result, names[0] if result.ndim else f"{names[0]} (scalar)")
        return result


class DetachBypass(TorchFunctionMode):
    """Makes `Tensor.detach` return its argument, so that detached losses have a gradient."""

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is Tensor.detach and args[0].grad_fn is not None:
            return args[0]
        return func(*args, **(kwargs or {}))
