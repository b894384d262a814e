"""Scales a version's delta, with the same bits on every machine (docs/formats.md#scaled-deltas)."""

import numpy as np

from mirelay.weights.model_weights import Array, FloatArray, Weights
from mirelay.weights.parallel import map_in_threads

_BLOCK_SIZE = 1 << 16  # The temporaries of one block stay in the cache.
# Smaller differences could give subnormal results, which depend on the flush-to-zero mode.
_MIN_DIFFERENCE = np.float32(2.0**-64)


def scale_child(parent: Weights, child: Weights, scale_percent: int) -> Weights:
    """Return what `create_child` returns for the segments of `child` and `scale_percent`."""
    if scale_percent == 100:
        return child
    result, count = child.allocate_child(), len(child.parameters)

    def scale_block(start: int) -> None:
        span = slice(start, start + _BLOCK_SIZE)
        result.parameters[span] = child.parameters[span]
        scale_values(parent.parameters[span], result.parameters[span], scale_percent)

    map_in_threads(scale_block, range(0, count, _BLOCK_SIZE), count)
    scale_buffers(parent.buffers, result.buffers, scale_percent)
    return result


def scale_buffers(parent: dict[str, Array], child: dict[str, Array], scale_percent: int) -> None:
    """Scale the float32 buffers of `child` in place. The others keep their values."""
    for name, buffer in child.items():
        if buffer.dtype == np.float32:
            values = buffer.flatten()
            scale_values(parent[name].reshape(-1), values, scale_percent)
            buffer[...] = values.reshape(buffer.shape)


def scale_values(parent: FloatArray, child: FloatArray, scale_percent: int) -> None:
    """Move the flat array `child` toward `parent`, in place. Each operation rounds separately."""
    if not 1 <= scale_percent < 100:
        raise ValueError(f"scale_percent={scale_percent} must be from 1 to 99")
    factor = np.float32(scale_percent) / np.float32(100)
    for start in range(0, len(child), _BLOCK_SIZE):
        base, values = parent[start : start + _BLOCK_SIZE], child[start : start + _BLOCK_SIZE]
        values -= base
        is_unchanged = np.abs(values) < _MIN_DIFFERENCE
        values *= factor
        values += base
        values[...] = np.where(is_unchanged, base, values)
