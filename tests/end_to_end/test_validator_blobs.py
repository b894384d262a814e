"""Metrics and inverses are stored like the segments of turns."""

import shutil

import numpy as np
import pytest

from mirelay.client.exports import export_model
from mirelay.client.metric_files import MetricFiles
from mirelay.client.mirrors import get_blob_key
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import upload_segment
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import Publisher
from mirelay.protocol.api import NO_TURN_ID
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.blobs import get_blob_path
from mirelay.weights.snapshot import load_weights
from tests.support.averages import compute_expected_average
from tests.support.commands import run_mirelay_json, run_mirelay_process

pytestmark = pytest.mark.slow


async def erase_leader(network):
    """Return its id once it has recovered from an empty disk."""
    cluster = network.cluster
    replica_id = await cluster.wait_until_serving()
    cluster.kill_node(Role.REPLICA, replica_id)
    shutil.rmtree(network.get_data_directory(replica_id).root)
    cluster.start_node(Role.REPLICA, replica_id)
    await network.synchronize()
    return replica_id


def is_backed_up(network, replica_id, blob):
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, replica_id)
    run_mirelay_json("backup", "create", "--offline", config_path, network.directory / "backup")
    directory = DataDirectory(network.directory / "backup").blob_directory
    return get_blob_path(directory, blob.hash).exists()


async def test_metrics_survive_a_lost_disk_and_reach_backups_and_mirrors(start_network, tmp_path):
    network = await start_network(3, window_ms=400)
    holder, client = await network.add_contributor(), network.client
    with pytest.raises(RequestError, match="Turn 0 does not exist"):
        await upload_segment(holder.client, holder.key, NO_TURN_ID, 0, b"not a validator's")
    for _ in range(4):
        await network.pay_turn(holder)
    terms_revision = holder.reply.terms_revision
    first = await network.validator.report_steering(1, b"first metric")
    await network.pay_turn(holder)
    assert holder.reply.terms_revision == terms_revision + 1
    for _ in range(3):
        await network.pay_turn(holder)
    await network.validator.report_steering(2, b"second metric")
    replica_id = await erase_leader(network)
    assert (await network.fetch_raw(replica_id, f"/v1/blobs/{first.hash}")).body == b"first metric"
    path = await MetricFiles(client, tmp_path / "metrics").fetch_metric(await client.get_steering())
    assert path.read_bytes() == b"second metric"
    assert is_backed_up(network, replica_id, first)
    mirror = ObjectStore(str(tmp_path / "mirror"))
    await Publisher(client, mirror, tmp_path / "cache").publish_head()
    assert await mirror.contains(get_blob_key(path.name))
    await network.audit_ledger()


async def test_inverse_survives_a_lost_disk_and_the_export_lacks_the_undone_delta(
    start_network, tmp_path
):
    network = await start_network(3, window_ms=400)
    holder, client = await network.add_contributor(), network.client
    for _ in range(4):
        await network.pay_turn(holder)
    arguments = "--explanation", "A backdoor.", "--directory", network.cluster.layout.directory
    exit_code, _, errors = await run_mirelay_process("network", "undo", 2, *arguments)
    assert exit_code == 0, errors
    network.cluster.kill_node(Role.REPLICA, leader_id := await network.cluster.wait_until_serving())
    network.cluster.start_node(Role.REPLICA, leader_id)
    await network.synchronize()
    await network.validator.report_undo(2, head_version=4)
    replica_id = await erase_leader(network)
    assert (await network.pay_turn(holder)).version == 6
    await network.check_weights(replica_id)
    (inverse,) = await client.get_versions(5, 1)
    assert is_backed_up(network, replica_id, inverse.segments[0])
    synchronizer = WeightsSynchronizer(client, tmp_path / "weights")
    values = np.stack([(await synchronizer.get_weights(item)).parameters for item in range(7)])
    delta = values[2] - values[1]
    values[2:5] -= delta
    await export_model(client, path := tmp_path / "model")
    error = load_weights(path).parameters - compute_expected_average(values[1:])
    assert np.linalg.norm(error) < 0.02 * np.linalg.norm(delta)
    await network.audit_ledger()
