"""Makes the frozen parameters of a model views of arrays that all versions and models share."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor, nn
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.models.widened_tensor import WidenedTensor
from mirelay.tasks.task import TaskError
from mirelay.weights.manifest import TensorSpec
from mirelay.weights.model_weights import Array, Weights

_BINDING_ATTRIBUTE = "_frozen_binding"
_WRITABLE_ATTRIBUTE = "_has_writable_frozen_parameters"
_MAX_COPIED_SIZE = 1 << 14  # Converting a smaller tensor at each use would cost more than it saves.


class _Binding(NamedTuple):
    arrays: Mapping[str, Array]
    frozen_hash: str | None
    fingerprints: dict[str, tuple[int, bytes]]


def bind_frozen_parameters(model: nn.Module, weights: Weights) -> None:
    """The binding lasts until a call with other arrays, so another version costs nothing."""
    binding, specs = vars(model).get(_BINDING_ATTRIBUTE), weights.manifest.frozen_specs
    is_copied = vars(model).get(_WRITABLE_ATTRIBUTE, False)
    if binding and binding.arrays is weights.frozen and not is_copied:
        return
    for spec in specs:
        parameter = model.get_parameter(spec.name)
        tensor = convert_array(weights.frozen[spec.name]).to(parameter.device, copy=is_copied)
        if tensor.dtype is not parameter.dtype:
            is_large = spec.element_count > _MAX_COPIED_SIZE and not is_copied
            tensor = WidenedTensor(tensor) if is_large else tensor.float()
        _assign_parameter(model, spec, tensor)
    fingerprints = {spec.name: _compute_fingerprint(model, spec.name) for spec in specs}
    vars(model)[_BINDING_ATTRIBUTE] = _Binding(
        weights.frozen, weights.manifest.frozen_hash or None, fingerprints
    )


def allow_frozen_writes(model: nn.Module) -> None:
    """Make each binding a new copy."""
    vars(model)[_WRITABLE_ATTRIBUTE] = True


def get_frozen_hash(model: nn.Module) -> str | None:
    """Return the `frozen_hash` of the weights that `model` was last bound to, if they have one."""
    binding: _Binding | None = vars(model).get(_BINDING_ATTRIBUTE)
    return binding.frozen_hash if binding else None


def check_frozen_parameters(model: nn.Module, weights: Weights) -> None:
    """A delta omits frozen parameters, so a change to one would be lost."""
    fingerprints = vars(model)[_BINDING_ATTRIBUTE].fingerprints
    for name in weights.frozen:
        if _compute_fingerprint(model, name) != fingerprints[name]:
            raise TaskError(
                f"training changed the parameter {name!r}, which has requires_grad=False; "
                "register it as a buffer"
            )


def convert_array(array: Array) -> Tensor:
    """Return a view. Unlike `from_numpy`, this accepts bfloat16 and a read-only memory map."""
    if array.dtype == "bfloat16":
        return from_dlpack(array.view(np.int16)).view(torch.bfloat16)
    return from_dlpack(array)


def convert_tensor(tensor: Tensor) -> Array:
    """Return a view. Unlike `Tensor.numpy`, this accepts bfloat16."""
    tensor = tensor.stored if isinstance(tensor, WidenedTensor) else tensor.detach()
    if tensor.dtype is torch.bfloat16:
        return tensor.view(torch.int16).numpy().view("bfloat16")
    return tensor.numpy()


def _assign_parameter(model: nn.Module, spec: TensorSpec, tensor: Tensor) -> None:
    parameter = model.get_parameter(spec.name)
    if not (isinstance(parameter, WidenedTensor) or isinstance(tensor, WidenedTensor)):
        parameter.data = tensor
        return
    parameter = nn.Parameter(tensor, requires_grad=False)  # `data` cannot change the class.
    for name in (spec.name, *spec.aliases):
        module_name, _, attribute = name.rpartition(".")
        model.get_submodule(module_name)._parameters[attribute] = parameter


def _compute_fingerprint(model: nn.Module, name: str) -> tuple[int, bytes]:
    """The version misses writes through `data` or NumPy. A `WidenedTensor` refuses all writes."""
    if isinstance(parameter := model.get_parameter(name), WidenedTensor):
        return parameter._version, b""
    values = convert_tensor(parameter.flatten().cpu())
    return parameter._version, blake3(values.view(np.uint8).data).digest()
