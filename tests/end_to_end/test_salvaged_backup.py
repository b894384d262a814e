"""A salvaged log, which has no commit index, can be backed up."""

from msgspec.structs import replace

from mirelay.consensus.log_files import salvage_database
from mirelay.operator.recovery.backup import create_backup, verify_backup
from mirelay.replica.disk.data_directory import DataDirectory
from tests.support.end_to_end import archive as shared_archive

network = shared_archive.network


async def test_backup_of_a_salvaged_log_needs_no_released_blob(network, tmp_path):
    await shared_archive.wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    expected = create_backup(network.replicas.configs[0], tmp_path / "data")
    salvage_database(DataDirectory(tmp_path / "data").log_path)
    config = replace(network.replicas.configs[0], data_directory=tmp_path / "data")
    assert create_backup(config, tmp_path / "backup") == expected
    assert verify_backup(tmp_path / "backup").blob_count == expected.blob_count
