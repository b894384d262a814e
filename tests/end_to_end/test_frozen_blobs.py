"""Frozen blobs survive lost and corrupt copies, and reach clients from every source."""

import contextlib
import mmap
import shutil
from contextlib import AsyncExitStack
from dataclasses import replace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.exports import export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.operator.recovery.backup import create_backup, restore_backup, verify_backup
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.operator.stores.archive_copier import ArchiveCopier
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import Publisher
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tokens import encode_invite
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.storage.blobs import get_blob_path, has_file_hash
from mirelay.validator.lost_versions import LostVersions
from mirelay.validator.versions import RecentWeights, VersionReader
from mirelay.weights.snapshot import load_weights
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.frozen_blobs import damage_frozen_files
from tests.support.faults import flip_bit
from tests.support.models import create_specification, create_stub_model
from tests.support.networks import connect_network, run_cluster
from tests.support.object_stores import serve_directory
from tests.support.waiting import wait_until
from tests.weights.frozen_models import (
    HUB_FILE,
    assert_equal_tensors,
    create_frozen_weights,
    write_hub_file,
)

constants = pytest.importorskip("huggingface_hub.constants")


class MockHub:
    """Like the hub, it redirects to the file. It has none until `content` is set."""

    def __init__(self):
        self.content, self.offsets = None, []

    async def redirect_request(self, request):
        raise web.HTTPNotFound if self.content is None else web.HTTPFound("/file")

    async def serve_file(self, request):
        self.offsets.append(offset := request.http_range.start or 0)
        return web.Response(body=self.content[offset:], status=206 if offset else 200)


@pytest.fixture
async def start_network(tmp_path, monkeypatch):
    """The operator's cache has `HUB_FILE` only while the network is created."""
    hub, app = MockHub(), web.Application()
    app.router.add_get(f"/owner/model/{HUB_FILE.revision}/{HUB_FILE.name}", hub.redirect_request)
    app.router.add_get("/file", hub.serve_file)
    async with TestServer(app, host="127.0.0.1") as server, AsyncExitStack() as stack:
        template = f"{server.make_url('')}/{{repo_id}}/{{revision}}/{{filename}}"
        monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr(constants, "HF_HUB_OFFLINE", False)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "cache"))

        async def start_replicas(replica_count=1):
            model = replace(create_stub_model(), weights=create_frozen_weights())
            replicas = stack.enter_context(reserve_replicas(replica_count))
            checkpoint = write_hub_file(tmp_path / "cache").parent
            specification = create_specification(tmp_path, replicas, checkpoint=checkpoint)
            cluster = stack.enter_context(run_cluster(specification, model, tmp_path))
            shutil.rmtree(tmp_path / "cache")
            network = await stack.enter_async_context(connect_network(cluster, tmp_path))
            frozen_blobs = (await network.client.get_genesis()).frozen_blobs
            assert [item.hub_file for item in frozen_blobs] == [HUB_FILE, None]
            network.hub, network.blobs = hub, [item.blob for item in frozen_blobs]
            return network

        yield start_replicas


def list_blob_paths(network, replica_id):
    directory = network.get_data_directory(replica_id).blob_directory
    return [get_blob_path(directory, blob.hash) for blob in network.blobs]


async def wait_for_intact_blobs(network, replica_id):
    async def are_blobs_intact():
        return all(has_file_hash(path, path.name) for path in list_blob_paths(network, replica_id))

    await wait_until(are_blobs_intact)


async def check_new_client(network, directory):
    """Require the right frozen tensors, and return the number of downloaded bytes."""
    async with network.create_client() as client:
        weights = await WeightsSynchronizer(client, directory).get_weights(0)
    assert_equal_tensors(weights.frozen, create_frozen_weights().frozen)
    return client.link.downlink.total_bytes


@pytest.mark.slow
async def test_replicas_repair_corrupt_and_lost_blobs_and_an_empty_disk(start_network):
    network = await start_network(3)
    cluster, holder = network.cluster, await network.add_contributor()
    await network.pay_turn(holder)
    for corrupt_path, lost_path in zip(
        *(list_blob_paths(network, index) for index in (0, 1)), strict=True
    ):
        flip_bit(corrupt_path)
        lost_path.unlink()
    await network.check_weights(0)  # A request detects the damage, and the scrubber the loss.
    for replica_id in (0, 1):
        await wait_for_intact_blobs(network, replica_id)
    cluster.kill_node(Role.REPLICA, 2)  # It has the last of the original copies.
    shutil.rmtree(network.get_data_directory(2).root)
    cluster.start_node(Role.REPLICA, 2)
    await wait_for_intact_blobs(network, 2)
    await network.pay_turn(await network.add_contributor())
    for replica_id in range(3):
        await network.check_weights(replica_id)


@pytest.mark.parametrize("keeps_stamp", [False, True])
async def test_running_client_repairs_its_mapped_weights(
    start_network, tmp_path, monkeypatch, keeps_stamp
):
    network, expected = await start_network(), create_frozen_weights().frozen
    synchronizer = WeightsSynchronizer(network.client, tmp_path / "weights")
    weights = await synchronizer.get_weights(0)
    damage_frozen_files(tmp_path / "weights", keeps_stamp)
    with pytest.raises(AssertionError):
        assert_equal_tensors(weights.frozen, expected)
    if keeps_stamp:
        monkeypatch.setattr(
            "mirelay.client.frozen_blobs._VERIFICATION_INTERVAL_S", -1, raising=False
        )
    await synchronizer.get_weights(0)
    assert_equal_tensors(weights.frozen, expected)


async def test_validator_repairs_the_weights_of_a_cached_version(start_network, tmp_path):
    """F1935: a gate's parent is always cached."""
    client = (await start_network()).client
    arguments = RecentWeights(1 << 20), LostVersions(client)
    reader = VersionReader(client, tmp_path / "weights", *arguments, updates_recent=True)
    weights_hash = (await client.get_head()).weights_hash
    await reader.get_weights(0, weights_hash)
    damage_frozen_files(tmp_path / "weights", keeps_stamp=False)
    _, weights = await reader.get_weights(0, weights_hash)
    assert_equal_tensors(weights.frozen, create_frozen_weights().frozen)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1151: verified every 10 minutes")
async def test_silent_damage_is_repaired_before_the_next_use(start_network, tmp_path):
    synchronizer = WeightsSynchronizer((await start_network()).client, tmp_path / "weights")
    await synchronizer.get_weights(0)
    damage_frozen_files(tmp_path / "weights", keeps_stamp=True)
    assert_equal_tensors((await synchronizer.get_weights(0)).frozen, create_frozen_weights().frozen)


async def test_replica_serves_no_damage_from_after_its_verification(start_network):
    """F2175. A write to a dirty mapped page changes no stamp, unless a writeback intervenes."""
    network, route = await start_network(), "/v1/versions/0/weights"
    path = max(list_blob_paths(network, 0), key=lambda item: item.stat().st_size)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        content[len(content) // 2] = content[len(content) // 2]
        expected = (await network.fetch_raw(0, route)).body
        content[len(content) // 2] ^= 1
        with contextlib.suppress(aiohttp.ClientPayloadError):
            response = await network.send_raw(0, "GET", route)
            is_intact = response.body == expected
            assert response.status == 503 or is_intact
        content[len(content) // 2] ^= 1
    assert (await network.fetch_raw(0, route)).body == expected


async def test_backup_verifies_and_restores_the_blobs(start_network, tmp_path):
    network, backup = await start_network(), DataDirectory(tmp_path / "backup")
    await network.validator.stop_polling()
    network.cluster.kill_node(Role.REPLICA, 0)
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    create_backup(config, backup.root)
    flip_bit(get_blob_path(backup.blob_directory, network.blobs[0].hash))
    with pytest.raises(BackupError, match=network.blobs[0].hash):
        verify_backup(backup.root)
    create_backup(config, backup.root)
    shutil.rmtree(config.data_directory)
    restore_backup(backup.root, config)
    assert all(has_file_hash(path, path.name) for path in list_blob_paths(network, 0))


async def test_route_and_export_give_the_whole_model(start_network, tmp_path):
    network = await start_network()
    await network.pay_turn(await network.add_contributor())
    export = await export_model(network.client, path := tmp_path / "export.safetensors", 1)
    assert_equal_tensors(load_weights(path).frozen, create_frozen_weights().frozen)
    route, content = "/v1/versions/1/weights", path.read_bytes()
    assert (await network.fetch_raw(0, route)).body == content
    for start in range(5, len(content), 100_003):
        headers = {"Range": f"bytes={start}-{start + 100_002}"}
        response = await network.send_raw(0, "GET", route, headers)
        assert (response.status, response.body) == (206, content[start : start + 100_003])
    path.write_bytes((await network.fetch_raw(0, f"{route}/{export.weights_hash}")).body)
    snapshot = load_weights(path)
    assert (snapshot.frozen, snapshot.compute_hash()) == ({}, export.weights_hash)


async def test_client_reuses_only_intact_local_copies(start_network, tmp_path):
    network, directory = await start_network(), tmp_path / "client"
    size_bytes, copy_path = (
        network.blobs[0].size_bytes,
        directory / f"{network.blobs[0].hash}.frozen",
    )
    cached_path = write_hub_file(tmp_path / "cache", revision="b" * 40)
    assert await check_new_client(network, directory) < size_bytes
    assert not copy_path.exists()
    for corrupt_path in (cached_path, copy_path):
        flip_bit(corrupt_path)
        assert await check_new_client(network, directory) == size_bytes
    assert await check_new_client(network, directory) == 0
    assert cached_path.exists()


async def test_new_process_reads_the_hub_cache(start_network, tmp_path, monkeypatch):
    network, path = await start_network(), tmp_path / "export.safetensors"
    write_hub_file(tmp_path / "cache")
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    list_blob_paths(network, 0)[0].unlink()
    arguments = "--version", "0", "--invite", encode_invite(network.invite), "-o", path
    assert (await run_mirelay_process("model", "export", *arguments))[0] == 0
    assert_equal_tensors(load_weights(path).frozen, create_frozen_weights().frozen)


async def test_download_resumes_on_the_hub_and_survives_its_wrong_bytes(start_network, tmp_path):
    network = await start_network()
    hub, content = network.hub, list_blob_paths(network, 0)[0].read_bytes()
    for name, hub.content, expected_offsets in (
        ("intact", content, [1000]),
        ("corrupt", content[::-1], [1000, 0]),
        ("absent", None, []),
    ):
        (directory := tmp_path / name).mkdir()
        (directory / f"{network.blobs[0].hash}.frozen.partial").write_bytes(content[:1000])
        hub.offsets.clear()
        byte_count = await check_new_client(network, directory)
        assert hub.offsets == expected_offsets
        assert (byte_count < 2 * len(content)) == (name != "corrupt")


@pytest.mark.parametrize("is_archive", [False, True])
async def test_store_supplies_blobs_that_no_replica_has(
    start_network, tmp_path, monkeypatch, is_archive
):
    network = await start_network()
    async with serve_directory(tmp_path / "store", monkeypatch) as (location, url):
        if is_archive:
            copier = ArchiveCopier(network.client, {ObjectStore(location): {}}, 0)
            await copier.copy_checkpoint(*await network.client.get_versions(0))
        else:
            async with network.create_client() as client:
                await Publisher(client, ObjectStore(location), tmp_path / "cache").publish_head()
        await network.operator.set_mirrors((url,))
        for path in list_blob_paths(network, 0):
            path.unlink()
        await check_new_client(network, tmp_path / "client")
