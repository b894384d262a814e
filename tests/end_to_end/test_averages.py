"""The export is the running average of the lineage, whichever stored average it starts from."""

import asyncio
import shutil
from functools import partial

import numpy as np
import pytest

from mirelay.client import averages as client_averages
from mirelay.client.averages import AverageReader
from mirelay.client.exports import export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.operator.stores.archiving import archive_versions
from mirelay.protocol.averages import BiasRefit
from mirelay.protocol.commands import ReportEvaluation, RevertVersion
from mirelay.protocol.records import Evaluation
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.replica.blobs import averages as replica_averages
from mirelay.replica.blobs import checkpoint_manager, rebuilder, replay
from mirelay.storage.snapshots import get_snapshot_path
from mirelay.weights.snapshot import load_weights
from tests.support.averages import compute_expected_average
from tests.support.end_to_end.archive import network as network
from tests.support.end_to_end.archive import wait_for_files
from tests.support.faults import flip_bit
from tests.support.object_stores import serve_archive
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for module in (client_averages, replica_averages):
        monkeypatch.setattr(module, "CHECKPOINT_INTERVAL", 2)
    for name in ("_CHECK_INTERVAL_S", "_RETRY_DELAY_S", "_VERIFICATION_INTERVAL_S"):
        monkeypatch.setattr(replica_averages, name, 0.1)


async def wait_for_averages(network, versions):
    return await wait_until(
        network.client.get_averages, lambda items: [item.version for item in items] == versions
    )


async def check_export(network, directory, versions):
    """Compare the export with the definition, and return it."""
    await network.synchronize()
    synchronizer = WeightsSynchronizer(network.client, directory / "weights")
    values = [(await synchronizer.get_weights(item)).parameters for item in versions]
    export = await export_model(network.client, path := directory / "model")
    assert export.averaged_versions == versions
    expected = compute_expected_average(values)
    np.testing.assert_allclose(load_weights(path).parameters, expected, atol=1e-5)
    return export


async def revert_version(network, version):
    await network.client.submit_request(network.operator.key, RevertVersion(version, "A test."))


async def test_stored_average_saves_the_replay_and_changes_no_bit(network, tmp_path, monkeypatch):
    await wait_for_averages(network, [2, 4])
    export, versions = await check_export(network, tmp_path, (1, 2, 3, 4, 5)), []
    synchronizer = WeightsSynchronizer(network.client, tmp_path / "reader")

    async def read_weights(record):
        versions.append(record.version)
        return await synchronizer.get_weights(record.version)

    for interval, expected_versions in (2, [4, 5]), (128, [0, 1, 2, 3, 4, 5]):
        monkeypatch.setattr(client_averages, "CHECKPOINT_INTERVAL", interval)
        versions.clear()
        reader = AverageReader(network.client, synchronizer, tmp_path, read_weights)
        assert (await reader.get_average(5)).weights.compute_hash() == export.weights_hash
        assert versions == expected_versions


async def test_reverted_turns_leave_the_stored_averages(network, tmp_path):
    await wait_for_averages(network, [2, 4])
    await revert_version(network, 4)
    await wait_for_averages(network, [2])
    await check_export(network, tmp_path, (1, 2, 3))
    for _ in range(3):
        await network.pay_turn(network.holders[-1])
    (stored,) = await wait_for_averages(network, [8])
    assert stored.version_ranges == ((1, 3), (7, 8))
    await check_export(network, tmp_path, (1, 2, 3, 7, 8, 9))
    assert len(list(network.get_data_directory(0).average_directory.glob("*.safetensors"))) == 1


async def test_damaged_or_deleted_average_is_rebuilt_with_the_same_hash(network, tmp_path):
    items = await wait_for_averages(network, [2, 4])
    directory = network.get_data_directory(0).average_directory
    content = (path := get_snapshot_path(directory, items[-1].average_hash)).read_bytes()

    async def is_repaired():
        return path.exists() and path.read_bytes() == content

    flip_bit(path)
    await wait_until(is_repaired)
    shutil.rmtree(directory)
    await wait_until(is_repaired)
    await check_export(network, tmp_path, (1, 2, 3, 4, 5))


@pytest.mark.parametrize("is_archive_lost", [False, True])
async def test_deleted_average_needs_the_archive_or_restarts_after_it(
    network, tmp_path, monkeypatch, is_archive_lost
):
    await wait_for_averages(network, [2, 4])
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        await network.pay_turn(network.holders[-1])
        await wait_for_averages(network, [4, 6])
        await network.replicas.stop_replica(0)
        shutil.rmtree(network.get_data_directory(0).average_directory)
        for path in (tmp_path / "store").glob("*/v1") if is_archive_lost else ():
            shutil.rmtree(path)
        network.replicas.start_replica(0)
        await wait_for_averages(network, [6] if is_archive_lost else [4, 6])
        await check_export(network, tmp_path, (5, 6) if is_archive_lost else (1, 2, 3, 4, 5, 6))


async def test_export_has_the_bias_refit_until_a_revert(network, tmp_path):
    path, turn = tmp_path / "model", await network.client.get_turn(network.versions[4].turn_id)
    await export_model(network.client, path)
    expected = load_weights(path).parameters + np.tile(np.float32([0.5, -1]), 32 * 128)
    refit, evaluation = BiasRefit(4, "weight", (16, -32) * 32 * 128), Evaluation(4, 4, 1)
    await network.validator.send_request(
        ReportEvaluation(turn.turn_id, compute_subject_hash(turn), evaluation, bias_refit=refit)
    )
    await network.synchronize()
    await export_model(network.client, path)
    np.testing.assert_array_equal(load_weights(path).parameters, expected)
    await revert_version(network, 4)
    await check_export(network, tmp_path, (1, 2, 3))
    await network.audit_ledger()


@pytest.fixture
def decoded_turn_ids(monkeypatch):
    turn_ids, apply_segments = [], replay.apply_segments

    def record_turn(*arguments, turn_id, **keywords):
        turn_ids.append(turn_id)
        apply_segments(*arguments, turn_id=turn_id, **keywords)

    monkeypatch.setattr(replay, "apply_segments", record_turn)
    return turn_ids


async def test_one_pass_writes_the_average_and_the_checkpoint(decoded_turn_ids, network):
    await wait_for_averages(network, [2, 4])
    await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    assert decoded_turn_ids == [item.turn_id for item in network.versions[1:5]]


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_empty_replica_adopts_the_average_of_a_peer(network, tmp_path, monkeypatch):
    def read_items(replica_id):
        directory = network.get_data_directory(replica_id).average_directory
        return asyncio.to_thread(replica_averages.read_average_index, directory)

    for replica_id in range(3):
        items = await wait_until(partial(read_items, replica_id), lambda items: len(items) == 2)
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
    await network.replicas.replace_disk(0)  # The archive is unreachable, so it cannot replay.
    await wait_until(partial(read_items, 0), lambda adopted: adopted == items[-1:])
    path = f"/v1/averages/{items[-1].average_hash}"
    assert (await network.fetch_raw(0, path)).body == (await network.fetch_raw(1, path)).body


async def test_old_checkpoints_are_spaced_by_bytes(network, monkeypatch):
    monkeypatch.setattr(rebuilder, "_DENSE_VERSION_COUNT", 3)
    monkeypatch.setattr(rebuilder, "get_retention_interval", lambda genesis: 4)
    monkeypatch.setattr(checkpoint_manager, "_RESCAN_INTERVAL_S", 0)
    await network.replicas.stop_replica(0)
    network.replicas.start_replica(0)
    for _ in range(6):
        await network.pay_turn(network.holders[-1])
    network.versions = await network.client.get_versions(0)
    await wait_for_files(network, 0, range(12), checkpoints=(4, 8, 10))
    await network.check_weights(0)
