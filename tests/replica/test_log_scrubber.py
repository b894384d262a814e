import asyncio
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

import pytest

from mirelay.consensus import log_store
from mirelay.consensus.errors import LogCorruptionError
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_files import verify_log_batch
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import MAX_BATCH_ENTRIES, Entry
from mirelay.replica.disk import log_scrubber

ENTRY_COUNT = 2 * MAX_BATCH_ENTRIES + 1


@pytest.fixture
def store(tmp_path, monkeypatch):
    """The store stays open, as in a running replica."""
    monkeypatch.setattr(log_scrubber, "_PASS_INTERVAL_S", 0)
    with closing(SqliteLogStore(tmp_path / "log.sqlite")) as store:
        entries = tuple(Entry(index, 1, b"payload") for index in range(1, ENTRY_COUNT + 1))
        store.write(LogWrite(HardState(term=1), entries))
        yield store


def test_intact_log_is_verified_in_bounded_batches(store):
    indexes = [1]
    while (index := verify_log_batch(store.path, indexes[-1])) is not None:
        indexes.append(index)
    assert indexes == [1, MAX_BATCH_ENTRIES + 1, ENTRY_COUNT, ENTRY_COUNT + 1]


@pytest.mark.parametrize("index", [1, MAX_BATCH_ENTRIES + 1, ENTRY_COUNT])
async def test_damaged_entry_is_found_without_a_read_by_consensus(store, index):
    with closing(sqlite3.connect(store.path)) as connection, connection:
        connection.execute("UPDATE entries SET data = ? WHERE id = ?", (b"damaged", index))
    with pytest.raises(LogCorruptionError, match=f"entry {index} "):
        await asyncio.wait_for(log_scrubber.scrub_log(store), 60)


async def test_damaged_structure_is_found_although_every_entry_is_intact(store):
    store.checkpoint()
    await log_scrubber.scrub_structure(store)
    with store.path.open("r+b") as file:
        file.seek(36)  # The number of free pages (sqlite.org/fileformat.html).
        file.write((3).to_bytes(4))
    assert verify_log_batch(store.path, 1) == MAX_BATCH_ENTRIES + 1
    with pytest.raises(LogCorruptionError, match="structure"):
        await log_scrubber.scrub_structure(store)


async def test_deleted_log_is_found(store):
    store.path.unlink()
    with pytest.raises(LogCorruptionError, match="was deleted"):
        await asyncio.wait_for(log_scrubber.scrub_log(store), 60)


def test_pass_leaves_no_entry_that_depends_on_the_write_ahead_log(store, tmp_path):
    """After a crash, SQLite drops everything behind a damaged frame, even one that no read uses."""
    asyncio.run(log_scrubber.run_scrub_pass(store))
    copy_path = tmp_path / "copy.sqlite"
    shutil.copy(store.path, copy_path)
    frames = Path(f"{store.path}-wal").read_bytes()
    Path(f"{copy_path}-wal").write_bytes(frames[:100] + bytes(byte ^ 1 for byte in frames[100:]))
    with closing(SqliteLogStore(copy_path)) as copy:
        assert copy.get_last_index() == ENTRY_COUNT
    assert not frames


async def test_no_commit_overlaps_a_checkpoint(store, monkeypatch):
    write = LogWrite(HardState(term=1), (Entry(ENTRY_COUNT + 1, 1, b"payload"),))
    indexes_during_checkpoint = []

    def submit_write(path):
        wait([executor.submit(store.write, write)], timeout=0.3)
        indexes_during_checkpoint.append(store.get_last_index())

    monkeypatch.setattr(log_store, "checkpoint_log", submit_write)
    with ThreadPoolExecutor(1) as executor:
        await log_scrubber.run_scrub_pass(store, ENTRY_COUNT)
    assert (indexes_during_checkpoint, store.get_last_index()) == ([ENTRY_COUNT], ENTRY_COUNT + 1)
