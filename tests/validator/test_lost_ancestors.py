"""A revert makes archived versions recent ancestors again, and the archive has lost some."""

import asyncio
import contextlib
import functools
import shutil
from unittest.mock import AsyncMock

import pytest

from mirelay.client import synchronizer
from mirelay.client.mirrors import get_blob_key
from mirelay.client.network_client import NetworkClient
from mirelay.ledger import lineage
from mirelay.ledger.rules import archives
from mirelay.operator.stores import archiving
from mirelay.replica.blobs import checkpoint_manager, collector
from mirelay.validator import connection
from mirelay.validator.delta_recorder import DeltaRecorder
from tests.contributor.network import BALANCE, run_network
from tests.support.gates import script_gate
from tests.support.object_stores import list_copies, serve_archive
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@contextlib.asynccontextmanager
async def run_archived_network(tmp_path, monkeypatch):
    """Yield a network without a validator, and an account. Of its 9 turns, 7 are archived."""
    for module in (lineage, archives, synchronizer):
        monkeypatch.setattr(module, "CHECKPOINT_INTERVAL", 4)
    monkeypatch.setattr(archiving, "MIN_KEPT_ANCESTOR_COUNT", 0)
    monkeypatch.setattr(collector, "_COLLECTION_INTERVAL_S", 0.5)
    monkeypatch.setattr(checkpoint_manager, "_CHECK_INTERVAL_S", 0.1)
    monkeypatch.setattr(connection, "NetworkClient", functools.partial(NetworkClient, timeout_s=3))
    script_gate(monkeypatch)
    async with (
        run_network(tmp_path, has_validator=False) as network,
        serve_archive(tmp_path / "store", monkeypatch) as stores,
    ):
        account = await network.create_account(balance=20 * BALANCE)
        async with network.run_validator():
            await network.contribute(account, network.create_options(32), turn_count=9)
            for turn_id in range(1, 10):
                await network.wait_for_turn(turn_id)
        shutil.rmtree(network.validator_config.data_directory)
        summary = await archiving.archive_versions(network.operator, stores, 1)
        assert summary.version_count == 8
        versions = await network.client.get_versions(0, 8)
        hashes = {blob.hash for record in versions for blob in record.segments}
        hashes.update(record.weights_hash for record in versions[1:])

        def list_archived_files():
            paths = (tmp_path / "network").glob("replica-0/data/**/*")
            return [path for path in paths if path.stem in hashes]

        await wait_until(lambda: asyncio.to_thread(list_archived_files), lambda paths: not paths)
        yield network, account


async def check_next_turn_is_audited(network, account):
    async with network.run_validator():
        (turn,) = await network.contribute(account, network.create_options(seed=1))
        assert turn.version == 11
        await network.wait_for_turn(turn.turn_id, lambda item: item.audit)


async def test_chain_advances_if_a_segment_before_a_checkpoint_is_lost(tmp_path, monkeypatch):
    async with run_archived_network(tmp_path, monkeypatch) as (network, account):
        (record,) = await network.client.get_versions(3, 1)
        key = get_blob_key(record.segments[0].hash)
        for path in list_copies(tmp_path / "store", key):
            path.unlink()
        await network.operator.revert_version(9, "Test")
        await check_next_turn_is_audited(network, account)


async def test_chain_advances_if_the_archive_is_lost_after_a_revert_into_it(tmp_path, monkeypatch):
    async with run_archived_network(tmp_path, monkeypatch) as (network, account):
        await network.operator.revert_version(7, "Test")
        pattern = f"replica-0/data/**/{(await network.client.get_head()).weights_hash}.*"
        await wait_until(
            lambda: asyncio.to_thread(list, (tmp_path / "network").glob(pattern)),
            lambda paths: any(path.parent.name == "checkpoints" for path in paths),
        )
        for path in list_copies(tmp_path / "store", "v1"):
            shutil.rmtree(path)
        await check_next_turn_is_audited(network, account)


async def test_undo_reads_versions_that_a_past_outage_made_lost(tmp_path, monkeypatch):
    """F1920. The retries of the recorder, which would also end the loss, do not run."""
    monkeypatch.setattr(DeltaRecorder, "retry_versions", AsyncMock(return_value=True))
    async with run_archived_network(tmp_path, monkeypatch) as (network, account):
        paths = list(list_copies(tmp_path / "store", "v1"))
        for path in paths:
            path.rename(path.with_name("offline"))
        async with network.run_validator():
            (turn,) = await network.contribute(account, network.create_options(seed=1))
            await network.wait_for_turn(turn.turn_id, lambda item: item.audit)
            for path in paths:
                path.with_name("offline").rename(path)
            await network.operator.undo_version(2, "Test")
            await wait_until(network.client.get_head, lambda head: head.version == 11)
