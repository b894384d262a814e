"""A salvage keeps every entry that precedes the damaged pages of a log (F2180 and later)."""

import errno
import os
import random
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from mirelay.consensus import log_files
from mirelay.consensus.log import HardState, LogLoss, LogWrite
from mirelay.consensus.log_loss import read_log_loss
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from tests.support.consensus.log_store import ENTRIES, HARD_STATE, read_all_entries

PAGE_BYTES = 4096


@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "zeroed"])
@pytest.mark.parametrize("lost_page_count", [1, 2])
def test_salvage_keeps_all_entries_before_the_lost_pages(tmp_path, lost_page_count, is_truncated):
    path, lost_bytes = tmp_path / "log.sqlite", lost_page_count * PAGE_BYTES
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    content = path.read_bytes()[:-lost_bytes]
    expected_entries = [entry for entry in ENTRIES if entry.payload in content]
    assert HARD_STATE.commit_index < len(expected_entries) < len(ENTRIES)
    path.write_bytes(content if is_truncated else content + bytes(lost_bytes))
    with closing(SqliteLogStore(path)) as store:
        assert store.was_damaged
        assert read_all_entries(store) == expected_entries
        hard_state = store.load_hard_state()
        assert (hard_state.term, hard_state.voted_for) == (HARD_STATE.term, HARD_STATE.voted_for)
    assert read_log_loss(path) == LogLoss(20, ENTRIES[19].term, len(ENTRIES))


def test_salvage_keeps_the_entries_before_a_lost_interior_page(tmp_path):
    path = tmp_path / "log.sqlite"
    entries = tuple(Entry(index, 1, bytes(3000)) for index in range(1, 601))
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HardState(1), entries))
    content = path.read_bytes()
    interior_offsets = [i for i in range(0, len(content), PAGE_BYTES) if content[i] == 0x05]
    path.write_bytes(content[: interior_offsets[-2]])
    with closing(SqliteLogStore(path)) as store:
        assert store.get_last_index() > len(entries) // 2


def write_random_log(directory, generator, *, has_wal, replacement_probability):
    """Return the path of a copy of a log, as a kill leaves it, and the log's entries."""
    entries, term, path = [], 1, directory / "log.sqlite"
    with closing(SqliteLogStore(directory / "source.sqlite")) as store:
        store._writer.execute("PRAGMA secure_delete = OFF")  # The default outside of Debian.
        store._writer.execute("PRAGMA synchronous = OFF")
        for write_index in range(12):
            if write_index == 9:
                store.checkpoint()
            max_count = 40
            if generator.random() < replacement_probability:
                del entries[generator.randint(len(entries) // 2, len(entries)) :]
                term, max_count = term + 1, 3
            sizes = generator.choices([20, 900, 4040, 13_000], k=generator.randint(1, max_count))
            batch = tuple(
                Entry(index, term, generator.randbytes(size + generator.randrange(40)))
                for index, size in enumerate(sizes, len(entries) + 1)
            )
            store.write(LogWrite(HardState(term), batch))
            entries += batch
        if not has_wal:
            store.checkpoint()
        for suffix in ("", "-wal"):
            Path(f"{path}{suffix}").write_bytes(Path(f"{store.path}{suffix}").read_bytes())
    return path, entries


def clear_page(path, page_number):
    with path.open("r+b") as file:
        file.seek((page_number - 1) * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


def read_salvaged_entries(path, **options):
    with closing(SqliteLogStore(path, **options)) as store:
        assert store.was_damaged
        return read_all_entries(store)


@pytest.mark.parametrize("page_number", [1, 2], ids=["header", "root"])
@pytest.mark.parametrize("seed", range(5))
def test_salvage_keeps_the_whole_log_after_a_lost_header_or_root(tmp_path, seed, page_number):
    probability = 0.3 if page_number == 2 else 0
    path, entries = write_random_log(
        tmp_path, random.Random(seed), has_wal=False, replacement_probability=probability
    )
    clear_page(path, page_number)
    damaged_content = path.read_bytes()
    assert read_salvaged_entries(path) == entries
    assert Path(f"{path}.damaged-1").read_bytes() == damaged_content


@pytest.mark.parametrize("is_torn", [False, True])
def test_leaf_pages_include_only_the_commits_of_the_write_ahead_log(tmp_path, is_torn):
    path, entry = tmp_path / "log.sqlite", Entry(30, 10, bytes(20_000))
    with closing(SqliteLogStore(tmp_path / "source.sqlite")) as store:
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
        store.checkpoint()
        store.write(LogWrite(HardState(10), (entry,)))
        path.write_bytes(store.path.read_bytes())
        wal_content = Path(f"{store.path}-wal").read_bytes()
    Path(f"{path}-wal").write_bytes(wal_content[:-8] + b"\xff" * 8 if is_torn else wal_content)
    assert list(log_files._read_leaf_prefix(path)) == (
        ENTRIES if is_torn else [*ENTRIES[:29], entry]
    )


@pytest.mark.parametrize("lost_page", [None, "header", "freelist"])
def test_salvage_keeps_no_replaced_entry_of_a_free_page(tmp_path, lost_page):
    path = tmp_path / "log.sqlite"
    entries = tuple(Entry(index, 1, b"%04d" % index * 750) for index in range(1, 41))
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HardState(1), entries))
        store.checkpoint()
        old_content = path.read_bytes()
        store.write(LogWrite(HardState(2), (Entry(21, 2, b"next" * 750),)))
    content = bytearray(path.read_bytes())
    trunk_number = int.from_bytes(content[32:36])
    new_number = content.index(b"next") // PAGE_BYTES + 1
    # A free page may have any content, so give one the replaced entry 21.
    free_offset = old_content.index(entries[30].payload) // PAGE_BYTES * PAGE_BYTES
    stale_offset = old_content.index(entries[20].payload) // PAGE_BYTES * PAGE_BYTES
    content[free_offset : free_offset + PAGE_BYTES] = old_content[stale_offset:][:PAGE_BYTES]
    path.write_bytes(content)
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchone() == ("ok",)
    for page_number in {2, new_number, {"header": 1, "freelist": trunk_number}.get(lost_page, 2)}:
        clear_page(path, page_number)
    assert read_salvaged_entries(path) == ([] if lost_page else list(entries[:20]))


def damage_file(path, generator):
    """Truncate the file, or overwrite some of its pages or bits, above all the first ones."""
    content = bytearray(path.read_bytes())
    page_count = len(content) // PAGE_BYTES
    for _ in range(generator.randint(1, 3)):
        offset = generator.randrange(generator.choice([3, page_count])) * PAGE_BYTES
        match generator.choice(["truncation", "zeros", "noise", "bit"]):
            case "truncation":
                del content[generator.randrange(len(content) // 2, len(content)) :]
            case "zeros" if offset < len(content):
                content[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
            case "noise" if offset < len(content):
                content[offset : offset + PAGE_BYTES] = generator.randbytes(PAGE_BYTES)
            case "bit" if offset + 100 < len(content):
                content[offset + generator.randrange(100)] ^= 1 << generator.randrange(8)
    path.write_bytes(content)


@pytest.mark.parametrize("seed", range(40))
def test_leaf_pages_of_a_damaged_log_yield_a_prefix_of_it(tmp_path, seed):
    generator = random.Random(seed)
    path, entries = write_random_log(
        tmp_path, generator, has_wal=seed % 2, replacement_probability=0.3
    )
    assert list(log_files._read_leaf_prefix(path)) == entries
    damage_file(path, generator)
    prefix = list(log_files._read_leaf_prefix(path))
    assert prefix == entries[: len(prefix)]


@pytest.mark.parametrize("copied_count", [0, 5, 40])
def test_salvaged_state_matches_a_copy_that_a_read_error_shortened(
    tmp_path, monkeypatch, copied_count
):
    path, entries = tmp_path / "log.sqlite", [Entry(i, 1, bytes(900)) for i in range(1, 41)]
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HardState(1, commit_index=40), tuple(entries)))
    clear_page(path, 2)
    counts = iter([40, 3, 40, copied_count])  # Two attempts, each of which counts and copies.
    monkeypatch.setattr(
        log_files, "_read_leaf_prefix", lambda path: (entry for entry in entries[: next(counts)])
    )
    log_files.salvage_database(path)
    with closing(SqliteLogStore(path)) as store:
        assert not store.was_damaged
        assert store.load_hard_state().commit_index == store.get_last_index() == copied_count
    assert read_log_loss(path).commit_index == 40


def test_commit_index_above_the_last_index_is_salvaged(tmp_path):
    path = tmp_path / "log.sqlite"
    log_files.install_database(log_files.build_database(path, HARD_STATE, ENTRIES[:5]), path)
    with closing(SqliteLogStore(path)) as store:
        assert store.was_damaged
        assert read_all_entries(store) == ENTRIES[:5]
        assert store.load_hard_state().commit_index <= 5
    assert read_log_loss(path).commit_index == HARD_STATE.commit_index


def inject_read_errors(monkeypatch, path, sector_offset, success_count=0):
    """As in Linux, a read that starts before the sector returns a short count."""
    pread, inode = os.pread, path.stat().st_ino

    def read_with_errors(descriptor, size, offset):
        nonlocal success_count
        if os.fstat(descriptor).st_ino == inode and offset <= sector_offset < offset + size:
            success_count -= 1
            if success_count < 0:
                if offset == sector_offset:
                    raise OSError(errno.EIO, os.strerror(errno.EIO))
                size = sector_offset - offset
        return pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", read_with_errors)


@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_unreadable_wal_sector_keeps_committed_entries_and_no_replaced_one(
    tmp_path, monkeypatch, is_checkpointed
):
    path, wal_path = tmp_path / "log.sqlite", tmp_path / "log.sqlite-wal"
    entries = [Entry(index, 1, bytes(900)) for index in range(1, 41)]
    with closing(SqliteLogStore(tmp_path / "source.sqlite")) as store:
        store.write(LogWrite(HardState(1, commit_index=20), tuple(entries[:30])))
        store.checkpoint()
        store.write(LogWrite(HardState(1, commit_index=25), tuple(entries[30:])))
        commit_offset = Path(f"{store.path}-wal").stat().st_size
        store.write(LogWrite(HardState(2, commit_index=25), (Entry(26, 2, b"next"),)))
        wal_path.write_bytes(Path(f"{store.path}-wal").read_bytes())
        if is_checkpointed:
            store.checkpoint()
        path.write_bytes(store.path.read_bytes())
    for offset in range(0, wal_path.stat().st_size, 512):
        with monkeypatch.context() as patch:
            inject_read_errors(patch, wal_path, offset)
            prefix = list(log_files._read_leaf_prefix(path))
        assert prefix == entries[: min(len(prefix), 25)]
        if not is_checkpointed:
            assert len(prefix) == (20 if offset < commit_offset else 25)


@pytest.mark.parametrize("success_count", range(8))
def test_intermittent_read_error_selects_no_replaced_entry(tmp_path, monkeypatch, success_count):
    path = tmp_path / "log.sqlite"
    entries = [Entry(index, 1, b"%04d" % index * 750) for index in range(1, 6)]
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HardState(1), tuple(entries)))
        store.checkpoint()
        old_content = path.read_bytes()
        stale_offset = old_content.index(entries[-1].payload) // PAGE_BYTES * PAGE_BYTES
        entries[-1] = Entry(5, 2, b"next" * 750)
        store.write(LogWrite(HardState(2), (entries[-1],)))
    content = path.read_bytes()
    path.write_bytes(content + old_content[stale_offset:][:PAGE_BYTES])
    clear_page(path, 1)
    offset = content.index(b"next") // PAGE_BYTES * PAGE_BYTES
    inject_read_errors(monkeypatch, path, offset, success_count)
    prefix = list(log_files._read_leaf_prefix(path))
    assert prefix == entries[: len(prefix)]


@pytest.mark.parametrize("bit_index", range(8))
def test_salvage_ignores_the_reserved_byte_count_of_the_header(tmp_path, bit_index):
    path, entries = write_random_log(
        tmp_path, random.Random(0), has_wal=False, replacement_probability=0.3
    )
    content = bytearray(path.read_bytes())
    content[20] ^= 1 << bit_index
    path.write_bytes(content)
    assert read_salvaged_entries(path) == entries


def test_salvage_keeps_entries_after_the_loss_of_the_header_and_the_last_page(tmp_path):
    """F2180: with peers, a leaf may be a free page, but they have the entries."""
    path = tmp_path / "log.sqlite"
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    path.write_bytes(bytes(PAGE_BYTES) + path.read_bytes()[PAGE_BYTES:-PAGE_BYTES])
    entries = read_salvaged_entries(path, is_append_only=True)
    assert entries == ENTRIES[: len(entries)] != []


def test_salvage_keeps_entries_after_a_partial_checkpoint_and_a_wal_read_error(
    tmp_path, monkeypatch
):
    path, wal_path = tmp_path / "log.sqlite", tmp_path / "log.sqlite-wal"
    entries = tuple(Entry(index, 1, bytes(900)) for index in range(1, 41))
    with closing(SqliteLogStore(tmp_path / "source.sqlite")) as store:
        store.write(LogWrite(HardState(1, commit_index=20), entries[:30]))
        store.checkpoint()
        old_content = store.path.read_bytes()
        store.write(LogWrite(HardState(1, commit_index=30), entries[30:]))
        wal_path.write_bytes(Path(f"{store.path}-wal").read_bytes())
    path.write_bytes(store.path.read_bytes()[: 3 * PAGE_BYTES] + old_content[3 * PAGE_BYTES :])
    inject_read_errors(monkeypatch, wal_path, 0)
    assert tuple(log_files._read_append_only_prefix(path)) == entries[:30]


def test_log_with_peers_keeps_no_leaf_that_may_be_a_free_page(tmp_path):
    path = tmp_path / "log.sqlite"
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    path.write_bytes(bytes(PAGE_BYTES) + path.read_bytes()[PAGE_BYTES:-PAGE_BYTES])
    assert read_salvaged_entries(path) == []
