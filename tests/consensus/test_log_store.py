import random
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from unittest.mock import patch

import pytest

from mirelay.consensus import log_format
from mirelay.consensus.errors import (
    InvariantError,
    LogCorruptionError,
    LogFormatError,
    LogWriteError,
)
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_files import backup_log
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, Rejoin
from tests.consensus.memory_log_store import MemoryLogStore
from tests.support.consensus.log_store import ENTRIES, HARD_STATE, corrupt_entry, read_all_entries

WRITER_SCRIPT = """
import itertools, pathlib, sys
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
store = SqliteLogStore(pathlib.Path(sys.argv[1]))
for index in itertools.count(1):
    store.write(LogWrite(HardState(term=index), (Entry(index, index, bytes(100)),)))
    print(index, flush=True)
"""


def check_reopened_log(path):
    """Require the complete log or a salvaged prefix, and return whether it was damaged."""
    with closing(SqliteLogStore(path)) as store:
        entries, hard_state = read_all_entries(store), store.load_hard_state()
        if store.was_damaged:
            assert entries == ENTRIES[: len(entries)]
            assert (hard_state.write_id, hard_state.previous_write_id) == (None, None)
            assert hard_state.term >= store.get_term(len(entries))
            assert hard_state.commit_index <= len(entries)
        else:
            assert (entries, hard_state) == (ENTRIES, HARD_STATE)
        store.write(LogWrite(hard_state, (Entry(len(entries) + 1, 9, bytes(5000)),)))
        return store.was_damaged


@pytest.fixture
def log_path(tmp_path):
    path = tmp_path / "replica #0?" / "log.db"
    with closing(SqliteLogStore(path)) as store:
        assert not store.was_damaged
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    return path


@pytest.fixture(params=["memory", "sqlite"])
def store(request, tmp_path):
    store = MemoryLogStore() if request.param == "memory" else SqliteLogStore(tmp_path / "log.db")
    assert (store.get_last_index(), store.load_hard_state()) == (0, HardState())
    store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    yield store
    store.close()


def test_write_replaces_the_suffix(store):
    entry = Entry(25, 9, Rejoin(1, 2**64 - 1))
    store.write(LogWrite(HARD_STATE, (entry,)))
    store.write(LogWrite(HardState(term=10), ()))
    expected = [*ENTRIES[:24], entry]
    assert (read_all_entries(store), store.load_hard_state()) == (expected, HardState(term=10))
    assert [store.get_term(index) for index in range(26)] == [0, *(e.term for e in expected)]


@pytest.mark.parametrize(("max_bytes", "expected_count"), [(0, 1), (659, 2), (660, 3), (9999, 5)])
def test_read_is_bounded_but_not_empty(store, max_bytes, expected_count):
    assert store.get_entries(11, 16, max_bytes) == ENTRIES[10 : 10 + expected_count]


def test_indexes_outside_the_log_are_refused(store):
    with pytest.raises(IndexError):
        store.get_term(61)
    with pytest.raises(IndexError):
        store.get_entries(0, 5, 100)
    with pytest.raises(InvariantError, match="index 62"):
        store.write(LogWrite(HARD_STATE, (Entry(62, 9, b""),)))


def test_disk_error_after_the_verification_names_the_log(log_path):
    results = [log_format.open_connection(log_path), sqlite3.OperationalError("disk I/O error")]
    with (
        patch.object(log_format, "open_connection", side_effect=results),
        pytest.raises(OSError, match=r"cannot access log .*: disk I/O error"),
    ):
        SqliteLogStore(log_path)


def test_removal_of_write_ids_keeps_entries_and_commits(log_path):
    with closing(SqliteLogStore(log_path)) as store:
        store.remove_write_ids()
        assert read_all_entries(store) == ENTRIES
        assert store.load_hard_state() == HardState(9, HARD_STATE.voted_for, 20)


def test_damaged_file_is_kept_and_its_valid_prefix_is_salvaged(log_path):
    for number, index in enumerate((41, 11), 1):
        corrupt_entry(log_path, index)
        with closing(SqliteLogStore(log_path)) as store:
            assert store.was_damaged
            assert read_all_entries(store) == ENTRIES[: index - 1]
            assert store.load_hard_state() == HardState(9, HARD_STATE.voted_for)
        assert log_path.with_name(f"log.db.damaged-{number}").stat().st_size > 0


def test_valid_row_of_a_replaced_suffix_is_not_salvaged(log_path):
    with closing(sqlite3.connect(log_path, isolation_level=None)) as connection:
        old_row = connection.execute("SELECT * FROM entries WHERE id = 30").fetchone()
        with closing(SqliteLogStore(log_path)) as store:
            store.write(LogWrite(HARD_STATE, (Entry(30, 9, b""), Entry(31, 9, b""))))
        connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", old_row)
    with closing(SqliteLogStore(log_path)) as store:
        assert (store.was_damaged, read_all_entries(store)) == (True, ENTRIES[:30])


def test_entry_row_is_not_accepted_as_the_hard_state(log_path):
    with closing(sqlite3.connect(log_path)) as connection, connection:
        connection.execute("REPLACE INTO state SELECT * FROM entries WHERE id = 1")
    assert check_reopened_log(log_path)


@pytest.mark.parametrize("size", [0, 50, 4096, 14_000, 20_480])
def test_truncated_file_is_salvaged(log_path, size):
    log_path.write_bytes(log_path.read_bytes()[:size])
    assert check_reopened_log(log_path)


def test_flipped_bit_never_yields_a_wrong_log(log_path, tmp_path):
    original, generator = log_path.read_bytes(), random.Random(0)
    outcomes = set()
    for offset in [*range(16, 32), *generator.sample(range(len(original)), 60)]:
        data = bytearray(original)
        data[offset] ^= 1 << generator.randrange(8)
        path = tmp_path / f"{offset}.db"
        path.write_bytes(data)
        outcomes.add(check_reopened_log(path))
    assert outcomes == {False, True}


def test_torn_transaction_is_rolled_back(log_path, tmp_path):
    with closing(SqliteLogStore(log_path)) as store:
        store.write(LogWrite(HardState(term=10), (Entry(30, 10, bytes(20_000)),)))
        shutil.copytree(log_path.parent, tmp_path / "copy")
    wal_path = tmp_path / "copy" / "log.db-wal"
    wal_path.write_bytes(wal_path.read_bytes()[:-100])
    assert not check_reopened_log(tmp_path / "copy" / "log.db")


def test_other_format_version_is_refused_and_not_salvaged(log_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(log_format, "LOG_FORMAT_VERSION", 2)
        with pytest.raises(LogFormatError, match="version 1, expected 2"):
            SqliteLogStore(log_path)
    assert not check_reopened_log(log_path)


def test_corruption_at_run_time_fails_reads_and_backups(log_path, tmp_path):
    with closing(SqliteLogStore(log_path)) as store:
        corrupt_entry(log_path, 7)
        with pytest.raises(LogCorruptionError, match="entry 7"):
            read_all_entries(store)
        with pytest.raises(LogCorruptionError, match="entry 7"):
            backup_log(log_path, tmp_path / "backup.db")
    assert not list(tmp_path.glob("backup*"))


def test_full_disk_fails_the_whole_write(log_path):
    with closing(SqliteLogStore(log_path)) as store:
        store._writer.execute("PRAGMA max_page_count = 20")
        with pytest.raises(LogWriteError, match="full"):
            store.write(LogWrite(HardState(term=10), (Entry(30, 10, bytes(1 << 20)),)))
    assert not check_reopened_log(log_path)


def test_read_does_not_wait_for_a_write_transaction(log_path):
    with closing(SqliteLogStore(log_path)) as store, closing(sqlite3.connect(log_path)) as writer:
        writer.execute("BEGIN EXCLUSIVE")
        writer.execute("DELETE FROM entries WHERE id > 30")
        assert store.get_entries(1, 31, sys.maxsize) == ENTRIES[:30]


def test_backup_never_overwrites_a_file(log_path):
    with pytest.raises(FileExistsError):
        backup_log(log_path, log_path)


def test_backup_and_killed_writer_retain_completed_writes(tmp_path):
    path, backup_path = tmp_path / "log.db", tmp_path / "backup.db"
    command = [sys.executable, "-c", WRITER_SCRIPT, path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
        try:
            backup_index = max(int(writer.stdout.readline()) for _ in range(20))
            backup_log(path, backup_path)
        finally:
            writer.kill()
        last_index = max(map(int, writer.stdout.read().split()), default=backup_index)
    for opened_path, minimum_index in ((backup_path, backup_index), (path, last_index)):
        with closing(SqliteLogStore(opened_path)) as store:
            assert not store.was_damaged
            assert store.load_hard_state().term == store.get_last_index() >= minimum_index
