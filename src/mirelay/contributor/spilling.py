"""Moves weights that are rarely read out of memory, where training needs four other copies."""

import logging
import mmap
import tempfile
import weakref
from pathlib import Path

import numpy as np

from mirelay.tasks.compute.heap import release_freed_memory
from mirelay.weights.allocation import MAX_RECYCLED_BYTES
from mirelay.weights.model_weights import Weights

MIN_SPILL_BYTES = MAX_RECYCLED_BYTES  # A smaller copy is not worth a write to the disk.
_SPILLED_SNAPSHOT_COUNT = 2  # The base of a session, and one that the kernel has yet to free.

_logger = logging.getLogger(__name__)
_spill_files: dict[object, tuple[Path, int]] = {}  # The directory and size of each mapped one.


def count_spilled_bytes(snapshot_bytes: int) -> int:
    return _SPILLED_SNAPSHOT_COUNT * snapshot_bytes if snapshot_bytes >= MIN_SPILL_BYTES else 0


def measure_spilled_bytes(directory: Path) -> int:
    """Return the size of this process's files in `directory`, which no listing shows."""
    return sum(size_bytes for path, size_bytes in list(_spill_files.values()) if path == directory)


def spill_weights(weights: Weights, directory: Path) -> Weights | None:
    """Back the parameters of `weights` with a file, and return the copy that was in memory.

    The caller owns that copy. The file has no name, so it never outlives the process.
    """
    parameters = weights.parameters
    if parameters.nbytes < MIN_SPILL_BYTES or _find_mapping(weights) is not None:
        return None
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(parameters.data)
            file.flush()
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except OSError as error:
        _logger.warning("Keeping %d more bytes in memory: %s", parameters.nbytes, error)
        return None
    _spill_files[key := object()] = directory, parameters.nbytes
    weakref.finalize(mapping, _spill_files.pop, key)
    resident = weights.allocate_child()
    resident.parameters, weights.parameters = parameters, np.frombuffer(mapping, np.float32)
    trim_heap(resident)
    return resident


def trim_heap(weights: Weights) -> None:
    """Release the freed temporaries of a pass over large `weights`, which glibc keeps resident."""
    if weights.parameters.nbytes >= MIN_SPILL_BYTES:
        release_freed_memory()


def _find_mapping(weights: Weights) -> mmap.mmap | None:
    base: object = weights.parameters.base
    return base.obj if isinstance(base, memoryview) and isinstance(base.obj, mmap.mmap) else None
