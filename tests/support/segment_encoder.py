"""Encodes a turn of several segments, as early releases did and any other client may."""

import struct

from blake3 import blake3

from mirelay.weights.segment import create_child, encode_segment

_INDEX_OFFSET, _LINK = 80, struct.Struct("<I32s")  # The header's last two fields.


class SegmentEncoder:
    """Each segment carries what the earlier ones left unsent."""

    def __init__(self, parent, parent_hash, turn_id):
        self.published = parent
        self._options = {"parent_hash": parent_hash, "turn_id": turn_id}
        self._index, self._previous_hash = 0, bytes(32)

    def encode_segment(self, trained, byte_budget):
        first = encode_segment(
            self.published, trained=trained, byte_budget=byte_budget, **self._options
        )
        self.published = create_child(self.published, [first], **self._options)
        _LINK.pack_into(
            segment := bytearray(first), _INDEX_OFFSET, self._index, self._previous_hash
        )
        self._index, self._previous_hash = self._index + 1, blake3(segment).digest()
        return bytes(segment)
