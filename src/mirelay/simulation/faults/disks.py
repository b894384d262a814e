"""Damage to the files of a node."""

import os
import random
import shutil
import struct
from pathlib import Path

from mirelay.simulation.faults.sync_journal import SyncJournal, get_content_key, get_entry_key

# https://www.sqlite.org/walformat.html: szPage, mxFrame and nBackfill, in native byte order.
_WAL_INDEX_HEADER = struct.Struct("=14xHI76xI")
_WAL_HEADER_BYTES = 32
_WAL_FRAME_HEADER_BYTES = 24
_DATABASE_PATTERN = "*.sqlite*"


def drop_unsynced_writes(
    root: Path, journal: SyncJournal, is_commit_pending: bool, generator: random.Random
) -> int:
    """Leave `root` as a power loss could, and return the number of damaged files.

    A file that lacks the fsync of its directory disappears, and one that lacks its own is torn.
    """
    keys, damaged_count = journal.load_keys(), 0
    for path in sorted(root.rglob("*"), reverse=True):
        if path.match(_DATABASE_PATTERN):
            if path.name.endswith("-shm"):
                damaged_count += is_commit_pending and _tear_last_transaction(path, generator)
                path.unlink()
        elif path.is_file() and path.stat().st_size:
            if get_entry_key(path) not in keys and generator.random() < 0.5:
                path.unlink()
                damaged_count += 1
            elif get_content_key(path.stat()) not in keys:
                _tear_file(path, generator)
                damaged_count += 1
    journal.record_tree(root)
    return damaged_count


def _tear_file(path: Path, generator: random.Random) -> None:
    """Keep a prefix. If the size reached the disk before the data, zeros follow it."""
    size_bytes = path.stat().st_size
    os.truncate(path, generator.randrange(size_bytes))
    if generator.random() < 0.5:
        os.truncate(path, size_bytes)


def _tear_last_transaction(index_path: Path, generator: random.Random) -> bool:
    page_bytes, frame_count, backfill_count = _WAL_INDEX_HEADER.unpack_from(index_path.read_bytes())
    if backfill_count == frame_count:
        return False  # A checkpoint has copied the transaction, and so has synced it.
    end_offset = _WAL_HEADER_BYTES + frame_count * (_WAL_FRAME_HEADER_BYTES + page_bytes)
    lost_bytes = generator.randrange(page_bytes // 8, page_bytes)
    with index_path.with_name(index_path.name.removesuffix("-shm") + "-wal").open("r+b") as file:
        file.seek(end_offset - lost_bytes)
        file.write(generator.randbytes(lost_bytes))
    return True


def flip_bits(path: Path, bit_count: int, generator: random.Random) -> bool:
    """Flip bits in place. Return False if the file is empty, or its process has deleted it."""
    try:
        file = path.open("r+b", buffering=0)
    except FileNotFoundError:
        return False
    with file:
        size_bytes = os.fstat(file.fileno()).st_size
        for offset in generator.sample(range(size_bytes), min(bit_count, size_bytes)):
            if data := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([data[0] ^ 1 << generator.randrange(8)]), offset)
    return size_bytes > 0


def replace_tree(destination: Path, source: Path | None) -> None:
    """Make `destination` a copy of `source`, or an empty directory."""
    if destination.exists():
        shutil.rmtree(destination)
    if source is None:
        destination.mkdir()
    else:
        shutil.copytree(source, destination)
