"""Avoids a heap overflow in oneDNN (journal/bugs/F1781-trained-stem-corrupts-heap.md)."""

from typing import Any

import torch
from torch import nn

_MIN_SAFE_CHANNEL_COUNT = 16  # The width of AVX-512.


def avoid_channels_last_overflow(model: nn.Module) -> None:
    """Give each strided 1x1 convolution on few channels a contiguous input.

    With a channels-last one, oneDNN's gradient of its weight writes past a buffer.
    """
    for module in model.modules():
        if (
            isinstance(module, nn.Conv2d | nn.Conv3d)
            and max(module.kernel_size) == 1 < max(module.stride)
            and module.in_channels // module.groups < _MIN_SAFE_CHANNEL_COUNT
        ):
            module.register_forward_pre_hook(_copy_input)


def _copy_input(_: nn.Module, arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    # `contiguous` keeps the channels-last strides of an input with one channel.
    copies = (item.clone(memory_format=torch.contiguous_format) for item in arguments[:1])
    return *copies, *arguments[1:]
