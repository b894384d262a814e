"""No backup command destroys what a backup holds."""

import re
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest
from blake3 import blake3
from msgspec.structs import replace

from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_files import read_log
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from mirelay.operator.recovery.backup import create_backup, restore_backup, verify_backup
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.types import BlobReference
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.blobs import BlobStore
from mirelay.storage.files import DirectoryLockedError, lock_directory
from tests.ledger.driver import HOLDER, LedgerDriver, create_genesis
from tests.support.faults import flip_bit
from tests.support.operator.backup_files import backup as backup
from tests.support.operator.backup_files import write_second_entry


def list_terms(log_path):
    with read_log(log_path) as (_, entries):
        return [entry.term for entry in entries]


def test_misread_blob_stays_in_the_backup(backup):
    shutil.rmtree(DataDirectory(backup.config.data_directory).blob_directory)
    flip_bit(path := next(backup.root.glob("store/blobs/*")))
    with pytest.raises(BackupError, match=path.name):
        verify_backup(backup.root)
    with pytest.raises(BackupError, match=path.name):
        create_backup(backup.config, backup.root)
    flip_bit(path)
    assert verify_backup(backup.root).last_index == 2


@pytest.mark.parametrize("has_lock_file", [True, False])
def test_verify_and_restore_only_read_the_backup(backup, tmp_path, monkeypatch, has_lock_file):
    """File modes would not restrict root."""
    open_file = Path.open

    def open_for_reading(path, mode="r", *arguments, **keywords):
        assert mode in ("r", "rb") or not path.is_relative_to(backup.root)
        return open_file(path, mode, *arguments, **keywords)

    def list_change_times():
        return {path: path.stat().st_ctime_ns for path in (backup.root, *backup.root.rglob("*"))}

    (backup.root / "store" / "partial").rmdir()  # Some tools do not copy empty directories.
    if not has_lock_file:
        (backup.root / "lock").unlink()
    monkeypatch.setattr(Path, "open", open_for_reading)
    expected = list_change_times()
    verify_backup(backup.root)
    restore_backup(backup.root, replace(backup.config, data_directory=tmp_path / "restored"))
    assert list_change_times() == expected


def test_verify_refuses_a_backup_that_is_being_updated(backup):
    with lock_directory(backup.root), pytest.raises(DirectoryLockedError):
        verify_backup(backup.root)


@pytest.mark.parametrize(
    ("backup", "is_cold_start"), [(1, False), (1, True), (3, True)], indirect=["backup"]
)
def test_log_that_lost_its_last_write_does_not_replace_the_backup(backup, is_cold_start):
    write_second_entry(backup.config, term=3, is_cold_start=is_cold_start)
    with pytest.raises(BackupError, match="lacks entries of the existing backup"):
        create_backup(backup.config, backup.root)
    assert list_terms(backup.log_path) == [1, 2]


@pytest.mark.parametrize("backup", [3], indirect=True)
def test_entry_that_an_active_majority_replaced_is_set_aside(backup):
    write_second_entry(backup.config, term=3)
    create_backup(backup.config, backup.root)
    assert list_terms(backup.log_path) == [1, 3]
    assert list_terms(backup.root / "replaced-log-2-2.sqlite") == [1, 2]


@pytest.mark.parametrize("damage", ["header", "truncated", "emptied", "entry"])
def test_damaged_log_is_set_aside_and_does_not_block_later_backups(backup, damage):
    for number in (1, 2):
        data = backup.log_path.read_bytes()
        damaged_data = {
            "header": bytes(100) + data[100:],
            "truncated": data[: len(data) // 2],
            "emptied": b"",
            "entry": data.replace(b"create_network", b"create_netw0rk"),
        }[damage]
        backup.log_path.write_bytes(damaged_data)
        with pytest.raises(BackupError):
            verify_backup(backup.root)
        create_backup(backup.config, backup.root)
        assert verify_backup(backup.root).last_index == 2
        assert (backup.root / f"damaged-log-{number}.sqlite").read_bytes() == damaged_data


@pytest.mark.parametrize("may_lack_release", [True, False])
def test_rules_2_back_up_a_refused_turn_without_its_abandoned_segment(
    backup, tmp_path, monkeypatch, may_lack_release
):
    """The patches write the entries of an earlier release, in which a refused turn stays open."""
    monkeypatch.setattr("mirelay.protocol.rules_versions.MIN_RULES_VERSION", 2)
    monkeypatch.setattr("mirelay.ledger.machine.abandon_refused_turns", lambda state: [])
    content = b"weights"
    weights = BlobReference(blake3(content).hexdigest(), len(content))
    genesis = create_genesis()
    genesis = replace(genesis, weights=weights, task=replace(genesis.task, public_data=weights))
    with patch("tests.ledger.driver.create_genesis", return_value=genesis):
        driver = LedgerDriver.create_funded(rules_version=2)
    driver.submit_turn(HOLDER, turn_id := driver.start_turn())
    driver.report_gate(turn_id, GateDecision.REFUSE)
    monkeypatch.undo()
    source, count = DataDirectory(tmp_path / "source"), len(driver.entries)
    (tmp_path / "weights").write_bytes(content)
    BlobStore(source.blob_directory).put_file(tmp_path / "weights")
    with closing(SqliteLogStore(source.log_path)) as log:
        hard_state = HardState(1, commit_index=count, release_index=count * may_lack_release)
        entries = tuple(Entry(item.index, 1, item.body) for item in driver.entries)
        log.write(LogWrite(hard_state, entries))
    config = replace(backup.config, data_directory=source.root, network_id=driver.state.network_id)
    if may_lack_release:
        create_backup(config, tmp_path / "second")
        assert verify_backup(tmp_path / "second").last_index == count
    else:
        with pytest.raises(BackupError, match="missing or corrupt"):
            create_backup(config, tmp_path / "second")


def test_restore_names_the_path_that_repairs_a_damaged_blob(backup, tmp_path):
    config = replace(backup.config, data_directory=tmp_path / "restored")
    content = (path := next(backup.root.glob("store/blobs/*"))).read_bytes()
    flip_bit(path)
    with pytest.raises(BackupError, match="and repeat this command") as refusal:
        restore_backup(backup.root, config)
    Path(re.search(r"mirror to (.*), and", str(refusal.value))[1]).write_bytes(content)
    assert restore_backup(backup.root, config).last_index == 2


def test_backup_of_another_user_is_not_called_corrupt(backup, monkeypatch):
    monkeypatch.setattr("os.access", lambda path, mode: "blobs" not in path.parts)
    with pytest.raises(BackupError, match=r"may not read .*chown"):
        verify_backup(backup.root)


def test_backup_that_another_user_has_updated_is_not_called_corrupt(backup, monkeypatch):
    BlobStore(DataDirectory(backup.root).blob_directory).put(b"a later segment")
    for blob_path in backup.root.glob("store/blobs/*"):
        monkeypatch.setattr("os.access", lambda path, mode, denied=blob_path: path != denied)
        with pytest.raises(BackupError, match=rf"may not read .*{blob_path.name}"):
            verify_backup(backup.root)
