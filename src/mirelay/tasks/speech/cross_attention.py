"""Attends to Whisper's 1,500 audio frames without projecting them to keys and values."""

import functools
from typing import Any

import torch
from torch import Tensor, nn


def optimize_cross_attention(model: Any) -> None:
    for layer in model.get_decoder().layers:
        layer.encoder_attn.forward = functools.partial(_apply_attention, layer.encoder_attn)


def _apply_attention(
    module: Any, hidden_states: Tensor, key_value_states: Tensor, **arguments: Any
) -> Any:
    """Move both projections to the tokens' side, which is cheaper for a short transcript."""
    token_count, frames = hidden_states.shape[1], key_value_states
    has_adapters = {type(module.k_proj), type(module.v_proj)} != {nn.Linear}
    if has_adapters or token_count > module.head_dim:
        return type(module).forward(module, hidden_states, frames, **arguments)
    heads = module.num_heads, module.head_dim
    queries = (module.q_proj(hidden_states) * module.scaling).unflatten(2, heads)
    queries = torch.einsum("bthk,hkd->bthd", queries, module.k_proj.weight.unflatten(0, heads))
    means = ((queries.flatten(1, 2) @ frames.mT).softmax(dim=2) @ frames).view_as(queries)
    values = torch.einsum("bthd,hkd->bthk", means, module.v_proj.weight.unflatten(0, heads))
    return module.out_proj(values.flatten(2) + module.v_proj.bias), None
