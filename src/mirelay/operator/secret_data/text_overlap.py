"""Finds shared text at any byte offset. An insertion changes the ids of all later sequences."""

from typing import Protocol, runtime_checkable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from mirelay.tasks.task import Dataset, Indices

_MAX_BLOCK_BYTES = 32
_MAX_SAMPLE_COUNT = 4096
_PREFIX_OFFSET_COUNT = 3
_MIN_SOURCE_SAMPLE_COUNT = 8
_MIN_COPIED_SHARE = 0.95
_MIN_BOILERPLATE_COUNT = 3
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@runtime_checkable
class ByteSequenceDataset(Dataset, Protocol):
    def get_byte_sequences(self, indices: Indices) -> NDArray[np.uint8]:
        """Return one row of consecutive bytes for each index."""

    def get_sources(self, indices: Indices) -> Indices: ...


def hash_text_blocks(dataset: ByteSequenceDataset) -> NDArray[np.uint64]:
    """Return the sorted hashes of the consecutive blocks of every sequence."""
    windows = _load_windows(dataset, np.arange(len(dataset)))
    return np.sort(_hash_windows(windows[:, :: windows.shape[2]]), axis=None)


def count_block_matches(
    dataset: ByteSequenceDataset, block_hashes: NDArray[np.uint64]
) -> NDArray[np.int64]:
    """Count occurrences in `block_hashes`, by sampled sequence and offset in its first block."""
    windows = _load_windows(dataset, _sample_indices(dataset))
    hashes = _hash_windows(windows[:, : windows.shape[2]])
    return block_hashes.searchsorted(hashes, "right") - block_hashes.searchsorted(hashes)


def measure_copied_sources(
    dataset: ByteSequenceDataset, match_counts: NDArray[np.int64], has_shared_id: NDArray[np.bool_]
) -> float:
    """Return the share of the sample in sources that match almost throughout."""
    indices = _sample_indices(dataset)
    sources = np.unique(dataset.get_sources(indices), return_inverse=True)[1]
    sizes = np.bincount(sources)

    def compute_shares(values: NDArray[np.bool_]) -> NDArray[np.float64]:
        return np.bincount(sources, values) / sizes

    is_copied = compute_shares(has_shared_id[indices]) >= _MIN_COPIED_SHARE
    if match_counts.shape[1] < _MAX_BLOCK_BYTES:  # Shorter blocks match throughout by chance.
        is_copied |= _match_one_offset(sources, match_counts)
    else:
        totals = match_counts.sum(axis=1)
        is_boilerplate = compute_shares(totals >= _MIN_BOILERPLATE_COUNT) > 0.5
        is_copied |= (compute_shares(totals > 0) >= _MIN_COPIED_SHARE) & ~is_boilerplate
    return float(sizes[is_copied & (sizes >= _MIN_SOURCE_SAMPLE_COUNT)].sum() / len(sources))


def _match_one_offset(sources: Indices, match_counts: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return whether each source matches throughout at one offset, and not at a typical one.

    A copy has one shift, at which blocks that would miss by chance match exactly once. Records of
    a fixed width also prefer one offset, but their blocks match many times.
    """

    def count_blocks(match_count: int) -> NDArray[np.float64]:
        """Return a row for each offset, with a column for each source."""
        return np.array([np.bincount(sources, item == match_count) for item in match_counts.T])

    miss_counts = count_blocks(0)
    typical_counts = np.median(miss_counts, axis=0)
    is_copied = (miss_counts <= typical_counts / 10) & (count_blocks(1) >= typical_counts / 2)
    return np.asarray(is_copied.any(axis=0) & (typical_counts >= _MIN_SOURCE_SAMPLE_COUNT))


def hash_prefixes(dataset: ByteSequenceDataset) -> NDArray[np.uint64]:
    """Return the hash of each sequence without its last bytes."""
    return _hash_windows(_load_long_windows(dataset, np.arange(len(dataset)))[:, :1]).ravel()


def bound_equal_sequences(dataset: ByteSequenceDataset, prefix_hashes: NDArray[np.uint64]) -> float:
    """Return an upper estimate of the share of sequences that another dataset has by chance.

    A dataset has no duplicates that would show it. But a chance match is as likely one or two
    bytes later, and a copy matches at one offset only.
    """
    hashes = _hash_windows(_load_long_windows(dataset, _sample_indices(dataset))[:, 1:])
    return float(np.isin(hashes, prefix_hashes).mean(axis=0).min())


def _load_long_windows(dataset: ByteSequenceDataset, indices: Indices) -> NDArray[np.uint8]:
    sequences = dataset.get_byte_sequences(indices)
    return sliding_window_view(sequences, sequences.shape[1] - _PREFIX_OFFSET_COUNT + 1, axis=1)


def _sample_indices(dataset: Dataset) -> Indices:
    count = min(len(dataset), _MAX_SAMPLE_COUNT)
    return np.random.default_rng(0).choice(len(dataset), count, replace=False)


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
