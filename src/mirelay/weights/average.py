"""The running average of a lineage, which is the exported model (journal/export-average.md)."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from mirelay.weights.model_weights import Array, Weights
from mirelay.weights.parallel import map_in_threads

_BLOCK_SIZE = 1 << 16  # The temporary of one block stays in the cache.


@dataclass(eq=False)
class RunningAverage:
    """The n-th version after version 0 moves `weights` by 4 / (n + 3) of their distance to it.

    The newer half of the versions then has 94% of the weight, at any length. Only elementwise
    float32 operations run, so the bits are equal on every machine. Other than float buffers are
    those of the newest version.
    """

    weights: Weights  # Updated in place. Start with a copy of version 0.
    count: int = 0  # Of the versions after version 0.

    def add_weights(self, version: Weights) -> None:
        self.count += 1
        self._add_difference(4 / (self.count + 3), version, self.weights)
        for name, buffer in self.weights.buffers.items():
            if buffer.dtype.kind != "f":
                buffer[...] = version.buffers[name]

    def remove_delta(self, position: int, parent: Weights, inverse: Weights) -> None:
        """Move each averaged version from `position` on by `inverse - parent`."""
        share = 1 - _compute_total_weight(position - 1) / _compute_total_weight(self.count)
        self._add_difference(share, inverse, parent)
        # Some of those versions may have replaced the buffer, so too much can be subtracted.
        for spec in inverse.manifest.tensors:
            if spec.is_non_negative:
                buffer = self.weights.buffers[spec.name]
                np.copyto(buffer, inverse.buffers[spec.name], where=buffer <= 0)

    def _add_difference(self, share: float, minuend: Weights, subtrahend: Weights) -> None:
        if minuend.manifest != self.weights.manifest:
            raise ValueError(f"version {self.count} of the average has a different manifest")
        factor, parameters = np.float32(share), self.weights.parameters

        def update_values(select: Callable[[Weights], Array]) -> None:
            difference = select(minuend) - select(subtrahend)
            difference *= factor
            select(self.weights)[...] += difference

        def update_block(start: int) -> None:
            update_values(lambda weights: weights.parameters[start : start + _BLOCK_SIZE])

        map_in_threads(update_block, range(0, len(parameters), _BLOCK_SIZE), len(parameters))
        for name, buffer in self.weights.buffers.items():
            if buffer.dtype.kind == "f":
                update_values(lambda weights: weights.buffers[name])  # noqa: B023


def _compute_total_weight(count: int) -> int:
    return count * (count + 1) * (count + 2) * (count + 3)
