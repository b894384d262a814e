"""Converts between the state of a torch model and `Weights`."""

import itertools
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.models.frozen_parameters import bind_frozen_parameters, convert_tensor
from mirelay.tasks.models.frozen_parameters import (
    check_frozen_parameters as check_frozen_parameters,
)
from mirelay.tasks.models.frozen_parameters import get_frozen_hash as get_frozen_hash
from mirelay.tasks.task import TaskError
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Array, Weights, create_weights

# A block stays in the cache for all operations of a rebase, so memory is traversed once.
_REBASE_BLOCK_SIZE = 1 << 18


def create_manifest(model: nn.Module, *, allows_shared_memory: bool = False) -> Manifest:
    """Describe the state of `model`. A tied tensor is listed under its first name."""
    state = model.state_dict(keep_vars=True)
    names_by_identity: dict[int, list[str]] = {}
    for name, tensor in state.items():
        if not isinstance(tensor, Tensor) or nn.parameter.is_lazy(tensor):
            raise TaskError(
                f"state_dict entry {name!r} has type {type(tensor).__name__}, expected an "
                "initialized tensor"
            )
        names_by_identity.setdefault(id(tensor), []).append(name)
    if not allows_shared_memory:
        _check_separate_memory({names[0]: state[names[0]] for names in names_by_identity.values()})
    return Manifest(
        tuple(
            _create_spec(state[name], name, tuple(aliases))
            for name, *aliases in names_by_identity.values()
        )
    )


def check_manifest(weights: Weights, expected: Manifest) -> None:
    if weights.manifest.tensors != expected.tensors:
        raise TaskError(
            f"weights have manifest hash {weights.manifest.compute_hash()}, but the task's "
            f"model has {expected.compute_hash()}; check the task name and options"
        )


def read_weights(model: nn.Module, manifest: Manifest) -> Weights:
    """The frozen tensors are views of those of `model`."""
    return create_weights(manifest, _get_state_views(model))


def write_weights(model: nn.Module, weights: Weights) -> None:
    views = _get_state_views(model)
    for name, values in weights.get_tensors().items():
        np.copyto(views[name], values)


@contextmanager
def bind_weights(model: nn.Module, weights: Weights) -> Iterator[None]:
    """Make the parameters of `model` views of `weights`, and copy its buffers.

    On an accelerator, all tensors are copied, and the frozen ones only once.
    """
    bind_frozen_parameters(model, weights)
    parameters = _get_trainable_parameters(model)
    previous_values = {name: parameter.data for name, parameter in parameters.items()}
    try:
        state = model.state_dict()
        for name, values in weights.get_tensors().items():
            if name in parameters:
                # Unlike from_numpy, from_dlpack accepts a read-only memory map.
                parameters[name].data = from_dlpack(values).to(state[name].device)
            elif name in weights.buffers:
                state[name].copy_(from_dlpack(values))
        if callback := vars(model).get("on_frozen_tensors"):  # `PrefixCache` sets it.
            callback(model, weights.frozen)
        yield
    finally:
        for name, parameter in parameters.items():
            parameter.data = previous_values[name]


def refresh_weights(model: nn.Module, weights: Weights) -> None:
    """Copy into `weights` the state of `model` that `bind_weights` does not share with it."""
    state = model.state_dict()
    for name, values in weights.get_tensors().items():
        # A parameter is no longer shared if the optimizer assigns to its `data`.
        if name not in weights.frozen and values.ctypes.data != state[name].data_ptr():
            torch.from_numpy(values).copy_(state[name])


def rebase_model(model: nn.Module, old: Weights, new: Weights, alpha: float) -> None:
    """Buffers take the values of `new`, because an extrapolated variance could be negative."""
    state = model.state_dict()
    for name, span in new.manifest.parameter_slices.items():
        values = state[name].contiguous()
        tensors = values.view(-1), *(from_dlpack(item.parameters[span]) for item in (old, new))
        blocks = (tensor.split(_REBASE_BLOCK_SIZE) for tensor in tensors)
        for block, old_block, new_block in zip(*blocks, strict=True):
            block.sub_(old_block.to(block.device))
            torch.add(new_block.to(block.device), block, alpha=alpha, out=block)
        state[name].copy_(values)  # Does nothing unless `contiguous` made a copy.
    for name, buffer in new.buffers.items():
        state[name].copy_(torch.tensor(buffer))


def release_parameters(model: nn.Module, device: str) -> None:
    """Free the parameters, and move `model`. Afterwards it is usable only in `bind_weights`."""
    for parameter in model.parameters():
        value = torch.zeros((), dtype=parameter.dtype, device=device).expand(parameter.shape)
        if parameter.is_meta:
            placeholder = nn.Parameter(value, parameter.requires_grad)
            torch.utils.swap_tensors(parameter, placeholder)  # type: ignore[no-untyped-call]
        else:
            parameter.data = value
    model.to(device)


def _check_separate_memory(tensors: dict[str, Tensor]) -> None:
    """`bind_weights` gives each trainable parameter its own memory, which would untie these."""
    names_by_address: dict[int, list[str]] = {}
    for name, tensor in tensors.items():
        if not tensor.is_meta:
            names_by_address.setdefault(tensor.untyped_storage().data_ptr(), []).append(name)
    for names in names_by_address.values():
        for pair in itertools.combinations(names, 2):
            first, second = (tensors[name] for name in pair)
            is_trainable = first.requires_grad or second.requires_grad
            if is_trainable and np.shares_memory(convert_tensor(first), convert_tensor(second)):
                raise TaskError(
                    f"{pair[0]!r} and {pair[1]!r} are different tensors that share memory; "
                    "to tie them, use one nn.Parameter in both modules"
                )


def _get_trainable_parameters(model: nn.Module) -> dict[str, nn.Parameter]:
    return {name: item for name, item in model.named_parameters() if item.requires_grad}


def _get_state_views(model: nn.Module) -> dict[str, Array]:
    return {name: convert_tensor(tensor) for name, tensor in model.state_dict().items()}


def _create_spec(tensor: Tensor, name: str, aliases: tuple[str, ...]) -> TensorSpec:
    role = TensorRole.BUFFER
    if isinstance(tensor, nn.Parameter):
        role = TensorRole.PARAMETER if tensor.requires_grad else TensorRole.FROZEN
    return TensorSpec(
        name=name,
        shape=tuple(tensor.shape),
        dtype=str(tensor.dtype).removeprefix("torch."),
        role=role,
        aliases=aliases,
        is_non_negative=role is TensorRole.BUFFER
        and name.endswith(("running_var", "num_batches_tracked")),
    )
