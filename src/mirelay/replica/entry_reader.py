"""Turns committed log entries into ledger entries. Both have the same indexes."""

from collections.abc import Callable

from mirelay.consensus.messages import Entry, Rejoin
from mirelay.format1.replay import Replay
from mirelay.protocol.entries import ENTRY_HEADER_DECODER, GENESIS_INDEX, LedgerEntry, decode_body

# Consensus appends a `Rejoin` before its predecessor is applied, so no leader can encode its body.
# These bytes are part of format 2: they never change, and all rules must give their events.
_REJOIN_CONTENT = b'"commands":[],"events":[]'
_COLD_START_CONTENT = (
    b'"commands":[{%s"type":"record_cold_start"}],'
    b'"events":[{"is_held":true,"type":"payout_hold_changed"}]'
)
_REJOIN_BODY = (
    b'{%s,"format_version":2,"index":%d,"previous_hash":"%s","rules_version":%d,"time_ms":%d}'
)


class EntryReader:
    """`get_entries` returns a non-empty prefix of a range of the log."""

    def __init__(self, get_entries: Callable[[int, int], list[Entry]]) -> None:
        self._get_entries = get_entries
        self._replay: Replay | None = None

    def read_entry(self, entry: Entry, previous: LedgerEntry) -> LedgerEntry:
        payload = entry.payload
        if previous.rules_version == 1 and (isinstance(payload, Rejoin) or _is_format_1(payload)):
            return decode_body(_append_entry(self._replay_until(entry.index), entry))
        if previous.rules_version > 1:
            self._replay = None
        if isinstance(payload, bytes):
            return decode_body(payload)
        content = _REJOIN_CONTENT
        if _is_cold_start(entry):
            nonce_field = b'"nonce":"%d-%d",' % (entry.term, payload.boot_nonce)
            content = _COLD_START_CONTENT % (nonce_field if previous.rules_version >= 3 else b"")
        values = (entry.index, previous.hash.encode(), previous.rules_version, previous.time_ms)
        return decode_body(_REJOIN_BODY % (content, *values))

    def create_upgrade_body(self, index: int, *, is_restored: bool = False) -> bytes:
        """Return the body of entry `index`. Every earlier entry must have rules version 1."""
        return self._replay_until(index).create_upgrade_body(is_restored=is_restored)

    def _replay_until(self, stop_index: int) -> Replay:
        replay = self._replay = self._replay or Replay()
        while replay.index + 1 < stop_index:  # After a start from a state snapshot.
            for entry in self._get_entries(replay.index + 1, stop_index):
                _append_entry(replay, entry)
        return replay


def read_genesis_entry(entry: Entry) -> LedgerEntry:
    if isinstance(payload := entry.payload, Rejoin):
        raise ValueError("The first entry of the log has no payload.")
    return decode_body(Replay().append_proposal(payload) if _is_format_1(payload) else payload)


def _is_format_1(payload: bytes) -> bool:
    return ENTRY_HEADER_DECODER.decode(payload).format_version == 1


def _is_cold_start(entry: Entry) -> bool:
    """The network's first election does not count, because it cannot have lost anything."""
    is_marked = isinstance(entry.payload, Rejoin) and entry.payload.is_cold_start
    return is_marked and entry.index > GENESIS_INDEX + 1


def _append_entry(replay: Replay, entry: Entry) -> bytes:
    if isinstance(entry.payload, bytes):
        append = replay.append_proposal if _is_format_1(entry.payload) else replay.append_fee_entry
        return append(entry.payload)
    return replay.append_rejoin(_is_cold_start(entry))
