"""The threading policy for passes over all weights. NumPy, zstd and BLAKE3 release the GIL."""

import os
import sys
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

# Above 4 threads, contention for the GIL outweighs the gain (journal/segment-codec.md).
MAX_THREAD_COUNT = 4
# Below this size a pass takes a few milliseconds, and threads only add contention.
MIN_THREADED_ELEMENT_COUNT = 1 << 23
# Several operations on so many floats read memory only once, because they stay in the cache.
CACHED_BLOCK_SIZE = 1 << 18

# `cpu_count` ignores the affinity that taskset, a cpuset or a container assigns.
if sys.platform == "linux":
    _core_count = len(os.sched_getaffinity(0))
else:
    _core_count = os.cpu_count() or 1

Item = TypeVar("Item")
Result = TypeVar("Result")


class ScratchArray(threading.local):
    """One reusable array for each thread. A new temporary would page-fault for every chunk.

    It grows on demand. NumPy gives large arrays huge pages, of which any use makes 2 MB resident.
    """

    def __init__(self, dtype: np.dtype[Any]) -> None:
        self._values = np.empty(0, dtype)

    def get_view(self, size: int) -> NDArray[Any]:
        if size > len(self._values):
            self._values = np.empty(size, self._values.dtype)
        return self._values[:size]


def get_core_count() -> int:
    return _core_count


def limit_core_count(core_count: int) -> None:
    """Apply a user's limit to the whole process."""
    global _core_count
    _core_count = min(_core_count, core_count)


def get_thread_count(element_count: int) -> int:
    if element_count < MIN_THREADED_ELEMENT_COUNT:
        return 1
    return min(MAX_THREAD_COUNT, _core_count)


def map_in_threads(
    function: Callable[[Item], Result], items: Iterable[Item], element_count: int
) -> list[Result]:
    """Map `function` over `items` in order, with threads if `element_count` justifies them."""
    thread_count = get_thread_count(element_count)
    if thread_count == 1:
        return [function(item) for item in items]
    with ThreadPoolExecutor(thread_count, "weights") as executor:
        return list(executor.map(function, items))
