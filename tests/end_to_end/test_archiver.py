"""The archive policy and its service. The fixture's checkpoints are two versions apart."""

import asyncio
import shutil
from contextlib import asynccontextmanager, suppress

import pytest

from mirelay.client.mirrors import get_blob_key
from mirelay.operator.configuration.layout import SIGNING_KEY_FILE
from mirelay.operator.stores import archiver, publishing
from mirelay.operator.stores.archiver import PolicyError, create_archiver, run_archiver
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.protocol.commands import ArchiveVersions
from mirelay.protocol.records import Archive, ArchivePolicy
from mirelay.protocol.signing import SigningKey
from mirelay.storage.keys import load_key
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive import wait_for_files
from tests.support.object_stores import list_copies, serve_archive
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow
network = shared_archive.network


@pytest.fixture
async def locations(tmp_path, monkeypatch):
    monkeypatch.setattr(publishing, "_RETRY_DELAY_S", 0.05)
    for name in ("_POLL_INTERVAL_S", "_MAX_SCRUB_INTERVAL_S"):
        monkeypatch.setattr(archiver, name, 0.05)
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        yield {url: store.location for url, store in stores.items()}


@asynccontextmanager
async def run_policy(network, locations, directory):
    await create_archiver(network.operator, locations, 1, directory)
    task = asyncio.create_task(run_archiver(directory))
    try:
        yield task
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError, PolicyError):
            await task


async def pay_turns(network, count):
    for _ in range(count):
        await network.pay_turn(network.holders[-1])
    network.versions = await network.client.get_versions(0)


async def wait_for_log(caplog, text):
    async def count_records():
        return caplog.text.count(text)

    await wait_until(count_records, lambda count: count >= 2)  # The second proves a retry.


def list_segment_copies(network, directory, version):
    return list_copies(directory, get_blob_key(network.versions[version].segments[0].hash))


async def test_versions_move_without_a_further_command(network, locations, tmp_path):
    async with run_policy(network, locations, tmp_path / "archiver"):
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        await pay_turns(network, 4)
        await wait_for_files(network, 0, (8, 9), checkpoints=(8,))
    await network.check_weights(0)
    await network.audit_ledger()


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("fault", ["unavailable", "corrupt", "discarded"])
async def test_failing_store_delays_only_the_archive(
    network, locations, tmp_path, monkeypatch, caplog, index, fault
):
    location, upload_object = list(locations.values())[index], ObjectStore.upload_object

    async def upload_with_fault(store, key, source):
        if store.location != location or "blobs" not in key:
            await upload_object(store, key, source)
        elif fault == "unavailable":
            raise OSError("status 503")
        elif fault == "corrupt":
            content = source if isinstance(source, bytes) else source.read_bytes()
            await upload_object(store, key, bytes(len(content)))

    monkeypatch.setattr(ObjectStore, "upload_object", upload_with_fault)
    async with run_policy(network, locations, tmp_path / "archiver"):
        await wait_for_log(caplog, "Archiving is delayed")
        await pay_turns(network, 2)
        assert (await network.client.get_network()).archive is None
        monkeypatch.setattr(ObjectStore, "upload_object", upload_object)
        await wait_for_files(network, 0, (6, 7), checkpoints=(6,))
    shutil.rmtree(tmp_path / "store" / str(1 - index) / "v1")
    await network.check_weights(0)


async def test_erased_store_is_repaired_and_a_lost_file_ends_archiving(
    network, locations, tmp_path, caplog
):
    async with run_policy(network, locations, tmp_path / "archiver"):
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        copies = [list_segment_copies(network, tmp_path / "store", n) for n in (1, 2, 3)]
        (tmp_path / "store/1/v1").rename(tmp_path / "erased")

        async def has_all_copies():
            return all(path.exists() for paths in copies for path in paths)

        await wait_until(has_all_copies)
        content = copies[0][0].read_bytes()

        async def delete_copies():  # Repeatedly, because a repair may be in progress.
            for path in copies[0]:
                path.unlink(missing_ok=True)
            return "No store has an intact copy" in caplog.text

        await wait_until(delete_copies)
        await pay_turns(network, 2)
        await wait_for_log(caplog, "missing or corrupt in both stores")
        assert (await network.client.get_network()).archive.version_count == 4
        copies[0][1].write_bytes(content)
        await wait_for_files(network, 0, (6, 7), checkpoints=(6,))
    await network.check_weights(0)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_start_or_repair_finds_every_deleted_file_without_a_pause(
    network, locations, tmp_path, is_restarted
):
    await create_archiver(network.operator, locations, 1, tmp_path / "archiver")
    key = load_key(tmp_path / "archiver" / SIGNING_KEY_FILE)
    service = archiver.Archiver(network.client, key, tuple(map(ObjectStore, locations.values())))
    while not await service.extend_archive():
        pass
    paths = [list_segment_copies(network, tmp_path / "store", number)[1] for number in (1, 3)]
    for path in paths:
        path.unlink()
    if not is_restarted:  # The intact version 0 then comes between versions 3 and 1.
        service._scrub_position, service._urgent_wrap_count = 3, 0
    while not await service.scrub_next_version():
        pass
    assert all(path.exists() for path in paths)


async def test_new_policy_ends_the_old_service_and_moves_the_archive(
    network, locations, tmp_path, monkeypatch
):
    async with (
        run_policy(network, locations, tmp_path / "archiver") as old_task,
        serve_archive(tmp_path / "new", monkeypatch) as stores,
    ):
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        new_locations = {url: store.location for url, store in stores.items()}
        async with run_policy(network, new_locations, tmp_path / "successor"):
            with pytest.raises(PolicyError, match="does not name the key"):
                await old_task
            await wait_until(
                network.client.get_network, lambda item: item.archive.urls == tuple(stores)
            )
        for path in list_copies(tmp_path / "store", "v1"):
            shutil.rmtree(path)
        await network.check_weights(0)


async def test_archiver_has_no_quota_of_ledger_writes(network):
    key, urls = SigningKey.generate(), ("http://127.0.0.1/first", "http://127.0.0.1/second")
    await network.operator.set_archive_policy(ArchivePolicy(urls, 1, key.public_key))
    for _ in range(128):  # An account's quota would then admit one request a minute.
        request = ArchiveVersions(Archive(urls[0], 2, urls[1]), 0)
        await network.client.submit_request(key, request, timeout_s=30)
    assert (await network.client.get_network()).archive.version_count == 2


async def test_commands_set_and_clear_the_policy(network, tmp_path):
    directory = ("--directory", network.cluster.layout.directory)
    urls, output = ("http://127.0.0.1/first", "http://127.0.0.1/second"), tmp_path / "archiver"
    stores = (tmp_path / "0", "--url", urls[0], tmp_path / "1", "--url", urls[1])
    arguments = ("mirror", "set-policy", *stores, "--keep", 500, "--output", output, *directory)
    code, _, error = await run_mirelay_process(*arguments)
    assert code == 0, error
    policy = (await network.client.get_network()).archive_policy
    assert (policy.urls, policy.keep_count) == (urls, 500)
    assert "never overwritten" in (await run_mirelay_process(*arguments))[2]
    assert (await network.client.get_network()).archive_policy == policy
    code, _, error = await run_mirelay_process("mirror", "run", output)
    assert (code, "are not independent stores" in error) == (1, True)
    assert (await run_mirelay_process("mirror", "clear-policy", *directory))[0] == 0
    assert (await network.client.get_network()).archive_policy is None
