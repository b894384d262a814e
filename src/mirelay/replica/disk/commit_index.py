"""Derives a commit index from the entries of a log, whose stored one is only a lower bound.

A salvage can drop it. Without the releases that it covered, the replica would wait for
blobs that every replica has deleted.
"""

import msgspec

from mirelay.consensus.log import LogReader
from mirelay.protocol.entries import GENESIS_INDEX

_CONCLUSIVE_EVENT_TYPES = {"version_accepted", "turn_closed", "turn_deferred", "versions_archived"}


class _Event(msgspec.Struct):
    type: str
    outcome: object = None


class _Payload(msgspec.Struct):
    events: list[_Event] | None = None  # None in format 1, where every entry is a barrier.


_PAYLOAD_DECODER = msgspec.json.Decoder(_Payload)


def infer_commit_index(log: LogReader, stored_index: int, replica_count: int) -> int:
    """Return an index of at least `stored_index` through which `log` is committed."""
    last_index = log.get_last_index()
    if replica_count == 1:
        return last_index  # No other leader can replace an entry.
    min_index = max(stored_index, min(GENESIS_INDEX, last_index))
    has_later_proposal = False
    for index in range(last_index, min_index, -1):
        (entry,) = log.get_entries(index, index + 1, max_bytes=0)
        if isinstance(entry.payload, bytes):  # Consensus appends a `Rejoin` at any time.
            if has_later_proposal and is_strict_barrier(entry.payload):
                return index
            has_later_proposal = True
    return min_index


def is_strict_barrier(payload: bytes) -> bool:
    """Whether a leader proposes nothing after this entry until it is committed.

    That covers every entry that can release a blob. A payment releases none.
    """
    events = _PAYLOAD_DECODER.decode(payload).events
    return events is None or any(
        event.type in _CONCLUSIVE_EVENT_TYPES and event.outcome != "paid" for event in events
    )
