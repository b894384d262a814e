"""The durable state of a replica, and the rules that every log store applies."""

from collections.abc import Iterable
from typing import Protocol

import msgspec

from mirelay.consensus.errors import InvariantError
from mirelay.consensus.messages import MAX_PAYLOAD_BYTES, Entry


class Vote(msgspec.Struct, frozen=True):
    """A vote names a process, because a restarted candidate may have forgotten its campaign."""

    replica_id: int
    boot_nonce: int


class WriteId(msgspec.Struct, frozen=True):
    """Identifies one log write among those of all processes of all replicas."""

    boot_nonce: int
    write_count: int


class HardState(msgspec.Struct, frozen=True):
    """The state that is stored atomically with the entries.

    `commit_index` is a lower bound, which is updated only by writes that are needed anyway.
    `write_id` and `previous_write_id` are the inputs of `WriteCounter`. Entries through
    `release_index` may name blobs that entries after the end of this log have released.
    """

    term: int = 0
    voted_for: Vote | None = None
    commit_index: int = 0
    write_id: WriteId | None = None
    previous_write_id: WriteId | None = None
    release_index: int = 0


class LogLoss(msgspec.Struct, frozen=True):
    """What a log held before it lost its end. The host keeps it until the replica is ACTIVE."""

    commit_index: int = 0
    commit_term: int = 0  # Of entry `commit_index`, or 0 if that is unreadable.
    last_index: int | None = None  # None if it is unknown.
    is_accepted: bool = False  # The operator lets the ledger continue without the lost entries.

    def has_entries_after(self, index: int) -> bool:
        return not self.is_accepted and (self.last_index is None or self.last_index > index)

    def has_commits_after(self, term: int, index: int) -> bool:
        """Whether a log whose last entry has `term` and `index` lacks a committed entry."""
        return not self.is_accepted and (index < self.commit_index or term < self.commit_term)


class LogWrite(msgspec.Struct, frozen=True):
    """An atomic write. `entries` replace all entries from `entries[0].index` on."""

    hard_state: HardState
    entries: tuple[Entry, ...]


class LogReader(Protocol):
    def get_last_index(self) -> int:
        """Return the index of the last entry, or 0 if the log is empty."""

    def get_term(self, index: int) -> int:
        """Return the term of entry `index`, or 0 for index 0."""

    def get_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[Entry]:
        """Return the prefix of [start_index, stop_index) that `take_prefix` selects."""


def create_genesis_write(payload: bytes) -> LogWrite:
    """Return the first write of a new ledger, which must be identical on all replicas."""
    check_payload_size(payload)
    return LogWrite(HardState(term=1, commit_index=1), (Entry(1, 1, payload),))


def check_payload_size(payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"payload has {len(payload)} bytes, the limit is {MAX_PAYLOAD_BYTES}")


def check_index_range(start_index: int, stop_index: int, last_index: int) -> None:
    if not 1 <= start_index <= stop_index <= last_index + 1:
        raise IndexError(
            f"range [{start_index}, {stop_index}) is outside a log with last index {last_index}"
        )


def check_write(write: LogWrite, last_index: int) -> None:
    """Raise if `write` would leave a gap in a log that ends at `last_index`."""
    if write.entries and not 1 <= write.entries[0].index <= last_index + 1:
        raise InvariantError(
            f"write starts at index {write.entries[0].index}, but the last index is {last_index}"
        )


def take_prefix(entries: Iterable[Entry], max_bytes: int) -> list[Entry]:
    """Return the longest prefix with at most `max_bytes` of payload, but at least one entry."""
    prefix: list[Entry] = []
    for entry in entries:
        max_bytes -= entry.payload_size
        if prefix and max_bytes < 0:
            break
        prefix.append(entry)
    return prefix
