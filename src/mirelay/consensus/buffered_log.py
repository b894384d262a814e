"""A node's view of its log: the durable prefix in the store, and the remainder in memory."""

from bisect import bisect_right
from collections.abc import Sequence

from mirelay.consensus.log import LogReader, check_index_range, take_prefix
from mirelay.consensus.messages import MAX_BATCH_BYTES, Entry


class BufferedLog:
    """Reads the store only through `durable_index`, which precedes any outstanding write."""

    def __init__(self, store: LogReader) -> None:
        self._store = store
        self.durable_index = store.get_last_index()
        self._buffer: list[Entry] = []
        # The length of the buffer prefix that becomes durable with the outstanding write.
        self._writing_count = 0

    @property
    def last_index(self) -> int:
        return self.durable_index + len(self._buffer)

    @property
    def last_term(self) -> int:
        return self.get_term(self.last_index)

    def get_term(self, index: int) -> int:
        if index <= self.durable_index:
            return self._store.get_term(index)
        return self._buffer[index - self.durable_index - 1].term

    def has_entry(self, index: int, term: int) -> bool:
        return index <= self.last_index and self.get_term(index) == term

    def compute_digest(self, index: int) -> bytes | None:
        return self.get_entries(index, index + 1)[0].compute_digest() if index else None

    def get_entries(self, start_index: int, stop_index: int) -> list[Entry]:
        """Return a prefix of [start_index, stop_index) with at most `MAX_BATCH_BYTES`."""
        check_index_range(start_index, stop_index, self.last_index)
        buffer_index = self.durable_index + 1
        entries: list[Entry] = []
        if start_index < buffer_index:
            store_stop_index = min(stop_index, buffer_index)
            entries = self._store.get_entries(start_index, store_stop_index, MAX_BATCH_BYTES)
            start_index += len(entries)
            if start_index < buffer_index:
                return entries
        buffered = self._buffer[start_index - buffer_index : stop_index - buffer_index]
        return take_prefix(entries + buffered, MAX_BATCH_BYTES)

    def find_last_index(self, max_index: int, max_term: int) -> int:
        """Return the highest index up to `max_index` whose term is at most `max_term`."""
        indexes = range(1, min(max_index, self.last_index) + 1)
        return bisect_right(indexes, max_term, key=self.get_term)

    def replace_suffix(self, entries: Sequence[Entry]) -> None:
        """Replace all entries from `entries[0].index` on."""
        previous_index = entries[0].index - 1
        self.durable_index = min(self.durable_index, previous_index)
        retained_count = previous_index - self.durable_index
        self._buffer[retained_count:] = entries
        self._writing_count = min(self._writing_count, retained_count)

    def begin_write(self) -> tuple[Entry, ...]:
        self._writing_count = len(self._buffer)
        return tuple(self._buffer)

    def complete_write(self) -> None:
        del self._buffer[: self._writing_count]
        self.durable_index += self._writing_count
        self._writing_count = 0
