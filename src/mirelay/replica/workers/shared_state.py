"""The memory that a replica's main process shares with its workers."""

import ctypes
import mmap
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

from mirelay.replica.serving.pacing import INITIAL_BYTES_PER_S, BulkPacer

# In a mapped file on a disk, a write could block or fail with SIGBUS.
_MEMORY_DIRECTORY = "/dev/shm"


class SharedState(ctypes.Structure):
    _fields_ = (("applied_index", ctypes.c_uint64), ("pacer", BulkPacer))
    applied_index: int  # The main process writes it before any client can learn it.
    pacer: BulkPacer


def map_shared_state(descriptor: int) -> SharedState:
    return SharedState.from_buffer(mmap.mmap(descriptor, ctypes.sizeof(SharedState)))


@contextmanager
def create_state_file() -> Iterator[int]:
    """Yield a descriptor for `map_shared_state`."""
    state = SharedState()
    state.pacer.set_rate(INITIAL_BYTES_PER_S, download_count=0)
    directory = _MEMORY_DIRECTORY if os.access(_MEMORY_DIRECTORY, os.W_OK) else None
    with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
        file.write(state)
        yield file.fileno()
