"""A replica with an empty or far older log copies a peer's state. No archive URL is reachable."""

import asyncio
import logging
import shutil
from collections import Counter
from contextlib import AsyncExitStack, closing, suppress

import msgspec
import pytest

from benchmarks.aged_network import write_aged_network
from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import NO_PROCESS_NONCE, Entry, Rejoin
from mirelay.protocol.api import RecoveryState
from mirelay.protocol.commands import FundPool
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica import append_filter
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.server import run_replica
from mirelay.replica.transfer import receiver, source
from mirelay.replica.transfer.messages import encode_frame
from mirelay.replica.transfer.receiver import RestartRequiredError, TransferReceiver
from mirelay.replica.transfer.source import TransferSource
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.cluster.processes import reserve_ports
from mirelay.storage.blobs import BlobStore
from mirelay.weights.snapshot import load_weights
from tests.support.models import create_specification, create_stub_model
from tests.support.networks import connect_network
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow

VERSION_COUNT = 180  # Of which 128 are archived.


@pytest.fixture
async def stack():
    async with AsyncExitStack() as stack:
        yield stack


async def create_cluster(stack, directory, version_count):
    specification = create_specification(directory, stack.enter_context(reserve_replicas(3)))
    urls = [f"http://127.0.0.1:{port}" for port in stack.enter_context(reserve_ports(2))]
    arguments = directory, specification, create_stub_model(8), version_count, 32, urls
    return stack.enter_context(
        LocalCluster(await asyncio.to_thread(write_aged_network, *arguments))
    )


def get_directory(cluster, replica_id):
    return DataDirectory(cluster.layout.get_data_directory(Role.REPLICA, replica_id))


async def wait_until_current(network, replica_id):
    async def is_current():
        with suppress(OSError):
            status = await network.client.get_replica_status(replica_id)
            return status.recovery_state is RecoveryState.CURRENT

    await wait_until(is_current)


async def check_replica(network, replica_id):
    """Its old entries, its state and the head's weights equal those of a peer."""
    await wait_until_current(network, replica_id)
    head = await network.client.get_head()
    for path in ("/v1/ledger?start=1&count=500", "/v1/versions?start=100", "/v1/turns/7"):
        response = await network.fetch_raw(replica_id, path)
        assert response.status == 200
        assert response == await network.fetch_raw((replica_id + 1) % 3, path)
    response = await network.fetch_raw(replica_id, f"/v1/versions/{head.version}/weights")
    (path := network.directory / "head.safetensors").write_bytes(response.body)
    assert load_weights(path).compute_hash() == head.weights_hash
    assert not network.get_data_directory(replica_id).transfer_directory.exists()


async def test_empty_process_copies_a_follower_and_then_replaces_the_leader(stack, tmp_path):
    cluster = await create_cluster(stack, tmp_path, 900)
    cluster.start_nodes(Role.REPLICA)
    network = await stack.enter_async_context(connect_network(cluster, tmp_path))
    empty_id = (await cluster.wait_until_serving() + 1) % 3
    cluster.kill_node(Role.REPLICA, empty_id)
    shutil.rmtree(get_directory(cluster, empty_id).root)
    cluster.start_node(Role.REPLICA, empty_id)
    await check_replica(network, empty_id)
    assert (
        "Installed the state and the log"
        in cluster.get_log_path(Role.REPLICA, empty_id).read_text()
    )
    cluster.kill_node(Role.REPLICA, (empty_id - 1) % 3)
    assert (await network.pay_turn(await network.add_contributor())).version == 901
    await network.audit_ledger()


async def test_added_replica_copies_the_state_before_it_votes(stack, tmp_path):
    cluster = await create_cluster(stack, tmp_path, 900)
    cluster.start_nodes(Role.REPLICA)
    network = await stack.enter_async_context(connect_network(cluster, tmp_path))
    new_id = await cluster.add_replica(*stack.enter_context(reserve_replicas(1)))
    assert "Installed the state" in cluster.get_log_path(Role.REPLICA, new_id).read_text()
    cluster.kill_node(Role.REPLICA, 0)
    assert (await network.pay_turn(await network.add_contributor())).version == 901


class Replicas:
    """They run in this process, so that a test can make a source fail at an exact point."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.tasks = {}
        self.transfer_counts = Counter()
        self.applied_counts = Counter()

    def start_replica(self, replica_id):
        self.applied_counts[replica_id] = 0
        self.tasks[replica_id] = asyncio.create_task(self._run_replica(replica_id))

    async def stop_replica(self, replica_id):
        (task := self.tasks.pop(replica_id)).cancel()
        with suppress(asyncio.CancelledError):
            await task

    async def stop_replicas(self):
        for replica_id in list(self.tasks):
            await self.stop_replica(replica_id)

    async def restart_empty(self, replica_id):
        await self.stop_replica(replica_id)
        shutil.rmtree(get_directory(self.cluster, replica_id).root)
        self.start_replica(replica_id)

    async def connect_network(self, stack):
        for replica_id in range(3):
            self.start_replica(replica_id)
        directory = self.cluster.layout.directory.parent
        network = await stack.enter_async_context(connect_network(self.cluster, directory))
        for replica_id in range(3):
            await wait_until_current(network, replica_id)
        return network

    async def _run_replica(self, replica_id):
        path = self.cluster.layout.get_config_path(Role.REPLICA, replica_id)
        while True:
            with suppress(RestartRequiredError):
                await run_replica(load_config(path, ReplicaConfig))
            self.transfer_counts[replica_id] += 1


@pytest.fixture
async def replicas(stack, tmp_path, monkeypatch, caplog):
    caplog.set_level(logging.INFO, "mirelay.replica")
    replicas = Replicas(cluster := await create_cluster(stack, tmp_path, VERSION_COUNT))
    apply_entry = ReplicaCore._apply_entry

    def count_entry(core, entry):
        replicas.applied_counts[core.peers.replica_id] += 1
        return apply_entry(core, entry)

    monkeypatch.setattr(ReplicaCore, "_apply_entry", count_entry)
    monkeypatch.setattr(cluster, "wait_until_serving", lambda: asyncio.sleep(0, result=0))
    monkeypatch.setattr(append_filter, "MIN_TRANSFER_ENTRY_COUNT", 300)
    monkeypatch.setattr(receiver, "_MIN_RETRY_DELAY_S", 0)  # An election can fail an attempt.
    monkeypatch.setattr(receiver, "_STAGED_BATCH_BYTES", 1)
    monkeypatch.setattr(source, "_BLOB_FRAME_BYTES", 200)
    stack.push_async_callback(replicas.stop_replicas)
    return replicas


async def get_follower_id(network):
    status = await wait_until(
        lambda: network.client.get_replica_status(0), lambda status: status.leader_id is not None
    )
    return (status.leader_id + 1) % 3


@pytest.mark.parametrize("fault", ["disconnection", "flipped_bit"])
async def test_each_part_continues_at_another_peer(stack, replicas, monkeypatch, caplog, fault):
    network, send_frame = await replicas.connect_network(stack), TransferSource._send_frame
    select_frames, frame_counts, part_names = TransferSource._select_frames, Counter(), {}

    def record_part(self, body):
        frames = select_frames(self, body)
        part_names[asyncio.current_task()] = frames.__name__
        return frames

    async def fail_third_frame(self, response, body):
        frame_counts[name := part_names[asyncio.current_task()]] += bool(body)
        if not body or frame_counts[name] != 3:
            await send_frame(self, response, body)
        elif fault == "flipped_bit":
            await response.write(encode_frame(body)[:-1] + bytes([body[-1] ^ 1]))
        else:
            raise ConnectionResetError

    monkeypatch.setattr(TransferSource, "_select_frames", record_part)
    monkeypatch.setattr(TransferSource, "_send_frame", fail_third_frame)
    await replicas.restart_empty(empty_id := await get_follower_id(network))
    await check_replica(network, empty_id)
    for part_name in ("state", "log", "blobs"):
        assert f"does not supply the {part_name}" in caplog.text
    assert replicas.transfer_counts == {empty_id: 1}


async def test_follower_is_the_source_and_nothing_is_replayed(stack, replicas, monkeypatch):
    network, ask_peers = await replicas.connect_network(stack), TransferReceiver._ask_peers
    asked_leaders = []

    async def record_first_peer(self, part_name, download):
        leader_id, peer_ids = self._core.node.leader_id, []
        result = await ask_peers(self, part_name, lambda i: peer_ids.append(i) or download(i))
        asked_leaders.append(peer_ids[0] == leader_id)
        return result

    monkeypatch.setattr(TransferReceiver, "_ask_peers", record_first_peer)
    monkeypatch.setattr(receiver, "_CONNECTION_WAIT_S", TIMEOUT_S)
    await replicas.restart_empty(empty_id := await get_follower_id(network))
    await check_replica(network, empty_id)
    assert asked_leaders[0] is False
    assert replicas.applied_counts[empty_id] < 5 * VERSION_COUNT / 2


async def test_corrupt_blob_of_the_source_is_not_stored(stack, replicas, monkeypatch):
    network, read_range = await replicas.connect_network(stack), BlobStore.read_unverified_range
    [blob] = (await network.client.get_versions(VERSION_COUNT))[0].segments

    def corrupt_blob(store, blob_hash, *arguments):
        data = read_range(store, blob_hash, *arguments)
        return bytes(len(data)) if blob_hash == blob.hash else data

    monkeypatch.setattr(BlobStore, "read_unverified_range", corrupt_blob)
    await replicas.restart_empty(empty_id := await get_follower_id(network))
    await check_replica(network, empty_id)
    assert replicas.transfer_counts == {empty_id: 1}


async def test_state_that_the_leader_lacks_is_not_installed(stack, replicas, monkeypatch, caplog):
    """Consensus then replicates every entry, as from peers of another release."""
    network = await replicas.connect_network(stack)
    confirm_prefix = TransferReceiver._confirm_prefix

    async def confirm_other_history(self, prefix):
        tail = msgspec.structs.replace(prefix.tail, checksum=bytes(16))
        await confirm_prefix(self, msgspec.structs.replace(prefix, tail=tail))

    monkeypatch.setattr(TransferReceiver, "_confirm_prefix", confirm_other_history)
    monkeypatch.setattr(receiver, "_MIN_RETRY_DELAY_S", 1.0)
    await replicas.restart_empty(empty_id := await get_follower_id(network))
    await wait_until_current(network, empty_id)
    assert "no peer supplies the state" in caplog.text
    assert not replicas.transfer_counts


async def test_restart_during_the_download_keeps_its_blobs(stack, replicas, monkeypatch):
    network, download_blobs = (
        await replicas.connect_network(stack),
        TransferReceiver._download_blobs,
    )
    is_downloaded, missing_counts = asyncio.Event(), []

    async def stall_once(self, peer_id):
        is_stored = self._core.inventory.is_stored
        missing_counts.append(sum(not is_stored(blob) for blob in self._needed_blobs))
        await download_blobs(self, peer_id)
        if not is_downloaded.is_set():
            is_downloaded.set()
            await asyncio.Event().wait()

    monkeypatch.setattr(TransferReceiver, "_download_blobs", stall_once)
    await replicas.restart_empty(empty_id := await get_follower_id(network))
    await is_downloaded.wait()
    await network.client.submit_request(network.operator.key, FundPool(1))
    status = await network.client.get_replica_status(empty_id)
    assert (status.last_index, status.is_serving) == (0, False)
    await replicas.stop_replica(empty_id)
    replicas.start_replica(empty_id)
    await check_replica(network, empty_id)
    assert missing_counts[0] > 32 > missing_counts[-1]


async def test_old_disk_loses_its_conflicting_entries_first(stack, replicas):
    """Replica 2 has five uncommitted entries of term 2, where the others have term 3."""
    for replica_id in range(3):
        with closing(SqliteLogStore(get_directory(replicas.cluster, replica_id).log_path)) as log:
            hard_state = msgspec.structs.replace(log.load_hard_state(), term=3)
            entries = log.get_entries(101, log.get_last_index() + 1, 1 << 30)
            if replica_id == 2:
                hard_state = msgspec.structs.replace(hard_state, commit_index=100)
                entries = [Entry(101 + i, 2, Rejoin(2, NO_PROCESS_NONCE)) for i in range(5)]
            else:
                entries = [Entry(entry.index, 3, entry.payload) for entry in entries]
            log.write(LogWrite(hard_state, tuple(entries)))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 16)
        patch.setattr("mirelay.consensus.progress.MAX_WINDOW_BATCHES", 1)
        network = await replicas.connect_network(stack)
    await check_replica(network, 2)
    assert replicas.transfer_counts[2] >= 1


async def test_two_empty_replicas_copy_a_restored_leader(stack, replicas):
    """That leader commits and serves nothing until they have caught up."""
    get_directory(replicas.cluster, 0).restore_marker_path.touch()
    for replica_id in (1, 2):
        shutil.rmtree(get_directory(replicas.cluster, replica_id).root)
    network = await replicas.connect_network(stack)
    await check_replica(network, 1)
    assert replicas.transfer_counts == {1: 1, 2: 1}


async def test_replica_without_a_state_snapshot_copies_only_that(stack, replicas, monkeypatch):
    network, apply_entries = (
        await replicas.connect_network(stack),
        ReplicaCore._apply_committed_entries,
    )
    await replicas.stop_replica(replica_id := await get_follower_id(network))
    shutil.rmtree(get_directory(replicas.cluster, replica_id).state_snapshot_path)

    def stall_replay(core):
        return apply_entries(core) if core.applied_index else []

    monkeypatch.setattr(ReplicaCore, "_apply_committed_entries", stall_replay)
    replicas.start_replica(replica_id)
    await check_replica(network, replica_id)
    assert replicas.transfer_counts == {replica_id: 1}
