"""Runs several sequences as one row, without padding and with their common start only once."""

from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from mirelay.tasks.pretrained.extras import import_extra

_ATTENTION_NAME = "mirelay_packed"
# In these, tokens interact only through plain causal attention.
_PACKABLE_MODEL_TYPES = ("gpt2", "gpt_neox", "llama", "mistral", "olmo2", "qwen2", "qwen3")
_MAX_PACKED_TOKEN_COUNT = 1024  # It bounds the memory of the logits.


class PackedRow:
    def __init__(self, sequences: Sequence[Tensor]) -> None:
        starts = torch.stack([item[: min(map(len, sequences))] for item in sequences])
        self._shared_count = int((starts == starts[0]).all(dim=0).cumprod(dim=0)[:-1].sum())
        self._skipped_counts = [0] + [self._shared_count] * (len(sequences) - 1)
        self._lengths = list(map(len, self._trim_sequences(sequences)))
        self.tokens = self.join_sequences(sequences)
        self.offsets = self.split_row(torch.ones_like(self.tokens).cumsum(dim=1) - 1)
        """In the row, of each sequence's tokens."""

    def run_model(self, model: nn.Module) -> Tensor:
        arguments: dict[str, Any] = {"input_ids": self.tokens, "use_cache": False}
        if _is_packing_enabled(model):
            positions = [torch.arange(len(item), device=item.device) for item in self.offsets]
            arguments |= {"position_ids": self.join_sequences(positions), "packed_row": self}
        logits: Tensor = model(**arguments).logits
        return logits.squeeze(0)

    def join_sequences(self, sequences: Sequence[Tensor]) -> Tensor:
        return torch.cat(self._trim_sequences(sequences))[None]

    def split_row(self, row: Tensor) -> list[Tensor]:
        first, *others = torch.split(row.squeeze(0), self._lengths)
        shared = first[: self._shared_count]
        return [first, *(torch.cat([shared, item]) for item in others)]

    def apply_attention(self, query: Tensor, key: Tensor, value: Tensor, scale: float) -> Tensor:
        """The arguments and the result have the shape (1, tokens, heads, width)."""
        if (group_size := query.shape[2] // key.shape[2]) > 1:
            key, value = (
                item[:, :, :, None].expand(-1, -1, -1, group_size, -1).flatten(2, 3)
                for item in (key, value)
            )
        queries, outputs = torch.split(query.squeeze(0), self._lengths), []
        for items in zip(queries, self.split_row(key), self.split_row(value), strict=True):
            query, key, value = (item.transpose(0, 1)[None] for item in items)
            query_count, key_count = query.shape[2], key.shape[2]
            mask = torch.ones(query_count, key_count, dtype=torch.bool, device=query.device)
            output = functional.scaled_dot_product_attention(
                query, key, value, mask.tril(key_count - query_count), scale=scale
            )
            outputs.append(output.transpose(1, 2))
        return torch.cat(outputs, dim=1)

    def _trim_sequences(self, sequences: Sequence[Tensor]) -> list[Tensor]:
        return [item[count:] for item, count in zip(sequences, self._skipped_counts, strict=True)]


def enable_packing(model: Any) -> None:
    """Leave other architectures unchanged. They run one sequence at a time."""
    config = model.config
    if config.model_type in _PACKABLE_MODEL_TYPES and not getattr(config, "sliding_window", None):
        import_extra("transformers").AttentionInterface.register(_ATTENTION_NAME, _apply_attention)
        model.set_attn_implementation(_ATTENTION_NAME)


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
    query, key, value = (item.transpose(1, 2) for item in tensors[:3])
    return packed_row.apply_attention(query, key, value, scaling), None
