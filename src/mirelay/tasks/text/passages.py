"""Finds used text at any offset, so that it stays used after an edit (journal/used-text.md)."""

import string
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.task import Indices

# Wrapping, indentation, punctuation and the case of ASCII letters do not make text new.
_IGNORED_BYTES = bytes(value for value in range(128) if not bytes([value]).isalnum())
_LOWERCASE = bytes.maketrans(string.ascii_uppercase.encode(), string.ascii_lowercase.encode())
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_WORD_BYTES = 8
_CHUNK_LENGTH = 1 << 18
_BUCKET_SHIFT = np.uint64(40)  # A table of the hashes' first 24 bits rejects most windows.


def normalize_passage(content: bytes) -> bytes:
    return content.translate(_LOWERCASE, _IGNORED_BYTES)


class PassageIndex:
    """The text of consecutive examples. Each is identified by the hashes of a few windows in it."""

    def __init__(self, passages: Iterable[bytes], window_length: int) -> None:
        """`window_length` must be a multiple of 8."""
        stream, stops = bytearray(), [0]
        for passage in passages:
            stream += normalize_passage(passage)
            stops.append(len(stream))
        stream += bytes(max(window_length - len(stream), 0))
        self._offsets, self._window_length = np.array(stops), window_length
        self._window_count = len(stream) - window_length + 1
        self._words = np.ndarray((len(stream) - _WORD_BYTES + 1,), "<u8", stream, strides=(1,))

    def compute_hashes(self, window_count: int) -> NDArray[np.uint64]:
        """Return a row for each passage. The windows of a short one include its neighbors' text."""
        first, last = self._offsets[:-1], self._offsets[1:] - self._window_length
        starts = np.linspace(first, last, window_count, axis=1).astype(np.int64)
        return self._hash_windows(starts.clip(0, self._window_count - 1))

    def find_passages(self, hashes: NDArray[np.uint64]) -> Indices:
        """Return the positions of the passages that overlap a window with one of `hashes`."""
        hashes = np.unique(hashes)
        is_occupied = np.zeros(1 << (64 - int(_BUCKET_SHIFT)), np.bool_)
        is_occupied[hashes >> _BUCKET_SHIFT] = True
        depth_changes = np.zeros(len(self._offsets) + 1, np.int64)
        for index, values in enumerate(self.iterate_window_hashes()):
            starts = index * _CHUNK_LENGTH + np.arange(len(values))
            is_candidate = is_occupied[values >> _BUCKET_SHIFT]
            starts, values = starts[is_candidate], values[is_candidate]
            starts = starts[hashes.take(hashes.searchsorted(values), mode="clip") == values]
            np.add.at(depth_changes, self._offsets.searchsorted(starts, "right") - 1, 1)
            np.add.at(depth_changes, self._offsets.searchsorted(starts + self._window_length), -1)
        return np.flatnonzero(depth_changes.cumsum()[: len(self._offsets) - 1])

    def iterate_window_hashes(self) -> Iterator[NDArray[np.uint64]]:
        """Yield the hash at each offset, in chunks."""
        for start in range(0, self._window_count, _CHUNK_LENGTH):
            yield self._hash_windows(
                np.arange(start, min(start + _CHUNK_LENGTH, self._window_count))
            )

    def _hash_windows(self, starts: Indices) -> NDArray[np.uint64]:
        """State directories store these values, so the function must not change."""
        values = np.zeros(starts.shape, np.uint64)
        for offset in range(0, self._window_length, _WORD_BYTES):
            values = (values ^ self._words[starts + offset]) * _MULTIPLIER
            values ^= values >> np.uint64(32)
        return values


def pack_signatures(hashes: NDArray[np.uint64]) -> NDArray[np.void]:
    """Return each row of `hashes` as one record."""
    return np.ascontiguousarray(hashes, "<u8").view(f"V{8 * hashes.shape[1]}")[:, 0]


def unpack_signatures(signatures: NDArray[np.void]) -> NDArray[np.uint64]:
    return np.ascontiguousarray(signatures).view("<u8")
