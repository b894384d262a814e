"""Stores the thumbnails of one photo directory in SQLite, in the user's cache directory."""

import contextlib
import os
import sqlite3
import time
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import platformdirs
from blake3 import blake3

from mirelay.storage.files import write_file_atomically
from mirelay.tasks.photos.decoding import SkipReason, detect_format
from mirelay.tasks.photos.similarity import SIGNATURE_BYTES

# Part of the file name. Increment it when existing tables or the thumbnails change.
CACHE_FORMAT_VERSION = 1
# An index with a lower one decodes its unrecognized, damaged and TIFF files again.
_DECODER_REVISION = 3

_REPORT_SUFFIX = "-skipped.txt"
_SOURCE_SUFFIX = "-source"  # That file has the inode number and path of the indexed directory.
_MAX_IDLE_S = 90 * 24 * 3600
_BUSY_TIMEOUT_S = 60
_HASH_BYTES = 16
# A new file would not end these errors. Damage can cause any other one, such as "no such column".
_SYSTEM_ERROR_NAMES = tuple(
    f"SQLITE_{name}" for name in ("BUSY", "LOCKED", "PROTOCOL", "FULL", "IOERR", "CANTOPEN", "PERM")
)

# `secure_delete` overwrites the thumbnail of a deleted photo. In WAL mode, `synchronous = NORMAL`
# can lose the last commits in a power loss, but cannot corrupt the file.
_SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS files (
    path BLOB PRIMARY KEY, stamp TEXT NOT NULL, photo_hash BLOB, skip_reason TEXT
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS contents (
    path BLOB PRIMARY KEY, stamp TEXT NOT NULL, content_hash BLOB
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS thumbnails (photo_hash BLOB PRIMARY KEY, jpeg BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS signatures (photo_hash BLOB PRIMARY KEY, signature BLOB NOT NULL);
CREATE TRIGGER IF NOT EXISTS remove_signature AFTER DELETE ON thumbnails BEGIN
    DELETE FROM signatures WHERE photo_hash = old.photo_hash;
END;
CREATE TABLE IF NOT EXISTS checksums (key BLOB PRIMARY KEY, checksum BLOB NOT NULL) WITHOUT ROWID;
"""
# An earlier release also runs these, so its writes do not look like damage.
_SCHEMA += "".join(
    f"CREATE TRIGGER IF NOT EXISTS reset_checksum_{table}_{row} AFTER {event} ON {table} BEGIN "
    f"DELETE FROM checksums WHERE key = {row}.{key}; END;"
    for table, key in (("files", "path"), ("contents", "path"), ("signatures", "photo_hash"))
    for event, row in (("INSERT", "new"), ("DELETE", "old"))
)
_CHECKSUM_QUERY = """
SELECT path AS key, hash_values(stamp, photo_hash, content_hash) AS value
FROM files JOIN contents USING (path, stamp)
UNION ALL SELECT photo_hash, hash_values(signature) FROM signatures
"""


class DamagedCacheError(sqlite3.DatabaseError):
    """Damage for which SQLite itself raises no error."""


class FileRecord(NamedTuple):
    stamp: str
    result: bytes | SkipReason  # The thumbnail's hash, or why there is none.
    content_hash: bytes | None = None  # An index from before the `contents` table has none.


def is_damage_error(error: Exception) -> bool:
    """An error for text that is not UTF-8 has no `sqlite_errorname`."""
    return not getattr(error, "sqlite_errorname", "").startswith(_SYSTEM_ERROR_NAMES)


def get_cache_path(
    directory: Path, image_size: int, class_names: Sequence[str], pixel_format: str = "jpeg"
) -> Path:
    key = repr((CACHE_FORMAT_VERSION, os.fsencode(directory.resolve()), image_size, *class_names))
    key += "" if pixel_format == "jpeg" else pixel_format
    name = blake3(key.encode()).hexdigest(16)
    return _get_cache_directory() / f"{name}.sqlite3"


def _get_cache_directory() -> Path:
    return platformdirs.user_cache_path("mirelay") / "photos"


def remove_obsolete_caches() -> None:
    """Erase the thumbnails of each directory that is gone, whether or not another is indexed."""
    for path in _get_cache_directory().glob("*.sqlite3"):
        if _is_obsolete(path):
            with contextlib.suppress(PermissionError):  # On Windows, another process has it open.
                remove_cache(path)


def list_indexed_directories() -> list[Path]:
    """Return the directories that have a cache, and have been neither moved nor replaced since."""
    directories: list[Path | None] = []
    for path in _get_cache_directory().glob(f"*{_SOURCE_SUFFIX}"):
        with contextlib.suppress(OSError):
            directories.append(_locate_source(path.read_bytes()))
    return [directory for directory in directories if directory]


def remove_cache(path: Path) -> None:
    for suffix in (_REPORT_SUFFIX, _SOURCE_SUFFIX, "-wal", "-shm", ""):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def _is_obsolete(path: Path) -> bool:
    """No start would ever erase the deleted photos from the cache of a renamed directory."""
    try:
        if time.time() - path.stat().st_mtime > _MAX_IDLE_S:
            return True
        source = path.with_name(path.name + _SOURCE_SUFFIX).read_bytes()
    except FileNotFoundError:
        return False
    return _locate_source(source) is None


def _locate_source(source: bytes) -> Path | None:
    directory = Path(os.fsdecode(source.partition(b" ")[2]))
    with contextlib.suppress(OSError):
        if source == _describe_source(directory):
            return directory
    return None


def _describe_source(directory: Path) -> bytes:
    return b"%d %s" % (directory.stat().st_ino, os.fsencode(directory.resolve()))


def _is_tiff_file(path: Path) -> bool:
    with contextlib.suppress(OSError):
        if path.is_file():
            with path.open("rb") as file:
                return detect_format(file.peek()) == "TIFF"
    return False


def _require_bytes(value: object, size_bytes: int | None = None) -> bytes:
    if not isinstance(value, bytes) or size_bytes not in (None, len(value)):
        raise DamagedCacheError(f"a column has the value {value!r}, expected {size_bytes=}")
    return value


def _parse_result(photo_hash: object, skip_reason: str) -> bytes | SkipReason:
    if photo_hash is not None:
        return _require_bytes(photo_hash, _HASH_BYTES)
    if skip_reason not in SkipReason.__members__:
        raise DamagedCacheError(f"a record has {photo_hash=} and {skip_reason=}")
    return SkipReason[skip_reason]


def _hash_values(*values: object) -> bytes:
    return blake3(repr(values).encode()).digest(8)


class ThumbnailCache:
    """Several processes may use one cache. Opening it removes the obsolete ones."""

    def __init__(self, path: Path, directory: Path) -> None:
        self.directory = directory
        self.report_path = path.with_name(path.name + _REPORT_SUFFIX)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.parent.chmod(0o700)
        path.touch(0o600)  # SQLite gives its auxiliary files the same mode.
        source_path = path.with_name(path.name + _SOURCE_SUFFIX)
        write_file_atomically(source_path, _describe_source(directory), mode=0o600)
        remove_obsolete_caches()
        # Since Python 3.12, threads can share a cached statement (CPython issue 118172).
        self._connection = sqlite3.connect(
            path, timeout=_BUSY_TIMEOUT_S, check_same_thread=False, cached_statements=0
        )
        weakref.finalize(self, self._connection.close)
        self._connection.create_function("hash_values", -1, _hash_values, deterministic=True)
        self._connection.executescript(_SCHEMA)
        if self._connection.execute("PRAGMA user_version").fetchone()[0] < _DECODER_REVISION:
            self.remove_records(
                [
                    item
                    for item in self.read_records()
                    if _is_tiff_file(directory / os.fsdecode(item))
                ]
            )
            self._connection.executescript(
                "DELETE FROM files WHERE skip_reason IN "
                f"('{SkipReason.NOT_A_PHOTO.name}', '{SkipReason.DAMAGED.name}');"
                f"PRAGMA user_version = {_DECODER_REVISION};"
            )

    def read_records(self) -> dict[bytes, FileRecord]:
        rows = self._connection.execute(
            "SELECT path, stamp, photo_hash, skip_reason, content_hash "
            "FROM files LEFT JOIN contents USING (path, stamp)"
        )
        return {
            _require_bytes(path): FileRecord(
                stamp,
                _parse_result(photo_hash, skip_reason),
                None if content_hash is None else _require_bytes(content_hash, _HASH_BYTES),
            )
            for path, stamp, photo_hash, skip_reason, content_hash in rows
        }

    def read_thumbnail(self, photo_hash: bytes) -> bytes:
        query = "SELECT jpeg FROM thumbnails WHERE photo_hash = ?"
        row = self._connection.execute(query, (photo_hash,)).fetchone()
        if row is None or not isinstance(row[0], bytes):
            raise DamagedCacheError(f"photo_hash={photo_hash.hex()} has no thumbnail")
        return row[0]

    def check_pages(self) -> None:
        """Read the whole file. Raise `sqlite3.DatabaseError` if its structure is damaged."""
        if (result := self._connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
            raise DamagedCacheError(result)

    def verify_checksums(self) -> None:
        """Raise `DamagedCacheError` if a record or signature has changed since its checksum."""
        query = (
            f"SELECT 1 FROM ({_CHECKSUM_QUERY}) JOIN checksums USING (key) WHERE value != checksum"
        )
        if self._connection.execute(query).fetchall():
            raise DamagedCacheError("a record or signature does not match its checksum")

    def add_missing_checksums(self) -> None:
        with self._connection as connection:
            connection.execute(
                f"INSERT OR IGNORE INTO checksums SELECT * FROM ({_CHECKSUM_QUERY}) "
                "WHERE key NOT IN (SELECT key FROM checksums)"
            )

    def read_signatures(self) -> dict[bytes, bytes]:
        rows = self._connection.execute("SELECT photo_hash, signature FROM signatures")
        return {key: _require_bytes(signature, SIGNATURE_BYTES) for key, signature in rows}

    def add_missing_signatures(self, convert_thumbnail: Callable[[bytes], bytes]) -> None:
        query = "SELECT photo_hash FROM thumbnails EXCEPT SELECT photo_hash FROM signatures"
        rows = [
            (photo_hash, convert_thumbnail(_require_bytes(thumbnail)))
            for photo_hash, thumbnail in self._connection.execute(
                f"SELECT photo_hash, jpeg FROM thumbnails WHERE photo_hash IN ({query})"
            )
        ]
        with self._connection as connection:
            connection.executemany("REPLACE INTO signatures VALUES (?, ?)", rows)

    def get_size_bytes(self) -> int:
        query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return int(self._connection.execute(query).fetchone()[0])

    def write_records(
        self, records: Mapping[bytes, FileRecord], thumbnails: Mapping[bytes, bytes]
    ) -> None:
        rows = (
            (path, stamp, result, None)
            if isinstance(result, bytes)
            else (path, stamp, None, result.name)
            for path, (stamp, result, _) in records.items()
        )
        with self._connection as connection:
            connection.executemany("REPLACE INTO files VALUES (?, ?, ?, ?)", rows)
            connection.executemany(
                "REPLACE INTO contents VALUES (?, ?, ?)",
                ((path, record.stamp, record.content_hash) for path, record in records.items()),
            )
            connection.executemany(
                "INSERT OR IGNORE INTO thumbnails VALUES (?, ?)", thumbnails.items()
            )

    def remove_records(self, paths: Iterable[bytes]) -> None:
        with self._connection as connection:
            connection.executemany("DELETE FROM files WHERE path = ?", ((path,) for path in paths))
            connection.execute("DELETE FROM contents WHERE path NOT IN (SELECT path FROM files)")
            connection.execute(
                "DELETE FROM thumbnails WHERE photo_hash NOT IN "
                "(SELECT photo_hash FROM files WHERE photo_hash NOT NULL)"
            )
        self._overwrite_old_pages()

    def restart_snapshot(self) -> None:
        """Let go of the thumbnails that were removed since `begin_snapshot`, and erase them."""
        self._connection.commit()
        self._overwrite_old_pages()
        self.begin_snapshot()
        self.get_size_bytes()

    def _overwrite_old_pages(self) -> None:
        """They exist until a checkpoint. It must not wait for another dataset's snapshot."""
        self._connection.executescript(
            "PRAGMA busy_timeout = 0; PRAGMA wal_checkpoint(TRUNCATE);"
            f"PRAGMA busy_timeout = {1000 * _BUSY_TIMEOUT_S};"
        )

    def begin_snapshot(self) -> None:
        """From the next read on, changes by other processes are invisible to this object."""
        self._connection.execute("BEGIN")
