"""A private state for torch's global generator, which initializers and dropout use."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch


class GlobalRandomState:
    def __init__(self, seed: int) -> None:
        self._state = torch.Generator().manual_seed(seed % (1 << 64)).get_state()

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Continue from the previous activation, and restore the generator afterwards."""
        outer_state = torch.get_rng_state()
        torch.set_rng_state(self._state)
        try:
            yield
        finally:
            self._state = torch.get_rng_state()
            torch.set_rng_state(outer_state)
