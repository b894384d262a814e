"""Recognizes excluded text in a file, record or conversation (F2150 in journal/bugs).

An item repeats excluded text if that covers half of it, or half of any `_RANGE_LENGTH` consecutive
letters in it, or if it contains a whole excluded item. No other item of DATA affects the result.
Lengths count the bytes that `normalize_passage` keeps.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.data.selection import get_active_review
from mirelay.tasks.task import Indices
from mirelay.tasks.text.passages import PassageIndex, normalize_passage

# The windows of an excluded item cover each excerpt, except for up to 15 letters at each end.
_WINDOW_LENGTH, _WINDOW_STRIDE = 32, 16
_RANGE_LENGTH = 1500
_MIN_QUOTATION_LENGTH = 60  # A shorter item can recur in other text by chance.


def compute_fingerprints(parts: Iterable[bytes], reply: bytes = b"") -> bytes:
    """Return the packed hashes that exclude one item. `parts` has its messages, or its text.

    `reply` counts as a whole item too, because an export puts labels between the messages.
    """
    index = PassageIndex(parts, _WINDOW_LENGTH)
    hashes = index.compute_strided_hashes(_WINDOW_STRIDE)
    if _MIN_QUOTATION_LENGTH <= index.text_length <= _RANGE_LENGTH:
        # These identify a quotation of the whole item: its first window, and its span.
        span = _hash_spans(hashes[:1], hashes[-1:], np.array([index.window_count - 1]))
        hashes = np.concatenate([hashes, ~hashes[:1], span])
    is_quotable = _MIN_QUOTATION_LENGTH <= len(normalize_passage(reply)) <= _RANGE_LENGTH
    return hashes.astype("<u8").tobytes() + (compute_fingerprints([reply]) if is_quotable else b"")


def has_excluded_text(content: bytes) -> bool:
    """Compare `content` with the active exclusions."""
    if not get_active_review().excluded_fingerprints:
        return False
    index, stop = PassageIndex([content], _WINDOW_LENGTH), 0
    starts, hashes = np.zeros(0, np.int64), np.zeros(0, np.uint64)  # Of the matching windows.
    for chunk in index.iterate_window_hashes():
        offsets, is_near = np.flatnonzero(_is_excluded(chunk)), starts > stop - _RANGE_LENGTH
        starts = np.concatenate([starts[is_near], stop + offsets])
        hashes = np.concatenate([hashes[is_near], chunk[offsets]])
        stop += len(chunk)
        if len(starts) and (
            2 * _compute_max_coverage(starts) >= min(index.text_length, _RANGE_LENGTH)
            or _has_whole_item(starts, hashes)
        ):
            return True
    return False


def _is_excluded(hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
    excluded = np.frombuffer(get_active_review().excluded_fingerprints, "<u8")
    return np.asarray(excluded.take(excluded.searchsorted(hashes), mode="clip") == hashes)


def _compute_max_coverage(starts: Indices) -> int:
    """Return the most letters that the windows at `starts` cover in one range."""
    totals = np.diff(starts, prepend=starts[0]).clip(max=_WINDOW_LENGTH).cumsum()
    last_indices = starts.searchsorted(starts + _RANGE_LENGTH - _WINDOW_LENGTH, "right") - 1
    return int((totals[last_indices] - totals).max()) + _WINDOW_LENGTH


def _has_whole_item(starts: Indices, hashes: NDArray[np.uint64]) -> bool:
    """Return whether `hashes` has an excluded item's first and last window at their distance."""
    for first in np.flatnonzero(_is_excluded(~hashes)):
        following = slice(first, starts.searchsorted(starts[first] + _RANGE_LENGTH))
        distances = starts[following] - starts[first]
        if _is_excluded(_hash_spans(hashes[first : first + 1], hashes[following], distances)).any():
            return True
    return False


def _hash_spans(
    first: NDArray[np.uint64], last: NDArray[np.uint64], distances: Indices
) -> NDArray[np.uint64]:
    return first * np.uint64(3) + last + distances.astype(np.uint64)
