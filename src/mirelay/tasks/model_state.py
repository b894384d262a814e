"""Converts between the state of a torch model and `Weights`."""

import numpy as np
from torch import Tensor, nn

from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Array, Weights


def create_manifest(model: nn.Module) -> Manifest:
    """Describe the state of `model`. A tied tensor is listed under its first name."""
    state: dict[str, Tensor] = model.state_dict(keep_vars=True)
    names_by_identity: dict[int, list[str]] = {}
    for name, tensor in state.items():
        names_by_identity.setdefault(id(tensor), []).append(name)
    return Manifest(
        tuple(
            _create_spec(state[name], name, tuple(aliases))
            for name, *aliases in names_by_identity.values()
        )
    )


def read_weights(model: nn.Module, manifest: Manifest) -> Weights:
    return Weights.from_tensors(manifest, _get_state_views(model))


def write_weights(model: nn.Module, weights: Weights) -> None:
    views = _get_state_views(model)
    for name, values in weights.get_tensors().items():
        np.copyto(views[name], values)


def _get_state_views(model: nn.Module) -> dict[str, Array]:
    return {name: tensor.numpy() for name, tensor in model.state_dict().items()}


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
