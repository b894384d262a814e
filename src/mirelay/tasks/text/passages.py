"""Finds used text at any offset, so that it stays used after an edit (journal/used-text.md)."""

import functools
import itertools
import string
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.task import Indices

# A phrase or reply in more different examples than this is boilerplate, and no sign of a copy.
MAX_CONTEXT_COUNT = 4
DUPLICATE_REASON = "repeated elsewhere in DATA"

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
        self.text_length = len(stream)
        stream += bytes(max(window_length - len(stream), 0))
        self._offsets, self._window_length = np.array(stops), window_length
        self.window_count = len(stream) - window_length + 1
        self._words = np.ndarray((len(stream) - _WORD_BYTES + 1,), "<u8", stream, strides=(1,))

    def compute_strided_hashes(self, stride: int) -> NDArray[np.uint64]:
        """Hash each passage's first and last window, and every `stride`th one between them."""
        starts = [np.zeros(0, np.int64)]
        for start, stop in itertools.pairwise(self._offsets.tolist()):
            if stop > start:
                last = stop - self._window_length
                starts += [np.arange(start, max(last, start + 1), stride), np.array([last])]
        return self._hash_windows(np.concatenate(starts).clip(0, self.window_count - 1))

    def _compute_starts(self, window_count: int) -> Indices:
        """Return a row for each passage. The windows of a short one include its neighbors' text."""
        first, last = self._offsets[:-1], self._offsets[1:] - self._window_length
        starts = np.linspace(first, last, window_count, axis=1).astype(np.int64)
        return starts.clip(0, self.window_count - 1)

    def iterate_window_hashes(self) -> Iterator[NDArray[np.uint64]]:
        """Yield the hash at each offset, in chunks."""
        for start in range(0, self.window_count, _CHUNK_LENGTH):
            yield self._hash_windows(
                np.arange(start, min(start + _CHUNK_LENGTH, self.window_count))
            )

    def _hash_windows(self, starts: Indices) -> NDArray[np.uint64]:
        """State directories store these values, so the function must not change."""
        values = np.zeros(starts.shape, np.uint64)
        for offset in range(0, self._window_length, _WORD_BYTES):
            values = (values ^ self._words[starts + offset]) * _MULTIPLIER
            values ^= values >> np.uint64(32)
        return values


class PassageComparison(PassageIndex):
    """Its results are positions of passages, and depend only on their current text."""

    def __init__(self, passages: Iterable[bytes], window_length: int, hash_count: int) -> None:
        super().__init__(passages, window_length)
        self._starts = self._compute_starts(hash_count)
        self.hashes = self._hash_windows(self._starts)

    @functools.cached_property
    def is_duplicate(self) -> NDArray[np.bool_]:
        """Whether each passage repeats earlier text as a whole, at any offset."""
        hashes, ranks = np.unique(self.hashes.ravel(), return_inverse=True)
        first_starts = np.full(len(hashes), self.window_count)
        for starts, found_ranks in self._iterate_matches(hashes):
            np.minimum.at(first_starts, found_ranks, starts)
        shifts = self._starts - first_starts[ranks].reshape(self._starts.shape)
        is_duplicate: NDArray[np.bool_] = ((shifts > 0) & (shifts == shifts[:, :1])).all(axis=1)
        return is_duplicate

    def find_passages(self, signatures: NDArray[np.void]) -> Indices:
        """Return the passages that have one of `signatures`, or overlap one of its windows.

        A window that recurs in many different passages, such as a footer, identifies none.
        """
        hashes = np.unique(unpack_signatures(signatures))
        counts = np.zeros(len(hashes), np.int64)
        for starts, ranks in self._iterate_matches(hashes):
            first, last = self._locate_windows(starts)
            np.add.at(counts, ranks[~(self.is_duplicate[first] | self.is_duplicate[last])], 1)
        is_equal = np.isin(pack_signatures(self.hashes), signatures)
        own_starts = np.unique(self._starts[is_equal])  # They can extend into unused neighbors.
        depth_changes = np.zeros(len(self._offsets), np.int64)
        for starts, _ in self._iterate_matches(hashes[counts <= MAX_CONTEXT_COUNT]):
            low, high = own_starts.searchsorted([starts[0], starts[-1] + 1])
            first, last = self._locate_windows(np.setdiff1d(starts, own_starts[low:high]))
            np.add.at(depth_changes, first, 1)
            np.add.at(depth_changes, last + 1, -1)
        return np.flatnonzero(is_equal | (depth_changes.cumsum()[:-1] > 0))

    def _locate_windows(self, starts: Indices) -> tuple[Indices, Indices]:
        """Return the first and the last passage of each window."""
        borders = self._offsets[1:-1]
        last_offsets = starts + self._window_length - 1
        return borders.searchsorted(starts, "right"), borders.searchsorted(last_offsets, "right")

    def _iterate_matches(self, hashes: NDArray[np.uint64]) -> Iterator[tuple[Indices, Indices]]:
        """Yield the ascending starts of windows with one of the sorted `hashes`, and its index."""
        if not (len(hashes) and len(self.hashes)):
            return
        is_occupied = np.zeros(1 << (64 - int(_BUCKET_SHIFT)), np.bool_)
        is_occupied[hashes >> _BUCKET_SHIFT] = True
        for index, values in enumerate(self.iterate_window_hashes()):
            offsets = np.flatnonzero(is_occupied[values >> _BUCKET_SHIFT])
            ranks = hashes.searchsorted(values[offsets])
            if (is_match := hashes.take(ranks, mode="clip") == values[offsets]).any():
                yield index * _CHUNK_LENGTH + offsets[is_match], ranks[is_match]


def pack_signatures(hashes: NDArray[np.uint64]) -> NDArray[np.void]:
    """Return each row of `hashes` as one record."""
    return np.ascontiguousarray(hashes, "<u8").view(f"V{8 * hashes.shape[1]}")[:, 0]


def unpack_signatures(signatures: NDArray[np.void]) -> NDArray[np.uint64]:
    return np.ascontiguousarray(signatures).view("<u8")
