"""Recognizes an edited copy of an excluded text file, by a sample of the file's passages."""

import functools

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.data.selection import EXAMPLE_ID_BYTES, get_active_review
from mirelay.tasks.text.passages import PassageIndex

_WINDOW_LENGTH = 32
_SAMPLE_COUNT = 64
_EXCERPT_SAMPLE_COUNT = 8  # An excerpt has about that many samples if it is an eighth of the file.


def list_passage_ids(content: bytes) -> set[bytes]:
    """Return the lowest hashes of all windows, so an edit changes only those that it touches."""
    lowest = np.zeros(0, np.uint64)
    for hashes in PassageIndex([content], _WINDOW_LENGTH).iterate_window_hashes():
        lowest = _select_lowest(lowest, hashes)
    return {value.to_bytes(EXAMPLE_ID_BYTES, "little") for value in lowest.tolist()}


def is_excluded_text(content: bytes) -> bool:
    """Return whether `content` has half of an excluded file's text, or is a long excerpt of it."""
    if not (ids := get_active_review().excluded_ids):
        return False
    excluded, matches, lowest = _sort_ids(ids), set[int](), np.zeros(0, np.uint64)
    for hashes in PassageIndex([content], _WINDOW_LENGTH).iterate_window_hashes():
        is_match = excluded.take(excluded.searchsorted(hashes), mode="clip") == hashes
        matches.update(hashes[is_match].tolist())
        lowest = _select_lowest(lowest, hashes)
    is_excerpt = matches.issuperset(lowest[:_EXCERPT_SAMPLE_COUNT].tolist())
    return is_excerpt or 2 * len(matches) >= len(lowest)


def _select_lowest(lowest: NDArray[np.uint64], hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    candidates = hashes[hashes < lowest[-1]] if len(lowest) == _SAMPLE_COUNT else hashes
    return np.union1d(lowest, candidates)[:_SAMPLE_COUNT]


@functools.lru_cache(maxsize=1)
def _sort_ids(ids: frozenset[bytes]) -> NDArray[np.uint64]:
    return np.sort(np.frombuffer(b"".join(ids), "<u8"))
