"""A repeated backup and a resumed verification read only the new entries."""

import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from mirelay.client.exports import export_ledger
from mirelay.consensus.errors import LogWriteError
from mirelay.consensus.log_files import read_log
from mirelay.ledger.machine import Ledger
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.operator.monitoring.ledger_audit import verify_new_entries
from mirelay.operator.recovery import backup
from mirelay.operator.recovery.backup import create_backup, read_entry_hash, verify_backup
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.replica.blobs import averages, replay
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.entry_reader import EntryReader
from mirelay.storage.blobs import get_blob_path
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end import archive as shared_archive
from tests.support.faults import flip_bit
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow
network = shared_archive.network


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(averages, "CHECKPOINT_INTERVAL", 2)


def spy_on_entries(method=EntryReader.read_entry, owner=EntryReader):
    return patch.object(owner, method.__name__, autospec=True, side_effect=method)


def list_indexes(spy):
    return [call.args[1].index for call in spy.call_args_list]


def read_whole_log(directory):
    with read_log(DataDirectory(directory).log_path) as (hard_state, entries):
        return hard_state, list(entries)


def damage_state(directory):
    for path in directory.glob("*.sst"):
        flip_bit(path)


async def test_repeated_backup_appends_and_equals_a_new_one(network, tmp_path):
    config = network.replicas.configs[0]
    create_backup(config, tmp_path / "backup")
    commit_index = read_whole_log(tmp_path / "backup")[0].commit_index
    inode = (log_path := DataDirectory(tmp_path / "backup").log_path).stat().st_ino
    await network.pay_turn(network.holders[-1])
    entries = await network.audit_ledger()
    await network.replicas.stop_replica(0)
    with spy_on_entries() as spy:
        summary = create_backup(config, tmp_path / "backup")
    assert list_indexes(spy) == list(range(commit_index + 1, summary.last_index + 1))
    assert (summary.copied_blob_count, log_path.stat().st_ino) == (1, inode)
    assert create_backup(config, tmp_path / "new").blob_bytes == summary.blob_bytes
    assert read_whole_log(tmp_path / "backup") == read_whole_log(tmp_path / "new")
    for entry in entries:
        assert read_entry_hash(tmp_path / "backup", entry.index) == entry.hash
    assert read_entry_hash(tmp_path / "backup", summary.last_index + 1) is None
    network.replicas.start_replica(0)


async def test_restore_replays_no_old_entry_and_no_version(network, tmp_path):
    items = await wait_until(network.client.get_averages, lambda items: len(items) == 2)
    await shared_archive.wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    commit_index = read_whole_log(tmp_path / "backup")[0].commit_index
    with spy_on_entries() as spy, patch.object(replay, "apply_segments") as apply_segments:
        await network.replicas.replace_disk(0, tmp_path / "backup")
        assert await network.client.get_averages() == items
        assert (await network.fetch_raw(0, "/v1/versions/4/weights")).status == 200
        await shared_archive.wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    assert (min(list_indexes(spy)), apply_segments.call_count) == (commit_index + 1, 0)
    await network.check_weights(0)
    await network.audit_ledger()


@pytest.mark.parametrize("damage", [shutil.rmtree, damage_state])
async def test_backup_needs_no_state(network, tmp_path, damage):
    config, directory = network.replicas.configs[0], DataDirectory(tmp_path / "backup")
    create_backup(config, directory.root)
    damage(directory.state_snapshot_path)
    await network.pay_turn(network.holders[-1])
    entries = await network.audit_ledger()
    summary = create_backup(config, directory.root)
    assert summary.last_index >= len(entries)
    damage(directory.state_snapshot_path)
    restored = replace(config, data_directory=tmp_path / "restored", write_counter_file=None)
    assert backup.restore_backup(directory.root, restored).blob_bytes == summary.blob_bytes
    assert read_whole_log(restored.data_directory)[1] == read_whole_log(directory.root)[1]


async def test_interrupted_append_leaves_the_previous_backup(network, tmp_path):
    config, append_rows = network.replicas.configs[0], backup.append_rows
    first = create_backup(config, tmp_path / "backup")
    await network.pay_turn(network.holders[-1])
    with (
        patch.object(backup, "append_rows", side_effect=LogWriteError("disk is full")),
        pytest.raises(BackupError, match="disk is full"),
    ):
        create_backup(config, tmp_path / "backup")
    assert verify_backup(tmp_path / "backup").last_index == first.last_index
    shutil.copytree(
        tmp_path / "backup", tmp_path / "interrupted"
    )  # Its state is newer than its log.
    with patch.object(backup, "append_rows", side_effect=append_rows) as spy:
        summary = create_backup(config, tmp_path / "backup")
    assert spy.call_count == 1
    assert verify_backup(tmp_path / "backup").last_index == summary.last_index > first.last_index
    restored = replace(config, data_directory=tmp_path / "restored", write_counter_file=None)
    assert backup.restore_backup(tmp_path / "interrupted", restored) == first


async def test_large_backup_is_hashed_only_on_request(network, tmp_path, monkeypatch):
    config, directory = network.replicas.configs[0], DataDirectory(tmp_path / "backup")
    create_backup(config, directory.root)
    monkeypatch.setattr(backup, "_MAX_CHECKED_BYTES", 0)
    damaged, truncated = (
        get_blob_path(directory.blob_directory, network.versions[number].segments[0].hash)
        for number in (1, 2)
    )
    flip_bit(damaged)
    truncated.write_bytes(b"")
    assert create_backup(config, directory.root).copied_blob_count == 1
    with pytest.raises(BackupError, match="--check-all"):
        verify_backup(directory.root)
    assert create_backup(config, directory.root, is_full_check=True).copied_blob_count == 1
    verify_backup(directory.root)


async def test_resumed_verification_decides_only_new_entries_and_misses_no_change(
    network, tmp_path
):
    async def export_lines():
        await network.synchronize()
        await export_ledger(network.client, tmp_path / "export.jsonl")
        return (tmp_path / "export.jsonl").read_bytes().splitlines()

    old_lines, directory = await export_lines(), tmp_path / "progress"
    for _ in range(2):
        assert verify_new_entries(old_lines, directory) == verify_ledger(old_lines)
    await network.pay_turn(network.holders[-1])
    lines, count = await export_lines(), len(old_lines)
    for index in (0, count - 2, count - 1, count, len(lines) - 1):
        altered = lines[index].replace(b'"time_ms":', b'"time_ms":1', 1)
        for items in ([altered], []):
            with pytest.raises(LedgerVerificationError):
                verify_new_entries([*lines[:index], *items, *lines[index + 1 :]], directory)
    with pytest.raises(LedgerVerificationError, match="is truncated"):
        verify_new_entries(lines[:count], directory)
    with spy_on_entries(Ledger.apply_entry, Ledger) as spy:
        summary = verify_new_entries(lines, directory)
    assert list_indexes(spy) == list(range(count + 1, len(lines) + 1))
    assert summary == verify_ledger(lines)
    with pytest.raises(LedgerVerificationError, match="older, altered or of another history"):
        verify_new_entries(old_lines, directory)
    arguments = ("ledger", "verify", tmp_path / "export.jsonl", "--resume", directory)
    code, output, _ = await run_mirelay_process(*arguments)
    assert (code, f"Valid: {len(lines)} entries" in output) == (0, True)
