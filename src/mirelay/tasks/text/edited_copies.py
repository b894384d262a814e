"""Recognizes edited copies and excerpts of excluded text files (journal/data-selection.md)."""

import functools
from collections import Counter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.data.selection import EXAMPLE_ID_BYTES, get_active_review
from mirelay.tasks.text.passages import MAX_CONTEXT_COUNT, PassageIndex

_WINDOW_LENGTH = 32
_BLOCK_LENGTH = 64  # An exclusion stores a window from each run of so many letters and digits.
_MIN_SAMPLE_COUNT, _MAX_SAMPLE_COUNT = 64, 1 << 14  # Of one excluded file.
_MAX_BOILERPLATE_BLOCK_COUNT = 64
_MAX_BOILERPLATE_LENGTH = _MAX_BOILERPLATE_BLOCK_COUNT * _BLOCK_LENGTH


def list_passage_ids(content: bytes) -> set[bytes]:
    """Return the hashes of evenly spaced windows, so an edit changes only those that it touches."""
    index = PassageIndex([content], _WINDOW_LENGTH)
    count = min(max(index.window_count // _BLOCK_LENGTH + 2, _MIN_SAMPLE_COUNT), _MAX_SAMPLE_COUNT)
    hashes = index.compute_hashes(count)[0]
    if _WINDOW_LENGTH <= index.window_count <= _MAX_BOILERPLATE_LENGTH:
        # These identify a quotation of the whole text: its first window, and its span.
        span = _hash_spans(hashes[:1], hashes[-1:], np.array([index.window_count - 1]))
        hashes = np.concatenate([hashes, ~hashes[:1], span])
    return {value.to_bytes(EXAMPLE_ID_BYTES, "little") for value in hashes.tolist()}


def _hash_spans(
    first: NDArray[np.uint64], last: NDArray[np.uint64], distances: NDArray[np.int64]
) -> NDArray[np.uint64]:
    return first * np.uint64(3) + last + distances.astype(np.uint64)


class _Overlap(NamedTuple):
    """What a file has of the excluded text."""

    hashes: NDArray[np.uint64]  # Of its excluded windows.
    blocks: NDArray[np.int64]  # The index of the block in which each of them starts.
    block_count: int
    other_hashes: set[int]  # A sample of the windows in its other blocks.
    has_whole_text: bool  # Of an excluded file that is short enough to be taken for boilerplate.

    def is_copy(self, boilerplate_hashes: NDArray[np.uint64]) -> bool:
        """It has half of a short excluded file or 2 kB of a long one, or is half excluded text."""
        return (
            self.has_whole_text
            or 2 * len(np.unique(self.blocks)) >= self.block_count
            or 2 * len(np.setdiff1d(self.hashes, boilerplate_hashes)) >= _MIN_SAMPLE_COUNT
        )


class ExcludedTextSearch:
    """Compares all text files of a dataset with the active exclusions."""

    def __init__(self) -> None:
        self._excluded_hashes = _sort_ids(get_active_review().excluded_ids)
        self._overlaps: dict[object, _Overlap] = {}

    def add_file(self, key: object, content: bytes) -> None:
        if not len(self._excluded_hashes):
            return
        index, start, matches, samples = PassageIndex([content], _WINDOW_LENGTH), 0, [], []
        for hashes in index.iterate_window_hashes():
            offsets = np.arange(start, start := start + len(hashes))
            blocks, is_match = offsets // _BLOCK_LENGTH, self._is_excluded(hashes)
            matches.append((hashes[is_match], offsets[is_match]))
            is_sampled = hashes % np.uint64(_BLOCK_LENGTH) == 0
            samples.append(hashes[is_sampled][~np.isin(blocks[is_sampled], blocks[is_match])])
        hashes, offsets = map(np.concatenate, zip(*matches, strict=True))
        if len(hashes):
            block_count = -(-index.window_count // _BLOCK_LENGTH)
            other_hashes = set(np.concatenate(samples).tolist())
            blocks, has_whole_text = offsets // _BLOCK_LENGTH, self._has_whole_text(hashes, offsets)
            self._overlaps[key] = _Overlap(
                hashes, blocks, block_count, other_hashes, has_whole_text
            )

    def _is_excluded(self, hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
        excluded = self._excluded_hashes
        return np.asarray(excluded.take(excluded.searchsorted(hashes), mode="clip") == hashes)

    def _has_whole_text(self, hashes: NDArray[np.uint64], offsets: NDArray[np.int64]) -> bool:
        """Return whether `hashes` has an excluded text's first and last window at its distance."""
        for first in np.flatnonzero(self._is_excluded(~hashes)):
            following = slice(first, offsets.searchsorted(offsets[first] + _MAX_BOILERPLATE_LENGTH))
            distances = offsets[following] - offsets[first]
            spans = _hash_spans(hashes[first : first + 1], hashes[following], distances)
            if self._is_excluded(spans).any():
                return True
        return False

    def find_copies(self) -> set[object]:
        boilerplate_hashes = np.array(self._list_boilerplate_hashes(), np.uint64)
        return {key for key, item in self._overlaps.items() if item.is_copy(boilerplate_hashes)}

    def _list_boilerplate_hashes(self) -> list[int]:
        """Return the windows that are a short part of many files whose other text differs.

        The backups of a growing file count once, because the longest has the others' text.
        """
        counts, seen_hashes = Counter[int](), set[int]()
        for item in sorted(self._overlaps.values(), key=lambda item: -item.block_count):
            max_count = min(item.block_count / 2, _MAX_BOILERPLATE_BLOCK_COUNT)
            is_distinct = 2 * len(item.other_hashes & seen_hashes) < len(item.other_hashes)
            if is_distinct and len(np.unique(item.blocks)) <= max_count:
                counts.update(set(item.hashes.tolist()))
            seen_hashes |= item.other_hashes
        return [value for value, count in counts.items() if count > MAX_CONTEXT_COUNT]


@functools.lru_cache(maxsize=1)
def _sort_ids(ids: frozenset[bytes]) -> NDArray[np.uint64]:
    return np.sort(np.frombuffer(b"".join(ids), "<u8"))
