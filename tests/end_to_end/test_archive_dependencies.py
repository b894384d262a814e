"""Reverts to archived versions, and logs that lack the entry which archived their versions."""

import shutil

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.mirrors import get_blob_key
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_weights
from mirelay.consensus.log import HardState
from mirelay.consensus.log_files import build_database, install_database, read_log
from mirelay.ledger.lineage import is_optional_checkpoint
from mirelay.operator.recovery.backup import create_backup, verify_backup
from mirelay.operator.stores.archiving import archive_versions
from mirelay.protocol.api import RecoveryState
from mirelay.protocol.commands import RevertVersion
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.archive_fallback import ArchiveFallback
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive import wait_for_files
from tests.support.end_to_end.base_checkpoints import archive_and_lose_versions, wait_for_state
from tests.support.object_stores import list_copies, serve_archive
from tests.support.waiting import TIMEOUT_S

pytestmark = pytest.mark.slow

network = shared_archive.network


async def test_revert_to_weights_that_no_replica_can_rebuild_is_refused(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    with pytest.raises(NetworkUnavailableError, match="Nothing was reverted"):
        await network.operator.revert_version(2, "Test")
    assert (await network.synchronize()).version == 5


async def test_undone_revert_without_weights_blocks_no_backup_or_archive(
    network, tmp_path, monkeypatch
):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        arguments = (network.operator, stores, 1)
        await archive_versions(*arguments)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        key = get_blob_key(network.versions[1].segments[0].hash)
        for path in list_copies(tmp_path / "store", key):
            path.unlink()
        await network.client.submit_request(network.operator.key, RevertVersion(2, "Unchecked"))
        await network.operator.revert_version(1, "Test")
        await wait_for_files(network, 0, (4, 5), checkpoints=(0, 4))
        create_backup(network.replicas.configs[0], tmp_path / "backup")
        verify_backup(tmp_path / "backup")
        await network.replicas.replace_disk(0, tmp_path / "backup")
        await wait_for_state(network, 0, RecoveryState.CURRENT)
        holder = await network.add_contributor()
        for _ in range(2):
            await network.pay_turn(holder)
        summary = await archive_versions(*arguments, is_loss_accepted=True)
    assert (summary.version_count, len(summary.lost_keys)) == (8, 2)


@pytest.mark.parametrize("network", [3], indirect=True)
@pytest.mark.parametrize("was_catching_up", [False, True])
async def test_only_log_resumes_without_the_entry_that_archived_its_versions(
    network, tmp_path, monkeypatch, was_catching_up
):
    last_index, replicas = (await network.synchronize()).ledger_index, network.replicas
    for actor in (network.validator, *network.holders):  # They would see the lost entries.
        await actor.stop_polling()
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        for replica_id in range(3):
            await wait_for_files(network, replica_id, (4, 5), checkpoints=(4,))
        shutil.rmtree(tmp_path / "store" / "0" / "v1")
        if was_catching_up:

            async def ignore_applied_url(fallback):
                pass

            monkeypatch.setattr(ArchiveFallback, "run", ignore_applied_url)
            await replicas.replace_disk(0)
            await wait_for_state(network, 0, RecoveryState.CURRENT)
        for replica_id in range(3):
            await replicas.stop_replica(replica_id)
            replicas.configs[replica_id].write_counter_file.unlink()
        for replica_id in (1, 2):
            shutil.rmtree(network.get_data_directory(replica_id).root)
        with read_log(path := network.get_data_directory(0).log_path) as (hard_state, entries):
            prefix = list(entries)[:last_index]
        hard_state = HardState(hard_state.term, commit_index=last_index, release_index=last_index)
        install_database(build_database(path, hard_state, prefix), path)
        for replica_id in range(3):
            replicas.start_replica(replica_id, is_loss_accepted=replica_id == 0)
        for replica_id in range(3):
            await wait_for_state(network, replica_id, RecoveryState.CURRENT)
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        assert (await client.get_network()).archive is None
        weights = await download_weights(client, network.versions[3], tmp_path / "weights")
    assert weights.compute_hash() == network.versions[3].weights_hash


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_undone_revert_without_weights_needs_no_answer_from_a_dead_peer(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    for version in (2, 1):
        await network.client.submit_request(network.operator.key, RevertVersion(version, "Test"))
    await network.synchronize()
    for replica_id in (2, 0):
        await network.replicas.stop_replica(replica_id)
    network.replicas.start_replica(0)
    await wait_for_state(network, 0, RecoveryState.CURRENT)


@pytest.mark.parametrize("has_child", [False, True])
def test_undone_revert_is_optional_only_without_a_child(has_child):
    versions = [Version(0, None, "a"), Version(1, 0, "b", 1), Version(2, 1, "c", 2)]
    versions += [
        revert := Version(3, 2, "b", restored_version=1),
        *[Version(4, 3, "d", 3, (BlobReference("e" * 64, 1),))] * has_child,
    ]
    versions.append(head := Version(len(versions), len(versions) - 1, "a", restored_version=0))
    assert is_optional_checkpoint(revert, head, versions.__getitem__, 2) != has_child
