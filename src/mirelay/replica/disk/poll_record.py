"""The polls that reached this replica while it was cut off, kept across a restart."""

import asyncio
import logging
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.storage.files import write_file_atomically

_MAX_POLL_COUNT = 8  # Of one account.
_MAX_ACCOUNT_COUNT = 1024  # Beyond it, only the accounts in this replica's ledger are recorded.

_logger = logging.getLogger(__name__)


class RecordedPoll(msgspec.Struct, frozen=True):
    applied_ms: int  # The time of this replica's last entry at the poll's first arrival.
    min_turn_id: int
    monotonic_ms: int | None  # Of that arrival. None after a restart, which can reset that clock.
    estimated_ms: int | None = None  # An upper bound on its ledger time, if the process had served.

    def limit_seen_time_ms(self, seen_time_ms: int) -> int:
        """A future time would select a turn of this replica's downtime."""
        return seen_time_ms if self.estimated_ms is None else min(seen_time_ms, self.estimated_ms)

    def compute_min_arrival_ms(self, offset_ms: int) -> int:
        """`offset_ms` is the present ledger time less the monotonic time.

        Ledger time never runs faster than that clock, but an outage since the poll has stopped it.
        """
        if self.monotonic_ms is None:
            return self.applied_ms
        return max(self.monotonic_ms + offset_ms, self.applied_ms)


class _Content(msgspec.Struct):
    format_version: Literal[1] = 1
    polls: dict[str, dict[int, RecordedPoll]] = {}  # By account id and `seen_time_ms`.
    overflow: RecordedPoll | None = None  # The first poll without capacity, and the last estimate.


class PollRecord:
    """Anyone can sign polls with new keys, which look like accounts that registered meanwhile.

    So after an overflow, any account whose first turn is at least `overflow.min_turn_id` may have
    polled until `overflow.estimated_ms`. Each account of a flood could have polled instead.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._content = _load_content(path)
        self._is_saved = not path.exists()  # Loading may have dropped polls.
        self._has_warned = False

    @property
    def is_empty(self) -> bool:
        return not self._content.polls and self.overflow is None

    @property
    def overflow(self) -> RecordedPoll | None:
        return self._content.overflow

    def list_polls(self) -> list[tuple[str, int, RecordedPoll]]:
        """Return the account id, the `seen_time_ms` and the arrival of each poll."""
        accounts = self._content.polls.items()
        return [(account_id, *item) for account_id, polls in accounts for item in polls.items()]

    def has_capacity(self, account_id: str) -> bool:
        return len(self._content.polls) < _MAX_ACCOUNT_COUNT or account_id in self._content.polls

    def add_poll(self, account_id: str, seen_time_ms: int, poll: RecordedPoll) -> None:
        polls = self._content.polls.setdefault(account_id, {})
        if seen_time_ms not in polls:
            polls[seen_time_ms], self._is_saved = poll, False
        if len(polls) > _MAX_POLL_COUNT:
            del polls[next(iter(polls))]

    def remove_poll(self, account_id: str, seen_time_ms: int) -> None:
        polls, self._is_saved = self._content.polls[account_id], False
        del polls[seen_time_ms]
        if not polls:
            del self._content.polls[account_id]

    def record_overflow(self, poll: RecordedPoll) -> None:
        overflow = msgspec.structs.replace(self.overflow or poll, estimated_ms=poll.estimated_ms)
        self._content.overflow, self._is_saved = overflow, False

    def clear_polls(self) -> None:
        self._content, self._is_saved = _Content(), False

    async def save_changes(self) -> None:
        """After a failed write, the record stays in memory, and the next call writes it again."""
        if self._is_saved:
            return
        self._is_saved, data = True, msgspec.json.encode(self._content)
        try:
            await asyncio.to_thread(write_file_atomically, self._path, data)
        except OSError as error:
            if not self._has_warned:
                _logger.warning("Cannot write %s: %s", self._path, error)
            self._is_saved, self._has_warned = False, True


def _load_content(path: Path) -> _Content:
    """The ledger does not depend on the file, so its damage must not stop the replica."""
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_Content)
    except FileNotFoundError:
        return _Content()
    except (OSError, ValueError) as error:
        _logger.warning("Cannot read %s, so its polls get no refund: %s", path, error)
        return _Content()
    restored = _Content(overflow=content.overflow and _restore_poll(content.overflow))
    for account_id, polls in content.polls.items():
        for seen_time_ms, poll in polls.items():
            if restored_poll := _restore_poll(poll):
                restored.polls.setdefault(account_id, {})[seen_time_ms] = restored_poll
    return restored


def _restore_poll(poll: RecordedPoll) -> RecordedPoll | None:
    """Only the estimate dates a poll after a restart. Without it, any stall could be refunded."""
    return None if poll.estimated_ms is None else msgspec.structs.replace(poll, monotonic_ms=None)
