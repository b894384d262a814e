"""The SQLite schema of the log, and its checksums.

Each entry's checksum covers its predecessor's checksum, and the state row names the last one. A
verified prefix is therefore a log that existed, never a mixture of pages of different ages.
"""

import sqlite3
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path

import msgspec
from blake3 import blake3

from mirelay.consensus.errors import LogCorruptionError, LogFormatError
from mirelay.consensus.log import HardState
from mirelay.consensus.messages import Entry

LOG_FORMAT_VERSION = 1
_CHECKSUM_BYTES = 16
_INITIAL_CHECKSUM = bytes(_CHECKSUM_BYTES)
# Differs from `_INITIAL_CHECKSUM`, so that the row of entry 1 is not a valid state row.
_STATE_DOMAIN = b"\xff" * _CHECKSUM_BYTES
_ENTRY_DECODER = msgspec.msgpack.Decoder(Entry)

Row = tuple[int, bytes, bytes]  # The columns `id`, `checksum` and `data`.


class LogTail(msgspec.Struct, frozen=True):
    """The index and checksum of the last entry of a log or of a prefix."""

    index: int = 0
    checksum: bytes = _INITIAL_CHECKSUM


def open_connection(
    path: Path, *, mode: str = "rw", allows_truncation: bool = False
) -> sqlite3.Connection:
    """Open `path` with explicit transactions and full sync. `mode` is SQLite's URI parameter.

    With `allows_truncation`, SQLite reads a file that is shorter than its header states.
    """
    connection = sqlite3.connect(
        f"{path.absolute().as_uri()}?mode={mode}",
        uri=True,
        isolation_level=None,
        check_same_thread=False,
    )
    # A flipped bit can turn a BLOB into TEXT that is not UTF-8.
    connection.text_factory = bytes
    try:
        if allows_truncation:  # This must precede `PRAGMA synchronous`, which reads the file.
            connection.execute("PRAGMA writable_schema = ON")
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("PRAGMA fullfsync = ON")
    except BaseException:
        connection.close()
        raise
    return connection


def create_tables(connection: sqlite3.Connection) -> None:
    for table in ("entries", "state"):
        connection.execute(
            f"CREATE TABLE {table} "
            "(id INTEGER PRIMARY KEY, checksum BLOB NOT NULL, data BLOB NOT NULL)"
        )


def write_state(connection: sqlite3.Connection, hard_state: HardState, tail: LogTail) -> None:
    # The version is under the checksum, so that a flipped bit cannot pass for a newer format.
    data = bytes([LOG_FORMAT_VERSION]) + msgspec.msgpack.encode((hard_state, tail))
    checksum = _compute_checksum(_STATE_DOMAIN, data)
    connection.execute("REPLACE INTO state VALUES (1, ?, ?)", (checksum, data))


def read_state(connection: sqlite3.Connection) -> tuple[HardState, LogTail]:
    rows = connection.execute("SELECT checksum, data FROM state WHERE id = 1").fetchall()
    return decode_state(*(rows[0] if rows else (None, None)))


def decode_state(checksum: object, data: object) -> tuple[HardState, LogTail]:
    if not isinstance(data, bytes) or checksum != _compute_checksum(_STATE_DOMAIN, data):
        raise LogCorruptionError("the hard state is missing or has a wrong checksum")
    if data[0] != LOG_FORMAT_VERSION:
        raise LogFormatError(f"log has format version {data[0]}, expected {LOG_FORMAT_VERSION}")
    return msgspec.msgpack.decode(data[1:], type=tuple[HardState, LogTail])


def append_entries(
    connection: sqlite3.Connection, tail: LogTail, entries: Iterable[Entry]
) -> LogTail:
    """Insert `entries` after `tail`, and return the new tail."""
    for entry in entries:
        data = msgspec.msgpack.encode(entry)
        tail = LogTail(entry.index, _compute_checksum(tail.checksum, data))
        connection.execute(
            "INSERT INTO entries VALUES (?, ?, ?)", (tail.index, tail.checksum, data)
        )
    return tail


def extend_tail(tail: LogTail, encoded_entries: Sequence[msgspec.Raw]) -> LogTail:
    checksum = tail.checksum
    for data in encoded_entries:
        checksum = _compute_checksum(checksum, bytes(data))
    return LogTail(tail.index + len(encoded_entries), checksum)


def read_tail(connection: sqlite3.Connection, index: int) -> LogTail:
    """Return the tail of the prefix that ends at `index`."""
    if index == 0:
        return LogTail()
    rows = connection.execute("SELECT checksum FROM entries WHERE id = ?", (index,)).fetchall()
    if not rows or not isinstance(rows[0][0], bytes):
        raise LogCorruptionError(f"entry {index} is missing")
    return LogTail(index, rows[0][0])


def read_entries(
    connection: sqlite3.Connection, start_index: int, stop_index: int | None = None
) -> Generator[Entry, None, None]:
    """Yield verified entries from `start_index` to `stop_index` (exclusive) or to the last row."""
    if start_index == stop_index:
        return
    previous_checksum = read_tail(connection, start_index - 1).checksum
    index = start_index
    query = "SELECT id, checksum, data FROM entries WHERE id >= ? ORDER BY id LIMIT ?"
    row_limit = -1 if stop_index is None else stop_index - start_index
    with closing(connection.execute(query, (start_index, row_limit))) as rows:
        for row_id, checksum, data in rows:
            if (
                row_id != index
                or not isinstance(data, bytes)
                or checksum != _compute_checksum(previous_checksum, data)
            ):
                raise LogCorruptionError(f"entry {index} is missing or has a wrong checksum")
            yield _ENTRY_DECODER.decode(data)
            previous_checksum = checksum
            index += 1
    if stop_index is not None and index < stop_index:
        raise LogCorruptionError(f"entry {index} is missing")


def select_chained_entries(rows: Iterable[Row]) -> Iterator[tuple[Entry, LogTail]]:
    """Yield the entry and tail of each row that continues the prefix, and skip all other rows."""
    tail = LogTail()
    for row_id, checksum, data in rows:
        if row_id == tail.index + 1 and checksum == _compute_checksum(tail.checksum, data):
            tail = LogTail(row_id, checksum)
            yield _ENTRY_DECODER.decode(data), tail


def _compute_checksum(prefix: bytes, data: bytes) -> bytes:
    return blake3(prefix).update(data).digest(length=_CHECKSUM_BYTES)
