"""Copies a replica's log, or only its new entries, and compares it with a backup's."""

import itertools
import logging
import random
import sqlite3
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from mirelay.consensus import log_format
from mirelay.consensus.errors import LogCorruptionError, LogReadError, LogWriteError
from mirelay.consensus.log_files import (
    backup_log,
    check_tail,
    read_log,
    read_snapshot,
    remove_database,
)
from mirelay.consensus.log_format import LogTail
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.protocol.entries import ENTRY_HEADER_DECODER, GENESIS_INDEX, LedgerEntry, decode_body
from mirelay.protocol.events import MemberReplaced
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.storage.files import fsync_directory

_logger = logging.getLogger(__name__)
_STAGED_LOG_FILE = "staged-log.sqlite"


@dataclass(frozen=True)
class LogContent:
    network_id: str
    last_entry: Entry
    committed_entry: Entry  # The last one that the log knows to be committed.


def rename_damaged_log(backup: DataDirectory, error: LogCorruptionError) -> None:
    """It cannot be restored, but its intact part may have entries that the replica has lost."""
    paths = (backup.root / f"damaged-log-{number}.sqlite" for number in itertools.count(1))
    path = backup.log_path.rename(next(item for item in paths if not item.exists()))
    _logger.warning("The backup's log was damaged (%s). It is kept as %s.", error, path)


@contextmanager
def stage_log(source: DataDirectory, target: DataDirectory) -> Iterator[Path]:
    """Yield a verified copy of the log, which becomes the target's log if the block succeeds."""
    staged_path = target.root / _STAGED_LOG_FILE
    remove_database(staged_path)
    try:
        backup_log(source.log_path, staged_path)
        yield staged_path
        staged_path.replace(target.log_path)
        fsync_directory(target.root)
    finally:
        staged_path.unlink(missing_ok=True)


@contextmanager
def stage_suffix(source: DataDirectory, target: DataDirectory, first_index: int) -> Iterator[Path]:
    """Yield an unverified copy of the state and of the rows from `first_index` on.

    A read transaction that lasted while the blobs are copied would let the live log's file grow.
    """
    remove_database(staged_path := target.root / _STAGED_LOG_FILE)
    try:
        append_rows(source.log_path, staged_path, first_index)
        yield staged_path
    finally:
        remove_database(staged_path)


def append_rows(source_path: Path, target_path: Path, first_index: int) -> None:
    """Copy the state and the entries from `first_index` on, in one transaction."""
    is_new = not target_path.exists()
    with read_snapshot(source_path) as source:
        state_rows = source.execute("SELECT * FROM state").fetchall()
        rows = source.execute("SELECT * FROM entries WHERE id >= ?", (first_index,))
        try:
            with closing(log_format.open_connection(target_path, mode="rwc")) as target:
                target.execute("BEGIN IMMEDIATE")
                if is_new:
                    log_format.create_tables(target)
                target.executemany("INSERT INTO entries VALUES (?, ?, ?)", rows)
                target.executemany("REPLACE INTO state VALUES (?, ?, ?)", state_rows)
                target.execute("COMMIT")
        except sqlite3.Error as error:
            raise LogWriteError(f"cannot copy {source_path} to {target_path}: {error}") from error
    fsync_directory(target_path.parent)  # The commit deletes the journal.


def has_tail(connection: sqlite3.Connection, tail: LogTail) -> bool:
    """A checksum covers all earlier entries."""
    with suppress(LogCorruptionError):
        return log_format.read_tail(connection, tail.index) == tail
    return False


def find_intact_tail(path: Path, max_bytes: float) -> LogTail | None:
    """Verify a random range of about `max_bytes`. Return None if the log is absent or damaged."""
    if path.is_file():
        share = min(max_bytes / (path.stat().st_size or 1), 1)
        with suppress(LogCorruptionError, LogReadError), read_snapshot(path) as connection:
            _, tail = log_format.read_state(connection)
            check_tail(log_format.read_tail(connection, tail.index), tail)
            start, count = random.randint(0, tail.index), int(share * tail.index)
            stop = min(start + count, tail.index)
            for first, last in (start, stop), (0, start + count - stop):  # It wraps around.
                deque(log_format.read_entries(connection, first + 1, last + 1), maxlen=0)
            return tail
    return None


def read_ledger_entry(log_path: Path, index: int) -> LedgerEntry | None:
    """Return None if the log is shorter."""
    with read_snapshot(log_path) as connection:
        if index > log_format.read_state(connection)[1].index:
            return None
        start_index, previous = index, None
        while previous is None:  # Only a `Rejoin` and format 1 depend on earlier entries.
            (first,) = log_format.read_entries(connection, start_index, start_index + 1)
            if start_index == GENESIS_INDEX:
                previous = read_genesis_entry(first)
            elif (
                isinstance(payload := first.payload, bytes)
                and ENTRY_HEADER_DECODER.decode(payload).format_version > 1
            ):
                previous = decode_body(payload)
            else:
                start_index -= 1
        reader = EntryReader(partial(_read_range, connection))
        for entry in log_format.read_entries(connection, start_index + 1, index + 1):
            previous = reader.read_entry(entry, previous)
        return previous


def _read_range(connection: sqlite3.Connection, start_index: int, stop_index: int) -> list[Entry]:
    return list(log_format.read_entries(connection, start_index, stop_index))


def read_log_content(path: Path, expected_network_id: str) -> LogContent:
    network_id = last_entry = committed_entry = None
    with read_log(path) as (hard_state, entries):
        for last_entry in entries:
            if last_entry.index <= max(hard_state.commit_index, 1):
                committed_entry = last_entry
            if last_entry.index == GENESIS_INDEX:
                network_id = read_genesis_entry(last_entry).hash
    if last_entry is None or committed_entry is None:
        raise BackupError("The log is empty. Wait until the replica has recovered.")
    if network_id != expected_network_id:
        raise BackupError(f"The log belongs to network {network_id}, not to {expected_network_id}.")
    return LogContent(network_id, last_entry, committed_entry)


def has_logged_generation(log_path: Path, generation: int) -> bool:
    """Return whether the log, as far as it is intact, gives a member that generation."""
    with suppress(FileNotFoundError, LogCorruptionError), read_log(log_path) as (_, entries):
        for entry in entries:
            # Format 1 stores no events, and is older than any key epoch.
            if isinstance(entry.payload, bytes) and b'"type":"member_replaced"' in entry.payload:
                for event in decode_body(entry.payload).events:
                    if isinstance(event, MemberReplaced) and event.member.generation == generation:
                        return True
    return False


def check_successor(
    backup: DataDirectory, previous: LogContent, log_path: Path, config: ReplicaConfig
) -> None:
    """A scheduled backup of a replica that has just lost data must not destroy the last copy.

    The entries after the backup's stored commit index are usually committed too. Only a leader
    that an ACTIVE majority elected shows otherwise, by replacing them.
    """
    previous_position, position = (previous.last_entry.term, previous.last_entry.index), (0, 0)
    has_committed_entry = has_cold_start = False
    with read_log(log_path) as (_, entries):
        for entry in entries:
            if entry == previous.last_entry:
                return
            if has_committed_entry and isinstance(entry.payload, Rejoin):
                has_cold_start |= entry.payload.is_cold_start
            has_committed_entry |= entry == previous.committed_entry
            position = (entry.term, entry.index)
    is_replaced = has_committed_entry and position[0] > previous_position[0]
    if not is_replaced or has_cold_start or len(config.replicas) == 1:
        raise BackupError(
            f"The replica's log, which ends at index {position[1]}, lacks entries of the existing "
            f"backup, which ends at index {previous.last_entry.index}. Wait until the replica has "
            "caught up, or use another directory."
        )
    # That majority can include a replica whose rollback no process has detected.
    replaced_path = backup.root / "replaced-log-{}-{}.sqlite".format(*previous_position)
    if not replaced_path.exists():
        backup_log(backup.log_path, replaced_path)
