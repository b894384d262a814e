"""Reuses the memory of freed versions, because faulting in new pages is slower than decoding."""

import contextlib
import weakref
from collections import deque

import numpy as np
from numpy.typing import NDArray

MIN_RECYCLED_BYTES = 32 << 20  # The C library reuses smaller blocks itself.
MAX_RECYCLED_BYTES = 256 << 20  # For a larger model, memory is scarcer than time.

# A handoff has two temporary arrays: the child, and its delta. `append` and `pop` are atomic.
_unused_buffers = deque[NDArray[np.float32]](maxlen=2)


def allocate_parameters(count: int) -> NDArray[np.float32]:
    """Return uninitialized values. Their memory is reused after the last view of them is freed."""
    if not MIN_RECYCLED_BYTES <= 4 * count <= MAX_RECYCLED_BYTES:
        return np.empty(count, np.float32)
    buffer = _take_buffer(count)
    values = np.frombuffer(buffer.data, np.float32)  # Unlike a view, it is the base of its views.
    weakref.finalize(values, _unused_buffers.append, buffer).atexit = False
    return values


def _take_buffer(count: int) -> NDArray[np.float32]:
    with contextlib.suppress(IndexError):
        if len(buffer := _unused_buffers.pop()) == count:
            return buffer
    return np.empty(count, np.float32)
