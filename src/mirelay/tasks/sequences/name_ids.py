"""Relates a recording to its conversions, whose samples differ, by file name and length."""

import unicodedata
from pathlib import PurePath
from typing import NamedTuple

from mirelay.tasks.data.selection import compute_content_id
from mirelay.tasks.sequences.options import AUDIO_SUFFIXES

_LENGTH_UNIT = 3200  # 0.2 s, which exceeds the delay and padding of a codec.


class NameIds(NamedTuple):
    """State directories store these values, so the function and the suffixes must not change."""

    own_id: bytes
    conversion_ids: list[bytes]  # Each `own_id` that it can have in another format.


def compute_name_ids(path: PurePath, sample_count: int, transcript: bytes = b"") -> NameIds:
    stem = unicodedata.normalize("NFC", path.stem).casefold().encode(errors="replace")
    own_index = AUDIO_SUFFIXES.index(path.suffix.lower())
    prefixes = [
        compute_content_id(b"name", b"%d/%s/%s" % (length, stem, transcript))[:-1]
        for length in (sample_count // _LENGTH_UNIT + offset for offset in (0, -1, 1))
    ]
    indices = [index for index in range(len(AUDIO_SUFFIXES)) if index != own_index]
    return NameIds(
        prefixes[0] + bytes([own_index]),
        [prefix + bytes([index]) for prefix in prefixes for index in indices],
    )
