"""The installation of a state transfer survives an interruption at any step, and damaged files."""

import itertools
from contextlib import closing, suppress
from pathlib import Path

import pytest

from mirelay.consensus.log import HardState, LogWrite, Vote, WriteId
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import NO_PROCESS_NONCE, Entry, Rejoin
from mirelay.consensus.write_counter import WriteCounter
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import SnapshotDatabase
from mirelay.replica.transfer.messages import LogBatch
from mirelay.replica.transfer.staging import TransferStaging

OWN_STATE = HardState(2, Vote(1, 11), commit_index=1, write_id=WriteId(7, 1))
LAST_INDEX = 8


class CrashError(BaseException):
    pass


class Disk:
    """Replica 0 has two entries, and has staged six more in three batches."""

    def __init__(self, root, last_term=2, rejoin=Rejoin(0, NO_PROCESS_NONCE), own_payload=b"2"):  # noqa: B008
        self.directory, self.counter = DataDirectory(root / "data"), WriteCounter(root / "counter")
        self.staging = TransferStaging(self.directory)
        self.entries = [Entry(index, 2, b"%d" % index) for index in range(1, LAST_INDEX)]
        self.entries.append(Entry(LAST_INDEX, last_term, rejoin))
        with closing(SqliteLogStore(self.directory.log_path)) as log:
            log.write(LogWrite(OWN_STATE, (self.entries[0], Entry(2, 2, own_payload))))
        self.counter.record_state(OWN_STATE)
        self.staging.root.mkdir()
        with closing(SqliteLogStore(root / "source")) as log:
            log.write(LogWrite(HardState(last_term, commit_index=LAST_INDEX), tuple(self.entries)))
            for index in (2, 4, 6):
                tails = log.read_tail(index), log.read_tail(index + 2)
                self.staging.write_batch(LogBatch.create(*tails, self.entries[index : index + 2]))
            self.staging.mark_complete(log.find_committed_prefix(LAST_INDEX))
        with closing(SnapshotDatabase(self.staging.state_path)) as database:
            database.write_values({b"key": b"value"})

    def install_transfer(self):
        """Return the entries, the hard state, and whether the state was replaced."""
        self.staging.install_transfer(0, self.counter)
        assert not self.staging.root.exists()
        with (
            closing(SqliteLogStore(self.directory.log_path)) as log,
            closing(SnapshotDatabase(self.directory.state_snapshot_path)) as database,
        ):
            entries = log.get_entries(1, log.get_last_index() + 1, 1000)
            return entries, log.load_hard_state(), database.read_value(b"key") is not None


def test_installation_resumes_after_a_crash_at_every_step(tmp_path):
    for step_count in itertools.count():
        disk, steps = Disk(tmp_path / str(step_count)), itertools.count()

        def crash_before(action, steps=steps, step_count=step_count):
            def run_step(*arguments, **keywords):
                if next(steps) == step_count:
                    raise CrashError
                return action(*arguments, **keywords)

            return run_step

        with pytest.MonkeyPatch.context() as patch, suppress(CrashError):
            for owner, name in ((SqliteLogStore, "write"), (Path, "unlink"), (Path, "rename")):
                patch.setattr(owner, name, crash_before(getattr(owner, name)))
            disk.staging.install_transfer(0, disk.counter)
        entries, hard_state, has_state = disk.install_transfer()
        assert (entries, hard_state.commit_index, has_state) == (disk.entries, LAST_INDEX, True)
        assert (hard_state.term, hard_state.voted_for) == (2, OWN_STATE.voted_for)
        assert disk.counter.is_disk_current(hard_state)
        if next(steps) <= step_count:
            break
    assert step_count >= 8


def test_incomplete_download_changes_nothing(tmp_path):
    (disk := Disk(tmp_path)).staging.root.joinpath("complete").unlink()
    assert disk.install_transfer() == (disk.entries[:2], OWN_STATE, False)


def test_log_of_another_history_is_kept(tmp_path):
    entries, hard_state, has_state = Disk(tmp_path, own_payload=b"other").install_transfer()
    assert (entries[1:], hard_state, has_state) == ([Entry(2, 2, b"other")], OWN_STATE, False)


@pytest.mark.parametrize("damage", ["flipped_bit", "truncation", "deletion"])
def test_damaged_batch_leaves_a_committed_prefix(tmp_path, damage):
    path = sorted((disk := Disk(tmp_path)).staging.root.glob("*.log"))[1]
    data = path.read_bytes()[:-1]
    path.write_bytes(data + b"7" if damage == "flipped_bit" else data)
    if damage == "deletion":
        path.unlink()
    entries, hard_state, has_state = disk.install_transfer()
    assert (entries, hard_state.release_index, has_state) == (disk.entries[:4], LAST_INDEX, False)


def test_later_term_ends_the_vote(tmp_path):
    _, hard_state, _ = Disk(tmp_path, last_term=3).install_transfer()
    assert (hard_state.term, hard_state.voted_for) == (3, None)


@pytest.mark.parametrize(
    ("rejoin", "is_trusted"), [(Rejoin(0, 7), True), (Rejoin(1, 8), True), (Rejoin(0, 8), False)]
)
def test_rejoin_of_a_process_on_another_disk_ends_the_trust(tmp_path, rejoin, is_trusted):
    _, hard_state, _ = (disk := Disk(tmp_path, rejoin=rejoin)).install_transfer()
    assert disk.counter.is_disk_current(hard_state) == is_trusted
