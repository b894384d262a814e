"""Mount points, new volumes and leftover files as the outputs of the operator's commands."""

import errno
import os
import re
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.cli.network import credits
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.service_units import format_unit
from mirelay.operator.payments.payout_files import Payment, encode_payments
from mirelay.operator.payments.payouts import PayoutExport
from mirelay.operator.recovery.backup import create_backup, restore_backup, verify_backup
from mirelay.protocol.network import Role
from mirelay.storage import files
from mirelay.storage.directories import stage_directory
from tests.support.commands import get_error_message, run_mirelay
from tests.support.operator import backup_files as shared_backup_files

backup = shared_backup_files.backup


@pytest.mark.parametrize("names", [(), ("lost+found",)])
def test_mount_point_receives_the_staged_files(tmp_path, monkeypatch, names):
    (mount_point := tmp_path / "volume").joinpath(*names).mkdir(parents=True)
    rename = Path.rename

    def rename_unless_mounted(source, target):
        if mount_point in (source, target):
            raise OSError(errno.EBUSY, "Device or resource busy")
        return rename(source, target)

    monkeypatch.setattr(Path, "rename", rename_unless_mounted)
    with pytest.raises(InterruptedError), stage_directory(mount_point) as directory:
        (directory / "discarded").touch()
        raise InterruptedError
    with stage_directory(mount_point) as directory:
        (directory / "key").touch()
    assert {path.name for path in tmp_path.rglob("*")} == {"volume", "key", *names}


def test_new_volume_can_hold_a_backup(backup, tmp_path):
    (tmp_path / "volume" / "lost+found").mkdir(parents=True)
    create_backup(backup.config, tmp_path / "volume")
    assert verify_backup(tmp_path / "volume").last_index == 2


def test_blob_store_of_an_unknown_format_is_refused(backup, tmp_path):
    for root in (backup.root, backup.config.data_directory):
        (root / "store" / "format").write_bytes(b"mirelay blob store 2\n")
    with pytest.raises(ValueError, match="format marker"):
        create_backup(backup.config, tmp_path / "second")
    with pytest.raises(ValueError, match="format marker"):
        verify_backup(backup.root)
    backup.config.data_directory.rename(tmp_path / "old")
    with pytest.raises(ValueError, match="format marker"):
        restore_backup(backup.root, backup.config)


def test_payouts_fail_if_nothing_is_due_and_the_output_holds_a_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(Operator, "load", lambda directory: Mock())
    export = AsyncMock(return_value=PayoutExport(2, [], {}))
    monkeypatch.setattr(credits, "export_payouts", export)
    arguments = ("network", "payouts", 2, "--directory", tmp_path, "-o", path := tmp_path / "a.csv")
    assert run_mirelay(*arguments).exit_code == 0
    path.write_bytes(content := encode_payments("", [Payment(1, "pay-1", "a" * 64, 777, "", {})]))
    assert "exists with other content" in get_error_message(*arguments)
    assert path.read_bytes() == content


@pytest.fixture
def voucher_arguments(tmp_path, monkeypatch):
    monkeypatch.setattr(Operator, "load", lambda directory: Mock())
    monkeypatch.setattr(credits, "encode_voucher", lambda token: "voucher")
    return "network", "voucher", 5, "--directory", tmp_path, "-o", tmp_path / "vouchers.txt"


def test_voucher_file_and_its_directory_are_synced(tmp_path, monkeypatch, voucher_arguments):
    """F2101"""
    synced = []
    monkeypatch.setattr(files, "fsync_file", lambda descriptor: synced.append(os.fstat(descriptor)))
    monkeypatch.setattr(credits, "fsync_file", files.fsync_file, raising=False)
    assert run_mirelay(*voucher_arguments).exit_code == 0
    path = voucher_arguments[-1]
    assert [item.st_ino for item in synced] == [path.stat().st_ino, tmp_path.stat().st_ino]
    assert (synced[0].st_size, synced[0].st_mode & 0o777) == (len("voucher\n"), 0o600)
    assert "exists" in get_error_message(*voucher_arguments)
    assert path.read_text() == "voucher\n"


def test_voucher_file_is_deleted_after_a_failed_write(monkeypatch, voucher_arguments):
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(credits, "fsync_file", Mock(side_effect=error), raising=False)
    assert "vouchers.txt" in get_error_message(*voucher_arguments)
    assert not voucher_arguments[-1].exists()


def test_manual_moves_a_replacement_to_the_directory_of_its_unit():
    directory = re.search(r"(\S+)/config\.toml", format_unit(Role.REPLICA, 2))[1]
    assert f"`{directory}`" in (Path(__file__).parents[2] / "docs/recovery.md").read_text("utf-8")


def test_volume_accepts_a_repetition_after_a_kill(tmp_path):
    (tmp_path / "lost+found").mkdir()
    killed_staging = stage_directory(tmp_path)
    (killed_staging.__enter__() / "old key").touch()
    with stage_directory(tmp_path) as directory:
        (directory / "key").touch()
    assert {path.name for path in tmp_path.rglob("*")} == {"lost+found", "key"}


def test_repetition_deletes_the_staging_directory_of_a_killed_command(tmp_path):
    (tmp_path / ".new[1].original").mkdir()
    killed_stagings = [stage_directory(tmp_path / name) for name in ("new[1]", "new[1].2")]
    for name, staging in zip(("old key", "other key"), killed_stagings, strict=True):
        (staging.__enter__() / name).touch()
    with stage_directory(tmp_path / "new[1]") as directory:
        (directory / "key").touch()
    assert {path.name for path in tmp_path.rglob("*key")} == {"key", "other key"}
    assert (tmp_path / ".new[1].original").exists()
