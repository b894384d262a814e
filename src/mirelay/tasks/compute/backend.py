"""Where a model computes, in which precision, and with which kernels."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Literal

import torch

from mirelay.tasks.compute.cpu_kernels import CpuKernelMode
from mirelay.tasks.compute.device_transfers import DeviceTransferMode

Precision = Literal["float32", "bfloat16"]


@dataclass(frozen=True)
class Backend:
    """Weights and gradients are float32 on every backend."""

    device: str = "cpu"
    precision: Precision = "float32"
    """Of matrix products and convolutions."""
    is_optimized: bool = True
    """Whether faster kernels replace torch's, and a model may skip unused outputs."""

    def __str__(self) -> str:
        return f"{self.device} in {self.precision}" + ("" if self.is_optimized else " (reference)")

    @contextmanager
    def use_kernels(self) -> Iterator[None]:
        """Enclose both passes, because the backward pass may repeat parts of the forward pass."""
        with ExitStack() as stack:
            if self.device == "cuda":
                # By default, cuDNN rounds float32 operands to 10 bits.
                stack.enter_context(torch.backends.cudnn.flags(enabled=True, allow_tf32=False))
            if self.device != "cpu":
                stack.enter_context(DeviceTransferMode(self.device))
            elif self.is_optimized:
                stack.enter_context(CpuKernelMode())
            yield

    @contextmanager
    def use_precision(self) -> Iterator[None]:
        """Enclose the forward pass only."""
        with ExitStack() as stack:
            if self.precision == "bfloat16":
                # The cache would keep a bfloat16 copy of all weights.
                autocast = torch.autocast(self.device, torch.bfloat16, cache_enabled=False)
                stack.enter_context(autocast)
            yield


REFERENCE_BACKEND = Backend(is_optimized=False)
"""Every other backend is compared with this one, for accuracy and for speed."""
