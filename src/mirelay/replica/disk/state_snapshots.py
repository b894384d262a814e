"""Keeps the applied state on disk, so that a start replays only the end of the log.

The snapshot is only an accelerator: one that cannot be used is deleted, and the log is replayed
(journal/state-snapshots.md). While none can be created, the whole state stays in memory.
"""

import logging
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3

from mirelay.consensus.log import HardState
from mirelay.consensus.log_store import SqliteLogStore, VerifiedPrefix
from mirelay.protocol.entries import LedgerEntry
from mirelay.replica.core import AppliedState, ReplicaCore
from mirelay.replica.disk.snapshot_codec import (
    StoredTable,
    attach_tables,
    decode_root,
    describe_type,
    encode_root,
)
from mirelay.replica.disk.snapshot_database import (
    SnapshotDatabase,
    UnusableSnapshotError,
    remove_snapshot,
)

SNAPSHOT_FORMAT_VERSION = 3
# Entries plus commands between two snapshots. It bounds the changes that are encoded at once.
SNAPSHOT_INTERVAL_COUNT = 128
ROOT_KEY = b"root"
_Root = tuple[str, VerifiedPrefix, bytes]  # The schema's hash, the applied log, and `encode_root`.

_logger = logging.getLogger(__name__)


def compute_schema_hash() -> str:
    return blake3(f"{SNAPSHOT_FORMAT_VERSION} {describe_type(AppliedState)}".encode()).hexdigest()


@dataclass
class _PendingWrite:
    index: int
    encoded_root: bytes
    values: dict[bytes, bytes | None]
    retry_threshold: int = 0  # The `_unsaved_count` at which a failed write is repeated.


class StateSnapshots:
    """Opens the log too, because a snapshot is valid only for the log that it was derived from.

    `restored_state` is None if the whole log must be replayed.
    """

    def __init__(
        self,
        path: Path,
        log_path: Path,
        has_lost_writes: Callable[[HardState], bool] = lambda hard_state: False,
        *,
        allows_salvage: bool = True,
        is_append_only: bool = False,
    ) -> None:
        self._path = path
        self._schema_hash = compute_schema_hash()
        self._unsaved_count = 0
        self._pending_write: _PendingWrite | None = None
        self._tables: list[StoredTable] = []
        self._database: SnapshotDatabase | None = None
        try:
            prefix, self.restored_state = self._open_database()
        except (UnusableSnapshotError, OSError, msgspec.DecodeError) as error:
            prefix, self.restored_state = None, None
            self._replace_database(str(error))
        try:
            self.log = SqliteLogStore(
                log_path,
                prefix,
                has_lost_writes,
                allows_salvage=allows_salvage,
                is_append_only=is_append_only,
            )
        except BaseException:
            self._close_database()
            raise
        if prefix is not None and not self.log.has_prefix(prefix):
            self.restored_state = None
            self._replace_database("it does not match the log")
        if self._database is not None and self.restored_state is not None:
            self._tables = attach_tables(self._database, self.restored_state)

    def close(self) -> None:
        self._close_database()
        self.log.close()

    def record_entries(self, core: ReplicaCore, entries: Sequence[LedgerEntry]) -> None:
        """Call this after each step of `core`, with the entries that it applied."""
        self._unsaved_count += sum(1 + len(entry.commands) for entry in entries)
        if self._database is None and self._unsaved_count >= SNAPSHOT_INTERVAL_COUNT:
            self._create_database()
        if (database := self._database) is None:
            return
        if database.fatal_error is not None:
            raise database.fatal_error  # A request handler found it.
        if self._pending_write is None and self._unsaved_count >= SNAPSHOT_INTERVAL_COUNT:
            self._pending_write = self._encode_changes(database, core.get_applied_state())
            self._unsaved_count = 0
        if (write := self._pending_write) and self._unsaved_count >= write.retry_threshold:
            self._attempt_write(database, write)
        for table in self._tables:
            table.trim_cache()

    def decode_snapshot_root(self, root: bytes) -> tuple[VerifiedPrefix, AppliedState]:
        schema_hash, prefix, encoded_root = msgspec.msgpack.decode(root, type=_Root)
        if schema_hash != self._schema_hash:
            raise UnusableSnapshotError("it is from another release")
        return prefix, decode_root(encoded_root)

    def iterate_batches(self, batch_bytes: int) -> Generator[dict[bytes, bytes], None, None]:
        """Yield the root, and then all other items of the same snapshot. Writes may continue."""
        if (database := self._database) is None or not (root := database.read_value(ROOT_KEY)):
            return
        with database.open_view() as items:
            yield {ROOT_KEY: root}
            batch, size_bytes = {}, 0
            for key, value in items:
                if key != ROOT_KEY:
                    batch[key] = value
                if (size_bytes := size_bytes + len(key) + len(value)) >= batch_bytes:
                    yield batch
                    batch, size_bytes = {}, 0
            yield batch

    def _encode_changes(self, database: SnapshotDatabase, state: AppliedState) -> _PendingWrite:
        self._tables = self._tables or attach_tables(database, state)
        write = _PendingWrite(state.ledger_state.index, encode_root(state), {})
        for table in self._tables:
            write.values |= table.encode_changes()
        return write

    def _attempt_write(self, database: SnapshotDatabase, write: _PendingWrite) -> None:
        # Until the log on this disk records their commit, it may lack or lose the entries.
        if (prefix := self.log.find_committed_prefix(write.index)) is None:
            return
        root: _Root = (self._schema_hash, prefix, write.encoded_root)
        write.values[ROOT_KEY] = msgspec.msgpack.encode(root)
        try:
            database.write_values(write.values)
        except OSError as error:
            _logger.warning("The state snapshot will be written again: %s", error)
            write.retry_threshold = self._unsaved_count + SNAPSHOT_INTERVAL_COUNT
            return
        for table in self._tables:
            table.complete_write()
        self._pending_write = None

    def _open_database(self) -> tuple[VerifiedPrefix | None, AppliedState | None]:
        self._database = SnapshotDatabase(self._path)
        try:
            if (root := self._database.read_value(ROOT_KEY)) is None:
                return None, None
            return self.decode_snapshot_root(root)
        except BaseException:
            self._close_database()
            raise

    def _replace_database(self, cause: str) -> None:
        _logger.warning("Replaying the log instead of using the state snapshot: %s", cause)
        self._close_database()
        remove_snapshot(self._path)
        self._create_database()

    def _create_database(self) -> None:
        """After a failure, `record_entries` repeats this with the next due snapshot."""
        try:
            self._database = SnapshotDatabase(self._path)
        except OSError as error:
            _logger.warning("Continuing without a state snapshot: %s", error)
            remove_snapshot(self._path)
            self._unsaved_count = 0

    def _close_database(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None
