"""The SQLite file of a state snapshot: one root, the pages that it names, and the ledger entries.

The root has a checksum and holds the digest of every page, so a page that is damaged, missing or
of another age is detected when it is read. Nothing else is verified at start.
"""

import sqlite3
from collections.abc import Generator, Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path

from blake3 import blake3

from mirelay.consensus.log_files import is_environment_error

SNAPSHOT_FORMAT_VERSION = 2
DIGEST_BYTES = 8

PageId = tuple[int, int]  # The number of the collection, and that of the page within it.

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS root (id INTEGER PRIMARY KEY, format_version, digest, data);
CREATE TABLE IF NOT EXISTS pages (collection, number, data, PRIMARY KEY (collection, number));
CREATE TABLE IF NOT EXISTS entries (id INTEGER PRIMARY KEY, digest, data);
"""


class UnusableSnapshotError(Exception):
    """The snapshot is damaged, or from another release. The log has everything that it held."""


def compute_digest(data: bytes, context: object = "") -> bytes:
    return blake3(f"{context}\n".encode()).update(data).digest(length=DIGEST_BYTES)


class SnapshotDatabase:
    """One thread may write while others read. `schema` describes the types of the content."""

    def __init__(self, path: Path, schema: str) -> None:
        self._path = path
        self._schema = schema
        self.read_error: UnusableSnapshotError | None = None  # The first one.
        self._reader = self._open_connection()

    def close(self) -> None:
        self._reader.close()

    def read_root(self) -> bytes | None:
        """Return None if no snapshot has been written."""
        with self._report_errors():
            rows = self._reader.execute("SELECT format_version, digest, data FROM root").fetchall()
            if not rows:
                return None
            format_version, digest, data = rows[0]
            if format_version != SNAPSHOT_FORMAT_VERSION:
                raise UnusableSnapshotError(
                    f"format_version is {format_version!r}, expected {SNAPSHOT_FORMAT_VERSION}"
                )
            return _verify_data("the root", data, digest, self._schema)

    def read_page(self, page_id: PageId, digest: bytes) -> bytes:
        with self._report_errors():
            query = "SELECT data FROM pages WHERE collection = ? AND number = ?"
            rows = self._reader.execute(query, page_id).fetchall()
            return _verify_data(f"page {page_id}", rows[0][0] if rows else None, digest)

    def read_entries(self, start_index: int, stop_index: int) -> Generator[bytes, None, None]:
        query = "SELECT digest, data FROM entries WHERE id >= ? ORDER BY id"
        with self._report_errors(), closing(self._reader.execute(query, (start_index,))) as rows:
            for index in range(start_index, stop_index):
                digest, data = next(rows, (None, None))
                yield _verify_data(f"entry {index}", data, digest, index)

    def write(
        self, root: bytes, pages: Mapping[PageId, bytes], entries: Mapping[int, bytes]
    ) -> None:
        """Update the snapshot atomically. A power loss may undo it, which costs only a replay."""
        with self._report_errors(), closing(self._open_connection()) as writer, writer:
            writer.executemany(
                "REPLACE INTO pages VALUES (?, ?, ?)",
                ((*page_id, data) for page_id, data in pages.items()),
            )
            writer.executemany(
                "REPLACE INTO entries VALUES (?, ?, ?)",
                ((index, compute_digest(data, index), data) for index, data in entries.items()),
            )
            writer.execute(
                "REPLACE INTO root VALUES (1, ?, ?, ?)",
                (SNAPSHOT_FORMAT_VERSION, compute_digest(root, self._schema), root),
            )

    def _open_connection(self) -> sqlite3.Connection:
        with self._report_errors():
            # Since Python 3.12, threads can share a cached statement (CPython issue 118172).
            connection = sqlite3.connect(self._path, check_same_thread=False, cached_statements=0)
            connection.text_factory = bytes  # A flipped bit can turn a BLOB into invalid TEXT.
            try:
                connection.executescript(_SCHEMA)
            except BaseException:
                connection.close()
                raise
            return connection

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError, UnusableSnapshotError) as error:
            if is_environment_error(error):
                raise OSError(f"cannot access state snapshot {self._path}: {error}") from error
            self.read_error = UnusableSnapshotError(f"state snapshot {self._path}: {error}")
            raise self.read_error from error


def _verify_data(name: str, data: object, digest: object, context: object = "") -> bytes:
    if not isinstance(data, bytes) or compute_digest(data, context) != digest:
        raise UnusableSnapshotError(f"{name} is missing, damaged or from another release")
    return data
