"""Finds shared text at any byte offset. An insertion changes the ids of all later sequences."""

from typing import Protocol, runtime_checkable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from mirelay.tasks.task import Dataset, Indices

_MAX_BLOCK_BYTES = 32
_MAX_SAMPLE_COUNT = 4096
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@runtime_checkable
class ByteSequenceDataset(Dataset, Protocol):
    def get_byte_sequences(self, indices: Indices) -> NDArray[np.uint8]:
        """Return one row of consecutive bytes for each index."""


def hash_text_blocks(dataset: ByteSequenceDataset) -> NDArray[np.uint64]:
    """Return the sorted hashes of the consecutive blocks of every sequence."""
    windows = _load_windows(dataset, np.arange(len(dataset)))
    return np.sort(_hash_windows(windows[:, :: windows.shape[2]]), axis=None)


def match_text_blocks(
    dataset: ByteSequenceDataset, block_hashes: NDArray[np.uint64], *, is_same_dataset: bool = False
) -> NDArray[np.bool_]:
    """Return, for a sample of sequences, whether one of the blocks starts in their first block."""
    count = min(len(dataset), _MAX_SAMPLE_COUNT)
    indices = np.random.default_rng(0).choice(len(dataset), count, replace=False)
    windows = _load_windows(dataset, indices)
    hashes = _hash_windows(windows[:, : windows.shape[2]])
    match_counts = block_hashes.searchsorted(hashes, "right") - block_hashes.searchsorted(hashes)
    return np.asarray(match_counts.sum(axis=1) > int(is_same_dataset))  # A block matches itself.


def _load_windows(dataset: ByteSequenceDataset, indices: Indices) -> NDArray[np.uint8]:
    """Return a view of shape (sequences, byte offsets, bytes of a block)."""
    sequences = dataset.get_byte_sequences(indices)
    return sliding_window_view(sequences, min(_MAX_BLOCK_BYTES, sequences.shape[1] // 2), axis=1)


def _hash_windows(windows: NDArray[np.uint8]) -> NDArray[np.uint64]:
    hashes = np.zeros(windows.shape[:2], np.uint64)
    for offset in range(windows.shape[2]):
        hashes *= _HASH_MULTIPLIER
        hashes += windows[:, :, offset]
    return hashes
