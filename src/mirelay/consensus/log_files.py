"""Operations on a log's files that need no open store: creation, backup, scrubbing and salvage."""

import glob
import itertools
import sqlite3
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from mirelay.consensus import log_format
from mirelay.consensus.errors import LogCorruptionError, LogReadError, LogWriteError
from mirelay.consensus.log import HardState, LogLoss, take_prefix
from mirelay.consensus.log_format import LogTail
from mirelay.consensus.log_loss import record_log_loss
from mirelay.consensus.log_pages import READ_ATTEMPT_COUNT, LogPages, open_log_pages
from mirelay.consensus.messages import MAX_BATCH_ENTRIES, MAX_PAYLOAD_BYTES, Entry
from mirelay.storage.files import fsync_directory, fsync_file

_Result = TypeVar("_Result")
_PrefixReader = Callable[[Path], Generator[Entry, None, None]]

# Except for `_READ_ERROR_CODES`, these say nothing about the file, so they never start a salvage.
_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,  # A lost race for the locks of the write-ahead log.
)
_READ_ERROR_CODES = (
    sqlite3.SQLITE_IOERR_CORRUPTFS,
    sqlite3.SQLITE_IOERR_READ,
    sqlite3.SQLITE_IOERR_SHORT_READ,
)
_FILE_SUFFIXES = ("", "-wal", "-shm", "-journal")


def backup_log(source_path: Path, destination_path: Path) -> None:
    """Write a verified snapshot of a log that another process may be writing to."""
    if destination_path.exists():
        raise FileExistsError(f"backup destination {destination_path} already exists")
    with read_log(source_path) as (hard_state, entries):
        temporary_path = build_database(destination_path, hard_state, entries)
    install_database(temporary_path, destination_path)


@contextmanager
def read_log(path: Path) -> Iterator[tuple[HardState, Iterator[Entry]]]:
    """Yield a verified snapshot. Unlike `SqliteLogStore`, this never creates or salvages a log."""
    if not path.is_file():
        raise FileNotFoundError(f"log {path} does not exist")
    with read_snapshot(path) as connection:
        hard_state, tail = log_format.read_state(connection)
        check_tail(log_format.read_tail(connection, tail.index), tail)
        with closing(log_format.read_entries(connection, 1, tail.index + 1)) as entries:
            yield hard_state, entries


def verify_log_batch(path: Path, start_index: int) -> int | None:
    """Verify some entries of a log in use, and return the next index, or None at the end.

    A new connection has no cached pages, and a short transaction does not delay checkpoints.
    """
    if not path.is_file():
        raise LogCorruptionError(f"log {path} was deleted")
    with read_snapshot(path) as connection:
        _, tail = log_format.read_state(connection)
        if start_index > tail.index:
            return None
        with closing(log_format.read_entries(connection, start_index, tail.index + 1)) as entries:
            batch = take_prefix(itertools.islice(entries, MAX_BATCH_ENTRIES), MAX_PAYLOAD_BYTES)
        return start_index + len(batch)


def verify_log_structure(path: Path) -> None:
    """Read the whole file of a log in use, without holding the interpreter lock."""
    with read_snapshot(path) as connection:
        check_structure(connection)


def check_structure(connection: sqlite3.Connection) -> None:
    if (result := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != b"ok":
        raise LogCorruptionError(f"the database structure is invalid: {result!r}")


def checkpoint_log(path: Path) -> None:
    """Empty the write-ahead log, whose frames SQLite verifies only after a crash.

    It waits for no reader, and leaves the frames that one uses. Nothing may write meanwhile.
    """
    with read_snapshot(path) as connection:
        connection.execute("COMMIT")
        connection.execute("PRAGMA busy_timeout = 0")
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def list_damaged_logs(path: Path) -> list[Path]:
    """Return the files that salvages of the log `path` have set aside."""
    return sorted(path.parent.glob(f"{glob.escape(path.name)}.damaged-*"))


def get_file_ids(path: Path) -> dict[str, tuple[int, int]]:
    """Return the device and inode of each existing file of the log `path`, by suffix."""
    file_ids = {}
    for suffix in ("", "-wal", "-shm"):
        with suppress(FileNotFoundError):
            status = _append_suffix(path, suffix).stat()
            file_ids[suffix] = status.st_dev, status.st_ino
    return file_ids


def retry_read(read: Callable[[], _Result]) -> _Result:
    """Return `read()`. A `LogReadError` in every attempt becomes a `LogCorruptionError`."""
    for _ in range(READ_ATTEMPT_COUNT - 1):
        with suppress(LogReadError):
            return read()
    try:
        return read()
    except LogReadError as error:
        raise LogCorruptionError(str(error)) from error


def check_tail(tail: LogTail, expected_tail: LogTail) -> None:
    if tail != expected_tail:
        raise LogCorruptionError(
            f"last entry {tail.index} is not the entry {expected_tail.index} in the hard state"
        )


@contextmanager
def read_snapshot(path: Path, *, allows_truncation: bool = False) -> Iterator[sqlite3.Connection]:
    """Yield a connection in a read transaction, and report damage as `LogCorruptionError`."""
    try:
        connection = log_format.open_connection(path, allows_truncation=allows_truncation)
        with closing(connection):
            connection.execute("BEGIN")
            yield connection
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        # UnicodeDecodeError arises when SQLite's error message quotes a damaged schema.
        error_code = getattr(error, "sqlite_errorcode", 0)
        if error_code in _READ_ERROR_CODES:
            raise LogReadError(f"cannot read log {path}: {error}") from error
        if error_code & 0xFF in _ENVIRONMENT_ERROR_CODES:
            raise OSError(f"cannot access log {path}: {error}") from error
        raise LogCorruptionError(f"cannot read log {path}: {error}") from error


def _append_suffix(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def remove_database(path: Path) -> None:
    for suffix in _FILE_SUFFIXES:
        _append_suffix(path, suffix).unlink(missing_ok=True)


def sync_database(path: Path) -> None:
    """Flush data that a killed process or a restore left in the page cache.

    Such data is readable, so the node would acknowledge it without writing it again.
    """
    for suffix in ("", "-wal"):
        with suppress(FileNotFoundError), _append_suffix(path, suffix).open("r+b") as file:
            fsync_file(file.fileno())
    fsync_directory(path.parent)


def build_database(path: Path, hard_state: HardState, entries: Iterable[Entry]) -> Path:
    """Durably write a complete log beside `path`, and return its temporary path."""
    return _build_database(path, lambda last_index, last_term: hard_state, entries)


def _build_database(
    path: Path, create_hard_state: Callable[[int, int], HardState], entries: Iterable[Entry]
) -> Path:
    """`create_hard_state` receives the index and term of the last entry that was written."""
    temporary_path = _append_suffix(path, ".new")
    remove_database(temporary_path)
    with ExitStack() as cleanup:
        cleanup.callback(remove_database, temporary_path)
        try:
            with closing(log_format.open_connection(temporary_path, mode="rwc")) as connection:
                connection.execute("BEGIN")
                log_format.create_tables(connection)
                tail = log_format.append_entries(connection, LogTail(), entries)
                last_entries = log_format.read_entries(connection, max(tail.index, 1))
                last_term = max((entry.term for entry in last_entries), default=0)
                log_format.write_state(connection, create_hard_state(tail.index, last_term), tail)
                connection.execute("COMMIT")
        except sqlite3.Error as error:
            raise LogWriteError(f"cannot create log {path}: {error}") from error
        cleanup.pop_all()
    return temporary_path


def install_database(temporary_path: Path, path: Path) -> None:
    # SQLite would apply a leftover write-ahead log to the new file.
    remove_database(path)
    fsync_directory(path.parent)
    temporary_path.replace(path)
    fsync_directory(path.parent)


def _read_entries_singly(connection: sqlite3.Connection, start_index: int) -> Iterator[Entry]:
    """Use one query for each entry, and raise `LogCorruptionError` at the first missing one."""
    for index in itertools.count(start_index):
        yield from log_format.read_entries(connection, index, index + 1)


def _read_tree_prefix(path: Path) -> Generator[Entry, None, None]:
    next_index = 1
    for attempt_index in range(READ_ATTEMPT_COUNT):
        # A cursor reads one row ahead, and drops the last valid row if the next page is damaged.
        read_entries = _read_entries_singly if attempt_index else log_format.read_entries
        with (
            suppress(LogCorruptionError, LogReadError),
            read_snapshot(path, allows_truncation=True) as connection,
        ):
            for entry in read_entries(connection, next_index):
                yield entry
                next_index += 1


def _read_current_checksums(pages: LogPages) -> list[bytes]:
    """Return the checksums of the prefix that, by the state row, has no replaced entry."""
    checksums = [tail.checksum for _, tail in log_format.select_chained_entries(pages.read_rows())]
    for _, checksum, data in itertools.takewhile(lambda row: row[0] <= 1, pages.read_rows()):
        with suppress(LogCorruptionError):
            hard_state, tail = log_format.decode_state(checksum, data)
            if pages.has_unreadable_frame:
                # A checkpoint may have stored later entries. No commit replaces a committed one.
                has_tail = checksums[tail.index - 1 : tail.index] == [tail.checksum]
                return checksums[: hard_state.commit_index] if has_tail else []
            return checksums if checksums[-1:] == [tail.checksum] else []
    return []


def _read_leaf_prefix(path: Path) -> Generator[Entry, None, None]:
    """Replaced entries on free or outdated pages have valid checksums, and must be excluded."""
    with suppress(OSError), open_log_pages(path) as pages:
        entries = log_format.select_chained_entries(pages.read_rows())
        if pages.has_freelist and not pages.has_unreadable_frame:
            yield from (entry for entry, _ in entries)
            return
        # After a read error, this pass can continue on a free page that the first one skipped.
        for checksum, (entry, tail) in zip(_read_current_checksums(pages), entries, strict=False):
            if tail.checksum != checksum:
                return
            yield entry


def _read_append_only_prefix(path: Path) -> Generator[Entry, None, None]:
    """A single replica replaces no entry, so free and outdated pages are as good as any."""
    with suppress(OSError), open_log_pages(path) as pages:
        yield from (entry for entry, _ in log_format.select_chained_entries(pages.read_rows()))


def _select_valid_prefix(path: Path, is_append_only: bool) -> tuple[_PrefixReader, int, int]:
    """Return the reader of the longest valid prefix, and the index and term of its last entry."""
    read_leaves = _read_append_only_prefix if is_append_only else _read_leaf_prefix
    prefixes = [
        (read, *max(((entry.index, entry.term) for entry in read(path)), default=(0, 0)))
        for read in (_read_tree_prefix, read_leaves)
    ]
    return max(prefixes, key=lambda prefix: prefix[1])


def find_last_valid_position(path: Path) -> tuple[int, int]:
    """Return the index and term of the last entry that a single replica's salvage would keep."""
    return _select_valid_prefix(path, is_append_only=True)[1:]


def _read_damaged_state(path: Path) -> tuple[HardState, LogLoss]:
    """Return defaults for whatever is unreadable."""
    hard_state, loss = HardState(), LogLoss()
    with (
        suppress(LogCorruptionError, LogReadError),
        read_snapshot(path, allows_truncation=True) as connection,
    ):
        hard_state, tail = log_format.read_state(connection)
        loss = LogLoss(hard_state.commit_index, last_index=tail.index)
        if index := loss.commit_index:
            (entry,) = log_format.read_entries(connection, index, index + 1)
            loss = replace(loss, commit_term=entry.term)
    return hard_state, loss


def create_salvaged_state(stored_state: HardState, last_index: int, last_term: int) -> HardState:
    """Return the hard state of a valid prefix whose last entry has `last_index` and `last_term`."""
    if stored_state.term < last_term:
        return HardState(last_term)
    # A prefix that ends in an earlier term can have replaced entries from a stale page.
    commit_index = stored_state.commit_index if stored_state.term == last_term else 0
    return HardState(stored_state.term, stored_state.voted_for, min(commit_index, last_index))


def complete_salvage(path: Path) -> None:
    """Install the prefix of a salvage that was killed after it set the damaged file aside."""
    temporary_path = _append_suffix(path, ".new")
    if not path.exists() and temporary_path.exists() and list_damaged_logs(path):
        install_database(temporary_path, path)


def salvage_database(path: Path, *, is_append_only: bool = False) -> Path:
    """Replace `path` by its valid prefix, and return the new path of the damaged file."""
    stored_state, loss = _read_damaged_state(path)
    create_hard_state = partial(create_salvaged_state, stored_state)
    for _ in range(READ_ATTEMPT_COUNT):
        read_prefix, expected_index, _ = _select_valid_prefix(path, is_append_only)
        with closing(read_prefix(path)) as entries:
            temporary_path = _build_database(path, create_hard_state, entries)
        # A new read error shortens the copy, and the other reader may then reach further.
        with read_snapshot(temporary_path) as connection:
            if log_format.read_state(connection)[1].index >= expected_index:
                break
    record_log_loss(path, loss)
    names = (_append_suffix(path, f".damaged-{number}") for number in itertools.count(1))
    damaged_path = next(name for name in names if not name.exists())
    for suffix in ("", "-wal"):
        with suppress(FileNotFoundError):
            _append_suffix(path, suffix).rename(_append_suffix(damaged_path, suffix))
    install_database(temporary_path, path)
    return damaged_path
