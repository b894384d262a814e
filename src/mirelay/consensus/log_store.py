"""The durable log in SQLite, which is verified when it opens."""

import logging
import sqlite3
import threading
from bisect import bisect_right
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

import msgspec
from msgspec.structs import replace

from mirelay.consensus import log_format
from mirelay.consensus.errors import LogCorruptionError, LogSpaceError, LogWriteError
from mirelay.consensus.log import (
    HardState,
    LogWrite,
    check_index_range,
    check_write,
    take_prefix,
)
from mirelay.consensus.log_files import (
    build_database,
    check_structure,
    check_tail,
    checkpoint_log,
    complete_salvage,
    get_file_ids,
    install_database,
    read_snapshot,
    retry_read,
    salvage_database,
    sync_database,
)
from mirelay.consensus.log_format import LogTail
from mirelay.consensus.messages import Entry
from mirelay.storage.files import create_directory

# SQLite reports an exceeded quota or file size limit with the second code, and also EIO.
_SPACE_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE)

_logger = logging.getLogger(__name__)


class UnsalvagedLogError(LogCorruptionError):
    """The log is damaged or unreadable, and may not be salvaged."""


class VerifiedPrefix(msgspec.Struct, frozen=True):
    """Committed entries that an earlier process verified. The tail's checksum covers them all."""

    tail: LogTail
    term_starts: list[tuple[int, int]]


class SqliteLogStore:
    """A `LogReader` on the file `path`, which is created if it is missing.

    Opening verifies the entries after `verified_prefix` if the log has that prefix, unless it
    `has_lost_writes`, and otherwise the whole log. A damaged file is renamed to
    `<path>.damaged-<n>`, its valid prefix is salvaged and `was_damaged` is True. No
    `WriteCounter` accepts a salvaged log. Without `allows_salvage`, the file stays in place, and
    `UnsalvagedLogError` is raised. A salvage keeps more of a log that `is_append_only`.

    One thread may write while another reads entries that precede the write. They use separate
    connections in WAL mode, so a read never waits for an fsync. Open a path once per process.
    """

    def __init__(
        self,
        path: Path,
        verified_prefix: VerifiedPrefix | None = None,
        has_lost_writes: Callable[[HardState], bool] = lambda hard_state: False,
        *,
        allows_salvage: bool = True,
        is_append_only: bool = False,
    ) -> None:
        self.path = path
        self._has_lost_writes = has_lost_writes
        self.was_damaged = False
        # Before SQLite 3.51.3, a checkpoint that overlaps another connection's commit can lose
        # committed pages (sqlite.org/wal.html#walresetbug).
        self._write_lock = threading.Lock()
        # (first index, term) of each term in the log. A write replaces the list atomically.
        self._term_starts: list[tuple[int, int]] = []
        complete_salvage(path)
        if not path.exists():
            create_directory(path.parent)
            install_database(build_database(path, HardState(), ()), path)
        sync_database(path)
        try:
            retry_read(lambda: self._verify_database(verified_prefix))
        except LogCorruptionError as error:
            if not allows_salvage:
                raise UnsalvagedLogError(str(error)) from error
            damaged_path = salvage_database(path, is_append_only=is_append_only)
            _logger.error("log %s is damaged (%s); it is kept as %s", path, error, damaged_path)
            self.was_damaged = True
            self._verify_database(None)
        try:
            self._writer = log_format.open_connection(path)
            self._reader = log_format.open_connection(path)
            log_format.read_state(self._writer)  # Opens the write-ahead log and its index.
        except sqlite3.Error as error:
            raise OSError(f"cannot access log {path}: {error}") from error
        self._file_ids = get_file_ids(path)

    def load_hard_state(self) -> HardState:
        return self._hard_state

    def get_last_index(self) -> int:
        return self._last_index

    def get_term(self, index: int) -> int:
        if index == 0:
            return 0
        check_index_range(index, index + 1, self._last_index)
        term_starts = self._term_starts
        return term_starts[bisect_right(term_starts, index, key=lambda start: start[0]) - 1][1]

    def get_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[Entry]:
        check_index_range(start_index, stop_index, self._last_index)
        try:
            with closing(log_format.read_entries(self._reader, start_index, stop_index)) as entries:
                prefix = take_prefix(entries, max_bytes)
        except sqlite3.Error as error:
            raise LogCorruptionError(f"cannot read log {self.path}: {error}") from error
        # A page whose last write was lost has replaced entries with consistent checksums.
        for entry in prefix:
            if entry.term != (term := self.get_term(entry.index)):
                raise LogCorruptionError(
                    f"entry {entry.index} of log {self.path} has term {entry.term}, expected {term}"
                )
        return prefix

    def find_committed_prefix(self, index: int) -> VerifiedPrefix | None:
        """Return the prefix through `index`, once the stored hard state records its commit."""
        if index > self._hard_state.commit_index:
            return None
        term_starts = [start for start in self._term_starts if start[0] <= index]
        return VerifiedPrefix(self.read_tail(index), term_starts)

    def read_tail(self, index: int) -> LogTail:
        try:
            return log_format.read_tail(self._reader, index)
        except sqlite3.Error as error:
            raise LogCorruptionError(f"cannot read log {self.path}: {error}") from error

    def has_prefix(self, prefix: VerifiedPrefix) -> bool:
        return self.find_committed_prefix(prefix.tail.index) == prefix

    def write(self, write: LogWrite) -> None:
        """Store `write` in one transaction, and return when it is durable."""
        check_write(write, self._last_index)
        retained_index = write.entries[0].index - 1 if write.entries else self._last_index
        with self._write_lock:
            try:
                with self._writer as connection:
                    connection.execute("BEGIN IMMEDIATE")
                    connection.execute("DELETE FROM entries WHERE id > ?", (retained_index,))
                    tail = log_format.read_tail(connection, retained_index)
                    tail = log_format.append_entries(connection, tail, write.entries)
                    log_format.write_state(connection, write.hard_state, tail)
            except sqlite3.Error as error:
                is_full = getattr(error, "sqlite_errorcode", 0) in _SPACE_ERROR_CODES
                error_type = LogSpaceError if is_full else LogWriteError
                raise error_type(f"cannot write log {self.path}: {error}") from error
            self._check_file_ids()
            self._index_terms(retained_index, write.entries)
            self._hard_state = write.hard_state

    def verify_last_write(self) -> None:
        """Check that a new connection finds the last write. Any thread may call this."""
        with self._write_lock:
            self._check_file_ids()
            with read_snapshot(self.path) as connection:
                hard_state, tail = log_format.read_state(connection)
            if (hard_state, tail.index) != (self._hard_state, self._last_index):
                raise LogCorruptionError(
                    f"log {self.path} lacks its last write: it ends at index {tail.index}, "
                    f"expected {self._last_index}"
                )

    def remove_write_ids(self) -> None:
        """No `WriteCounter` then accepts the log as current. No node may be using the store."""
        self.write(LogWrite(replace(self._hard_state, write_id=None, previous_write_id=None), ()))

    def checkpoint(self) -> None:
        """Run `checkpoint_log` between two writes. Any thread may call this."""
        with self._write_lock:
            self._check_file_ids()
            checkpoint_log(self.path)

    def close(self) -> None:
        self._reader.close()
        self._writer.close()

    def _check_file_ids(self) -> None:
        """SQLite keeps writing to an open file that was unlinked, and no later start reads that."""
        file_ids = get_file_ids(self.path)
        for suffix, file_id in self._file_ids.items():
            if file_ids.get(suffix) != file_id:
                raise LogCorruptionError(f"log file {self.path}{suffix} was deleted or replaced")

    def _index_terms(self, retained_index: int, entries: Iterable[Entry]) -> None:
        term_starts = [start for start in self._term_starts if start[0] <= retained_index]
        last_index = retained_index
        for entry in entries:
            if not term_starts or term_starts[-1][1] != entry.term:
                term_starts.append((entry.index, entry.term))
            last_index = entry.index
        self._term_starts, self._last_index = term_starts, last_index

    def _verify_database(self, prefix: VerifiedPrefix | None) -> None:
        with read_snapshot(self.path) as connection:
            self._hard_state, tail = log_format.read_state(connection)
            index, self._term_starts = 0, []
            if (
                prefix is not None
                # A log that lost writes can mix old and new pages anywhere in the file.
                and not self._has_lost_writes(self._hard_state)
                and prefix.tail.index <= self._hard_state.commit_index
                and log_format.read_tail(connection, prefix.tail.index) == prefix.tail
            ):
                index, self._term_starts = prefix.tail.index, prefix.term_starts
            self._index_terms(index, log_format.read_entries(connection, index + 1))
            check_tail(log_format.read_tail(connection, self._last_index), tail)
            if (commit_index := self._hard_state.commit_index) > tail.index:
                raise LogCorruptionError(
                    f"commit index {commit_index} exceeds the last index {tail.index}"
                )
            if index == 0:
                check_structure(connection)
            # The file header has no checksum. Flipped bits there can make the file read-only.
            connection.execute("COMMIT")
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute("BEGIN IMMEDIATE")
            log_format.write_state(connection, self._hard_state, tail)
            connection.execute("ROLLBACK")
