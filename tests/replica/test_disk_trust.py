"""What a start concludes from a log that has lost entries, in this process and in later ones."""

from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest

from mirelay.consensus.log import HardState, LogLoss, LogWrite, WriteId
from mirelay.consensus.log_loss import read_log_loss
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.consensus.write_counter import WriteCounter
from mirelay.replica.disk import trust
from mirelay.replica.disk.data_directory import DataDirectory
from tests.support.consensus.log_store import ENTRIES, HARD_STATE, corrupt_entry

BARRIER = b'{"events":[{"type":"turn_closed"}]}'
TRANSFER = b'{"events":[{"type":"transfer"}]}'
FORMAT_1 = b'{"commands":[]}'


@pytest.fixture
def counter(tmp_path):
    counter = WriteCounter(tmp_path / "counter")
    counter.record_state(HARD_STATE)
    return counter


@pytest.fixture
def log_path(tmp_path):
    with closing(SqliteLogStore(tmp_path / "log.sqlite")) as log:
        log.write(LogWrite(HARD_STATE, tuple(ENTRIES)))
    return log.path


async def test_salvaged_log_is_not_trusted_until_it_has_recovered(log_path, counter):
    corrupt_entry(log_path, 41)
    for _ in range(2):
        with closing(SqliteLogStore(log_path)) as log:
            assert not trust.check_disk(log, counter)
    node = SimpleNamespace(is_active=True, log_loss=read_log_loss(log_path))
    assert node.log_loss is not None
    await trust.remove_loss_after_recovery(DataDirectory(log_path.parent), node)
    assert read_log_loss(log_path) is None


def test_lost_write_stays_recorded_after_the_counter_is_cleared(log_path, counter):
    counter.record_state(HardState(HARD_STATE.term, write_id=WriteId(5, 3)))
    with closing(SqliteLogStore(log_path)) as log:
        for _ in range(2):
            assert not trust.check_disk(log, counter)
            assert read_log_loss(log_path) == LogLoss()


@pytest.mark.parametrize(
    ("payloads", "replica_count", "expected_index"),
    [
        ([BARRIER, BARRIER, TRANSFER, TRANSFER], 3, 3),
        ([BARRIER, BARRIER, Rejoin(0, 1)], 3, 2),
        ([TRANSFER, BARRIER], 3, 1),
        ([FORMAT_1, FORMAT_1, FORMAT_1], 3, 3),
        ([TRANSFER, BARRIER], 1, 3),
    ],
)
def test_start_stores_the_commit_index_that_the_entries_prove(
    tmp_path, payloads, replica_count, expected_index
):
    entries = tuple(Entry(index, 1, item) for index, item in enumerate([b"genesis", *payloads], 1))
    with closing(SqliteLogStore(tmp_path / "log.sqlite")) as log:
        log.write(LogWrite(HardState(1, write_id=WriteId(5, 1)), entries))
        trust.restore_commit_index(log, replica_count)
    with closing(SqliteLogStore(log.path)) as log:
        assert log.load_hard_state() == HardState(1, None, expected_index, WriteId(5, 1))


def test_disk_that_returns_from_another_machine_recovers_without_a_loss(log_path, counter):
    counter.record_state(HardState(HARD_STATE.term - 1, write_id=WriteId(4, 9)))
    with closing(SqliteLogStore(log_path)) as log:
        assert not trust.check_disk(log, counter)
    assert read_log_loss(log_path) is None


def test_write_that_is_lost_during_a_downgrade_is_recorded(log_path, counter, tmp_path):
    counter.record_state(HardState(HARD_STATE.term - 1, write_id=WriteId(4, 9)))
    # Commit 6b06b76 writes only this file.
    (tmp_path / "counter").write_bytes(msgspec.json.encode((1, WriteId(5, 3))))
    with closing(SqliteLogStore(log_path)) as log:
        assert not trust.check_disk(log, counter)
    assert read_log_loss(log_path) == LogLoss()


@pytest.mark.parametrize("is_moved_back", [False, True])
def test_single_replica_resumes_only_from_its_intact_original(log_path, counter, is_moved_back):
    directory, original = DataDirectory(log_path.parent), log_path.read_bytes()
    corrupt_entry(log_path, 41)
    with (
        closing(SqliteLogStore(log_path)) as log,
        pytest.raises(trust.DataLossError, match="was salvaged from"),
    ):
        trust.check_only_copy(directory, log, counter)
    log_path.with_name("log.sqlite.damaged-1").unlink()
    if is_moved_back:
        log_path.write_bytes(original)
    with closing(SqliteLogStore(log_path)) as log:
        if is_moved_back:
            trust.check_only_copy(directory, log, counter)
            assert trust.check_disk(log, counter)
        else:
            with pytest.raises(trust.DataLossError):
                trust.check_only_copy(directory, log, counter)
