"""Recognizes excluded text in a file, record or conversation (F2150 in journal/bugs).

An item repeats excluded text if that covers half of it, or half of any `_RANGE_LENGTH` consecutive
letters in it, or if it contains a whole excluded item. No other item of DATA affects the result.
Lengths count the bytes that `_index_letters` keeps.
"""

import codecs
import itertools
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.data.selection import compute_content_id, get_active_review
from mirelay.tasks.task import Indices
from mirelay.tasks.text.passages import PassageIndex

HEAD_BYTES = 4096  # The first bytes of a file, which determine its encoding.
# The windows of an excluded item cover each excerpt, except for up to 15 letters at each end.
_WINDOW_LENGTH, _WINDOW_STRIDE = 32, 16
_RANGE_LENGTH = 1500
_MIN_QUOTATION_LENGTH = 60  # A shorter item can recur in other text by chance.
# In UTF-8: the no-break space, the soft hyphen, guillemets, U+2000 to U+202F, and U+3000.
_TYPOGRAPHIC_CHARACTER = re.compile(rb"\xc2[\xa0\xab\xad\xbb]|\xe2\x80[\x80-\xaf]|\xe3\x80\x80")
_CODE_PAGES = (
    *(f"cp{number}" for number in (*range(1250, 1258), 866, 874, 932, 949, 950)),
    *("gb18030", "euc_jp", "iso8859_2", "iso8859_15", "koi8_u", "mac_roman"),
)
_CODE_PAGE_MARKS = np.frombuffer(
    b"".join(compute_content_id(b"code page", name.encode()) for name in _CODE_PAGES), "<u8"
)


def compute_fingerprints(parts: Iterable[bytes], reply: bytes = b"") -> bytes:
    """Return the packed hashes that exclude one item. `parts` has its messages, or its text.

    `reply` counts as a whole item too, because an export puts labels between the messages.
    """
    index = _index_letters(parts)
    hashes = index.compute_strided_hashes(_WINDOW_STRIDE)
    if _MIN_QUOTATION_LENGTH <= index.text_length <= _RANGE_LENGTH:
        # These identify a quotation of the whole item: its first window, and its span.
        span = _hash_spans(hashes[:1], hashes[-1:], np.array([index.window_count - 1]))
        hashes = np.concatenate([hashes, ~hashes[:1], span])
    is_quotable = (
        reply and _MIN_QUOTATION_LENGTH <= _index_letters([reply]).text_length <= _RANGE_LENGTH
    )
    return hashes.astype("<u8").tobytes() + (compute_fingerprints([reply]) if is_quotable else b"")


def has_quotation_length(content: bytes) -> bool:
    return _index_letters([content]).text_length >= _MIN_QUOTATION_LENGTH


def _index_letters(parts: Iterable[bytes]) -> PassageIndex:
    """Editors replace ASCII spaces, quotes and dashes with typographic ones, so neither counts."""
    return PassageIndex((_TYPOGRAPHIC_CHARACTER.sub(b"", part) for part in parts), _WINDOW_LENGTH)


def mark_code_pages(content: bytes) -> bytes:
    """Return a fingerprint for each code page that `content` can be in, unless it is UTF-8.

    No code page is guessed. Instead, `has_excluded_text` converts each item to all of these.
    """
    if _can_decode(content, "utf-8"):
        return b""
    return _CODE_PAGE_MARKS[[_can_decode(content, name) for name in _CODE_PAGES]].tobytes()


def find_wide_encoding(head: bytes) -> str | None:
    if head.startswith((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE)):
        return "utf-32"
    if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        return "utf-16"
    # Without a byte order mark, each ASCII character of UTF-16 has its NUL at the same parity.
    even_count, odd_count = head[::2].count(0), head[1::2].count(0)
    if abs(even_count - odd_count) > 1 + len(head) // 50:
        return "utf-16-le" if odd_count > even_count else "utf-16-be"
    return None


def _can_decode(content: bytes, encoding: str) -> bool:
    """The last character may be truncated."""
    with suppress(UnicodeError):
        codecs.getincrementaldecoder(encoding)().decode(content)
        return True
    return False


def has_excluded_text(content: bytes) -> bool:
    """Compare `content` with the active exclusions."""
    if not get_active_review().excluded_fingerprints:
        return False
    return any(map(_has_excluded_bytes, _iterate_encodings(content)))


def _iterate_encodings(content: bytes) -> Iterator[bytes]:
    """Yield `content`, and its distinct conversions to the encodings of the excluded files."""
    yield content
    if encoding := find_wide_encoding(content[:HEAD_BYTES]):  # As in `read_excluded_text`.
        yield content.decode(encoding, "ignore").encode()
    if content.isascii() or not (is_marked := _is_excluded(_CODE_PAGE_MARKS)).any():
        return
    text, hashes = content.decode("utf-8-sig", "ignore"), set[int]()
    for name in itertools.compress(_CODE_PAGES, is_marked):
        encodable = text.encode(name, "ignore")
        if not encodable.isascii() and hash(encodable) not in hashes:
            hashes.add(hash(encodable))
            # A character that the code page lacks must still count towards the length.
            yield text.encode(name, "xmlcharrefreplace")


def _has_excluded_bytes(content: bytes) -> bool:
    index, stop = _index_letters([content]), 0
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
