"""Measures the memory that this process can use. This needs no torch."""

import contextlib
import sys
from pathlib import Path

import psutil

if sys.platform != "win32":
    import resource

_CONTAINER_MEMORY_PATH = Path("/sys/fs/cgroup/memory.max")


def measure_available_memory_bytes() -> int:
    """The memory of this process counts as available."""
    usage = psutil.Process().memory_info()
    limits = [psutil.virtual_memory().available + usage.rss]
    if sys.platform != "win32":
        address_bytes = resource.getrlimit(resource.RLIMIT_AS)[0]
        if address_bytes != resource.RLIM_INFINITY:
            limits.append(address_bytes - usage.vms + usage.rss)
    with contextlib.suppress(OSError, ValueError):  # Without a limit, the file contains "max".
        limits.append(int(_CONTAINER_MEMORY_PATH.read_text()))
    return int(min(limits))
