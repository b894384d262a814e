"""Runs several sequences as one row, without padding and with their common start only once."""

import functools
import itertools
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.sequences.cross_entropy import pad_row

_ATTENTION_NAME = "mirelay_packed"
# In these, tokens interact only through plain causal attention.
_PACKABLE_MODEL_TYPES = ("gpt2", "gpt_neox", "llama", "mistral", "olmo2", "qwen2", "qwen3")
_MAX_PACKED_TOKEN_COUNT = 1024  # It bounds the memory of the logits.
_LENGTH_MULTIPLE = 32


class PackedRow:
    def __init__(self, sequences: Sequence[Tensor]) -> None:
        starts = torch.stack([item[: min(map(len, sequences))] for item in sequences])
        self._shared_count = int((starts == starts[0]).all(dim=0).cumprod(dim=0)[:-1].sum())
        self._skipped_counts = [0] + [self._shared_count] * (len(sequences) - 1)
        self._lengths = list(map(len, self._trim_sequences(sequences)))
        self._tokens = self.join_sequences(sequences)
        self.offsets = self.split_row(torch.ones_like(self._tokens).cumsum(dim=1) - 1)
        """In the row, of each sequence's tokens."""

    def run_model(self, model: nn.Module) -> Tensor:
        arguments: dict[str, Any] = {"input_ids": self._tokens, "use_cache": False}
        if _is_packing_enabled(model):
            positions = [torch.arange(len(item), device=item.device) for item in self.offsets]
            arguments |= {"position_ids": self.join_sequences(positions), "packed_row": self}
        logits: Tensor = model(**arguments).logits
        return logits.squeeze(0)

    def join_sequences(self, sequences: Sequence[Tensor]) -> Tensor:
        padding_shape = -sum(self._lengths) % _LENGTH_MULTIPLE, *sequences[0].shape[1:]
        padding = sequences[0].new_zeros(padding_shape)
        return torch.cat([*self._trim_sequences(sequences), padding])[None]

    def split_row(self, row: Tensor) -> list[Tensor]:
        first, *others = torch.split(row[0, : sum(self._lengths)], self._lengths)
        shared = first[: self._shared_count]
        return [first, *(torch.cat([shared, item]) for item in others)]

    def apply_attention(self, query: Tensor, key: Tensor, value: Tensor, scale: float) -> Tensor:
        """The arguments and the result have the shape (tokens, heads, width)."""
        batches, output_indices = self._attention_indices
        group_size, outputs = query.shape[1] // key.shape[1], []
        for offsets in batches:
            queries, keys, values = (
                torch.unflatten(
                    item.index_select(0, offsets.flatten()), 0, offsets.shape
                ).transpose(1, 2)
                for item in (query, key, value)
            )
            keys, values = (item.repeat_interleave(group_size, dim=1) for item in (keys, values))
            output = functional.scaled_dot_product_attention(
                queries, keys, values, is_causal=True, scale=scale
            )
            outputs.append(output.transpose(1, 2).flatten(0, 1))
        return torch.cat(outputs).index_select(0, output_indices)

    @functools.cached_property
    def _attention_indices(self) -> tuple[list[Tensor], Tensor]:
        """The offsets in batches of similar lengths, and each token's first index in them."""
        padded = sorted((pad_row(item, _LENGTH_MULTIPLE) for item in self.offsets), key=len)
        batches = [torch.stack(list(group)) for _, group in itertools.groupby(padded, len)]
        _, indices = np.unique(torch.cat(padded).cpu().numpy(), return_index=True)
        return batches, pad_row(self._tokens.new_tensor(indices), _LENGTH_MULTIPLE)

    def _trim_sequences(self, sequences: Sequence[Tensor]) -> list[Tensor]:
        return [item[count:] for item, count in zip(sequences, self._skipped_counts, strict=True)]


def enable_packing(model: Any) -> None:
    """Leave other architectures unchanged. They run one sequence at a time."""
    config = model.config
    if config.model_type in _PACKABLE_MODEL_TYPES and not getattr(config, "sliding_window", None):
        import_extra("transformers").AttentionInterface.register(_ATTENTION_NAME, _apply_attention)
        model.set_attn_implementation(_ATTENTION_NAME)


@contextmanager
def disable_packing(model: Any) -> Iterator[None]:
    with ExitStack() as stack:
        if _is_packing_enabled(model):
            model.set_attn_implementation("sdpa")
            stack.callback(enable_packing, model)
        yield


def iterate_groups(model: nn.Module, lengths: Sequence[int]) -> Iterator[slice]:
    """Yield the sequences of each `PackedRow`."""
    max_count, start = _MAX_PACKED_TOKEN_COUNT if _is_packing_enabled(model) else 0, 0
    for stop in range(1, len(lengths) + 1):
        if stop == len(lengths) or sum(lengths[start : stop + 1]) > max_count:
            yield slice(start, stop)
            start = stop


def _is_packing_enabled(model: Any) -> bool:
    return bool(model.config._attn_implementation == _ATTENTION_NAME)


def _apply_attention(
    module: nn.Module, *tensors: Tensor, packed_row: PackedRow, scaling: float, **_: object
) -> tuple[Tensor, None]:
    query, key, value = (item.squeeze(0).transpose(0, 1) for item in tensors[:3])
    return packed_row.apply_attention(query, key, value, scaling)[None], None
