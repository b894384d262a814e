"""Controls when glibc returns freed memory to the kernel."""

import ctypes
import platform

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_MAX_RETAINED_BYTES = 128 << 20
_MAX_HEAP_ALLOCATION_BYTES = 32 << 20  # The largest value that mallopt(3) permits.
_MIN_MAPPED_ALLOCATION_BYTES = 2 << 20


def retain_freed_memory() -> None:
    """Keep a step's activations mapped for the next one. Affects the process, irreversibly."""
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MAX_HEAP_ALLOCATION_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)


def limit_heap_allocations() -> None:
    """Reverse `retain_freed_memory` for large tensors, which fragment the heap."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, _MIN_MAPPED_ALLOCATION_BYTES)


def use_single_arena() -> None:
    """Call it before other threads allocate, because each would keep the peak of its own arena."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def release_freed_memory() -> None:
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)
