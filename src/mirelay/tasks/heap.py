"""Stops glibc from returning a step's activations to the kernel, only to fault them in again."""

import ctypes
import platform

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_MAX_RETAINED_BYTES = 128 << 20
_MAX_HEAP_ALLOCATION_BYTES = 32 << 20  # The largest value that mallopt(3) permits.


def retain_freed_memory() -> None:
    """Apply to the whole process, irreversibly."""
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MAX_HEAP_ALLOCATION_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)
