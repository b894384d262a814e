"""A private state for torch's global generators, which initializers and dropout use."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch


class GlobalRandomState:
    def __init__(self, seed: int, device: str = "cpu") -> None:
        self._states = {
            name: torch.Generator(name).manual_seed(seed % (1 << 64)).get_state()
            for name in ("cpu", device)
        }

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Continue from the previous activation, and restore the generators afterwards."""
        self._swap_states()
        try:
            yield
        finally:
            self._swap_states()

    def _swap_states(self) -> None:
        for device, state in self._states.items():
            module = torch if device == "cpu" else torch.get_device_module(device)
            self._states[device] = module.get_rng_state()
            module.set_rng_state(state)
