"""A log store without I/O, for the simulators."""

from typing import Self

from mirelay.consensus.log import (
    HardState,
    LogWrite,
    check_index_range,
    check_write,
    take_prefix,
)
from mirelay.consensus.messages import Entry


class MemoryLogStore:
    """The interface of `SqliteLogStore`."""

    def __init__(self) -> None:
        self._hard_state = HardState()
        self._entries: list[Entry] = []

    def copy(self) -> Self:
        """Return an independent copy, which models a backup."""
        store = type(self)()
        store._hard_state = self._hard_state
        store._entries = self._entries.copy()
        return store

    __copy__ = copy

    def load_hard_state(self) -> HardState:
        return self._hard_state

    def get_last_index(self) -> int:
        return len(self._entries)

    def get_term(self, index: int) -> int:
        if index == 0:
            return 0
        check_index_range(index, index + 1, len(self._entries))
        return self._entries[index - 1].term

    def get_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[Entry]:
        check_index_range(start_index, stop_index, len(self._entries))
        return take_prefix(self._entries[start_index - 1 : stop_index - 1], max_bytes)

    def write(self, write: LogWrite) -> None:
        check_write(write, len(self._entries))
        if write.entries:
            self._entries[write.entries[0].index - 1 :] = write.entries
        self._hard_state = write.hard_state

    def close(self) -> None:
        """Do nothing: the store holds no resources."""
