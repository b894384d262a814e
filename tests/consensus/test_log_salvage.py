"""A salvage keeps every entry that precedes the damaged pages of a log (F2180, F2181)."""

from contextlib import closing

import pytest

from mirelay.consensus.log import HardState, LogLoss, LogWrite
from mirelay.consensus.log_loss import read_log_loss
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from tests.consensus.test_log_store import ENTRIES, HARD_STATE, read_all_entries
from tests.support.known_bugs import expect_failure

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


@expect_failure("F2180: the intact leaves are reached only through the lost interior pages")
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
