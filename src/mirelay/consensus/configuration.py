"""The replicas that vote, which the log defines (journal/changing-members.md).

A configuration takes effect when its entry enters a log, committed or not. A leader changes one
voter at a time, so a majority of each configuration overlaps every majority of the next one.
"""

from collections.abc import Callable, Sequence

import msgspec

from mirelay.consensus.log import LogLoss, LogReader
from mirelay.consensus.messages import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, Entry


class Configuration(msgspec.Struct, frozen=True):
    """Replica ids are never reused, so they can have gaps."""

    index: int  # Of the entry that defines it.
    voter_ids: tuple[int, ...]
    learner_id: int | None = None  # It receives the log, and counts toward no quorum.


# Returns the configuration after an entry, given the one before it.
ConfigurationReader = Callable[[Configuration, Entry], Configuration]


class ConfigurationHistory:
    """The configurations of one log, from `base` on, which no truncation may reach."""

    def __init__(
        self, base: Configuration, read_entry: ConfigurationReader = lambda previous, _: previous
    ) -> None:
        self.read_entry = read_entry
        self._items = [base]

    @property
    def newest(self) -> Configuration:
        return self._items[-1]

    def get_configuration(self, index: int) -> Configuration:
        """Return the one in effect after entry `index`."""
        return next((item for item in self._items[::-1] if item.index <= index), self._items[0])

    def record_entries(self, entries: Sequence[Entry]) -> None:
        """They replace all entries from `entries[0].index` on."""
        while self.newest.index >= entries[0].index:
            self._items.pop()
        for entry in entries:
            if (configuration := self.read_entry(self.newest, entry)) != self.newest:
                self._items.append(configuration)

    def record_log(self, log: LogReader, start_index: int) -> None:
        while start_index <= (last_index := log.get_last_index()):
            stop_index = min(start_index + MAX_BATCH_ENTRIES, last_index + 1)
            entries = log.get_entries(start_index, stop_index, MAX_BATCH_BYTES)
            self.record_entries(entries)
            start_index += len(entries)


def find_configuration_loss(log: LogReader, index: int, term: int) -> LogLoss | None:
    """Return a loss if `log` lacks the committed configuration with `index` and `term`.

    Disks from before that entry could otherwise form a quorum of an earlier, smaller configuration.
    """
    if index <= log.get_last_index() and log.get_term(index) == term:
        return None
    return LogLoss(commit_index=index, commit_term=term, last_index=index)
