"""Faults of a log's files that leave every stored checksum valid."""

import asyncio
import errno
import os
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from mirelay.consensus import log_files, log_format
from mirelay.consensus.errors import LogCorruptionError
from mirelay.consensus.log import HardState, LogLoss, LogWrite
from mirelay.consensus.log_loss import read_log_loss
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from mirelay.replica.disk import log_scrubber
from tests.support.consensus.log_store import ENTRIES, HARD_STATE, corrupt_entry, read_all_entries

NEXT_WRITE = LogWrite(HardState(term=10), (Entry(len(ENTRIES) + 1, 10, b"next"),))


@pytest.fixture
def store(tmp_path):
    with closing(SqliteLogStore(tmp_path / "log.sqlite")) as store:
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
        yield store


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("suffix", ["", "-wal", "-shm"])
def test_unlinked_file_fails_the_next_write_and_the_scrubber(store, tmp_path, suffix, is_replaced):
    path = Path(f"{store.path}{suffix}")
    shutil.copy(path, tmp_path / "copy")
    path.unlink()
    if is_replaced:
        (tmp_path / "copy").rename(path)
    with pytest.raises(LogCorruptionError, match=f"{path.name} was deleted or replaced"):
        store.write(NEXT_WRITE)
    with pytest.raises(LogCorruptionError, match=f"{path.name} was deleted or replaced"):
        asyncio.run(log_scrubber.run_scrub_pass(store))


def test_scrubber_finds_an_old_copy_in_the_same_inode(store):
    store.checkpoint()
    old_content = store.path.read_bytes()
    store.write(NEXT_WRITE)
    store.checkpoint()
    store.path.write_bytes(old_content)
    with pytest.raises(LogCorruptionError, match="lacks its last write"):
        asyncio.run(log_scrubber.run_scrub_pass(store))


def test_scrubber_finds_a_truncated_write_ahead_log(store):
    Path(f"{store.path}-wal").write_bytes(b"")
    with pytest.raises(LogCorruptionError):
        asyncio.run(log_scrubber.run_scrub_pass(store))


def test_replaced_entries_of_a_stale_page_are_never_read(store):
    with closing(sqlite3.connect(store.path, isolation_level=None)) as connection:
        rows = connection.execute("SELECT * FROM entries WHERE id BETWEEN 30 AND 32").fetchall()
        entries = tuple(Entry(index, 9, b"committed") for index in range(30, 41))
        store.write(LogWrite(HardState(term=9, commit_index=40), entries))
        prefix = store.find_committed_prefix(38)
        store.close()
        connection.executemany("REPLACE INTO entries VALUES (?, ?, ?)", rows)
    with closing(SqliteLogStore(store.path, prefix)) as reopened:
        assert reopened.get_entries(1, 30, 1 << 20) == ENTRIES[:29]
        for start_index, stop_index in ((1, 31), (30, 31), (31, 33)):
            with pytest.raises(LogCorruptionError, match="has term 4, expected 9"):
                reopened.get_entries(start_index, stop_index, 1 << 20)


@pytest.mark.parametrize(
    ("error_code", "failure_count", "expected_index"),
    [
        (sqlite3.SQLITE_IOERR_READ, 1, 60),
        (sqlite3.SQLITE_IOERR_READ, 100, 40),
        (sqlite3.SQLITE_IOERR_CORRUPTFS, 100, 40),
    ],
)
def test_only_a_repeated_read_error_starts_a_salvage(
    store, monkeypatch, error_code, failure_count, expected_index
):
    read_entries, failures = log_format.read_entries, [error_code] * failure_count

    def read_from_failing_disk(*arguments):
        for entry in read_entries(*arguments):
            if entry.index == 41 and failures:
                error = sqlite3.OperationalError("disk I/O error")
                error.sqlite_errorcode = failures.pop()
                raise error
            yield entry

    def read_page_from_failing_disk(*arguments, pread=os.pread):
        if ENTRIES[40].payload in (page := pread(*arguments)) and failures:
            raise OSError(errno.EIO, "Input/output error")
        return page

    store.close()
    monkeypatch.setattr(log_format, "read_entries", read_from_failing_disk)
    monkeypatch.setattr(os, "pread", read_page_from_failing_disk)
    with closing(SqliteLogStore(store.path)) as reopened:
        assert read_all_entries(reopened) == ENTRIES[:expected_index]
        assert reopened.was_damaged == (expected_index < len(ENTRIES))


def test_second_salvage_keeps_the_record_of_the_first(store):
    store.close()
    for index in (11, 5):
        corrupt_entry(store.path, index)
        SqliteLogStore(store.path).close()
        assert read_log_loss(store.path) == LogLoss(20, ENTRIES[19].term, len(ENTRIES))


def test_interrupted_salvage_keeps_the_valid_prefix(store):
    store.close()
    corrupt_entry(store.path, 41)
    with (
        patch.object(log_files, "install_database", side_effect=SystemExit),
        pytest.raises(SystemExit),
    ):
        SqliteLogStore(store.path)
    with closing(SqliteLogStore(store.path)) as reopened:
        assert read_all_entries(reopened) == ENTRIES[:40]
