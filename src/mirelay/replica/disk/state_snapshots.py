"""Keeps the applied state on disk, so that a start replays only the end of the log.

The snapshot is only an accelerator: one that cannot be used is deleted, and the log is replayed
(journal/state-snapshots.md).
"""

import itertools
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirelay.consensus.log import HardState
from mirelay.consensus.log_files import remove_database
from mirelay.consensus.log_store import SqliteLogStore, VerifiedPrefix
from mirelay.ledger.paging import ITEMS_PER_PAGE
from mirelay.protocol.entries import LedgerEntry
from mirelay.replica.core import AppliedState, ReplicaCore
from mirelay.replica.disk.snapshot_codec import SnapshotCodec, describe_type
from mirelay.replica.disk.snapshot_database import PageId, SnapshotDatabase, UnusableSnapshotError

# Entries plus commands between two snapshots. It bounds the replay at a start, and the changed
# pages that the event loop encodes at once.
SNAPSHOT_INTERVAL_COUNT = 128
_MAX_ENTRY_PAGE_BYTES = 1024 * 1024

_logger = logging.getLogger(__name__)


@dataclass
class _PendingWrite:
    state: AppliedState
    encoded_state: bytes
    pages: dict[PageId, bytes]
    entries: dict[int, bytes]
    future: Future[None] | None = None
    retry_threshold: int = 0  # The `_unsaved_count` at which a failed write is repeated.


class StateSnapshots:
    """Opens the log too, because a snapshot is valid only for the log that it was derived from.

    `restored_state` is None if the whole log must be replayed.
    """

    def __init__(
        self,
        path: Path,
        log_path: Path,
        is_disk_current: Callable[[HardState], bool] = lambda hard_state: True,
    ) -> None:
        self._path = path
        self._unsaved_entries: dict[int, bytes] = {}  # As JSON, by index.
        self._unsaved_count = 0
        self._pending_write: _PendingWrite | None = None
        self._thread = ThreadPoolExecutor(1, "snapshot")
        try:
            prefix, self.restored_state = self._open_database()
        except (UnusableSnapshotError, OSError) as error:
            prefix, self.restored_state = self._replace_database(str(error))
        self.log = SqliteLogStore(log_path, prefix, is_disk_current)
        if prefix is not None and not self.log.has_prefix(prefix):
            self._database.close()
            _, self.restored_state = self._replace_database("it does not match the log")
        self._last_index = self.restored_state.ledger_state.index if self.restored_state else 0

    def close(self) -> None:
        self._thread.shutdown()
        self._database.close()
        self.log.close()

    def advance(self, core: ReplicaCore, entries: Sequence[LedgerEntry]) -> None:
        """Call this after each step of `core`, with the entries that it applied."""
        if self._database.read_error is not None:
            raise self._database.read_error  # A request handler found it.
        for entry in entries:
            self._unsaved_entries[entry.index] = entry.encode_json()
            self._unsaved_count += 1 + len(entry.commands)
            self._last_index = entry.index
        if self._pending_write is None and self._unsaved_count >= SNAPSHOT_INTERVAL_COUNT:
            state = core.get_applied_state()
            encoded_state, pages = self._codec.encode_changes(state)
            self._pending_write = _PendingWrite(
                state, encoded_state, pages, dict(self._unsaved_entries)
            )
            self._unsaved_count = 0
        if self._pending_write is not None:
            self._advance_write(self._pending_write)

    def read_entries(self, start_index: int, count: int) -> bytes:
        """Return a JSON array of up to `count` entries, and of at least one if any exists."""
        stop_index = min(start_index + count, self._last_index + 1)
        unsaved_index = max(next(iter(self._unsaved_entries), stop_index), start_index)
        unsaved = map(self._unsaved_entries.__getitem__, range(unsaved_index, stop_index))
        entries: list[bytes] = []
        size_bytes = 0
        with closing(
            self._database.read_entries(start_index, min(unsaved_index, stop_index))
        ) as saved:
            for entry in itertools.chain(saved, unsaved):
                size_bytes += len(entry) + 1
                if entries and size_bytes > _MAX_ENTRY_PAGE_BYTES:
                    break
                entries.append(entry)
        return b"[" + b",".join(entries) + b"]"

    def _advance_write(self, write: _PendingWrite) -> None:
        if write.future is None:
            # Until the log on this disk records their commit, it may lack or lose the entries.
            if prefix := self.log.find_committed_prefix(write.state.last_entry.index):
                root = msgspec.msgpack.encode((prefix, write.encoded_state))
                write.future = self._thread.submit(
                    self._database.write, root, write.pages, write.entries
                )
        elif write.future.done() and isinstance(error := write.future.exception(), OSError):
            if self._unsaved_count >= write.retry_threshold:
                _logger.warning("Writing the state snapshot again: %s", error)
                write.future = None
                write.retry_threshold = self._unsaved_count + SNAPSHOT_INTERVAL_COUNT
        elif write.future.done():
            write.future.result()
            self._codec.evict_pages(write.state)
            for index in write.entries:
                del self._unsaved_entries[index]
            self._pending_write = None

    def _open_database(self) -> tuple[VerifiedPrefix | None, AppliedState | None]:
        schema = f"{ITEMS_PER_PAGE} {describe_type(tuple[VerifiedPrefix, AppliedState])}"
        self._database = SnapshotDatabase(self._path, schema)
        self._codec = SnapshotCodec(self._database)
        try:
            if (root := self._database.read_root()) is None:
                return None, None
            prefix, data = msgspec.msgpack.decode(root, type=tuple[VerifiedPrefix, bytes])
            return prefix, self._codec.decode_state(data)
        except (UnusableSnapshotError, OSError):
            self._database.close()
            raise

    def _replace_database(self, cause: str) -> tuple[VerifiedPrefix | None, AppliedState | None]:
        _logger.warning("Replaying the log instead of using the state snapshot: %s", cause)
        remove_database(self._path)
        return self._open_database()
