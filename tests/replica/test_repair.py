"""`BlobRepair` with a real store and inventory, and a peer that serves what the test chooses."""

import asyncio
import contextlib
import errno
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.transfers import describe_blob
from mirelay.consensus.peers import PeerDirectory
from mirelay.protocol.api import UploadPart
from mirelay.protocol.node_config import Peer
from mirelay.replica.blobs import fetcher, scrubber
from mirelay.replica.blobs.served_files import ServedFiles
from tests.support.replica.repair import host as host
from tests.support.waiting import TIMEOUT_S


async def test_unfetchable_blobs_starve_neither_new_entries_nor_later_repairs(host):
    host.inventory.add_names(1, [describe_blob(bytes([number])) for number in range(20)])
    later, held = host.add_peer_blob(b"later"), host.add_peer_blob(b"held")
    host.inventory.add_names(2, [later])
    host.held_blobs = [held]
    await host.run_until(lambda: all(map(host.inventory.is_stored, (later, held))))
    assert (host.inventory.missing_count, host.inventory.missing_bytes) == (20, 20)
    assert "no peer supplies" in host.repair.fetcher.fetch_error


async def test_blob_that_is_collected_after_its_verification_is_absent(host, monkeypatch):
    def verify_and_delete(store, blob_hash):
        is_intact = store.verify(blob_hash)
        store.delete(blob_hash)
        return is_intact

    monkeypatch.setattr(scrubber, "verify_file", verify_and_delete)
    host.store.put(b"released")
    files = ServedFiles(host, host.store, None, host.repair, None)
    assert await files.find_blob_file(describe_blob(b"released").hash) is None


async def test_prefetched_upload_is_kept_while_the_leader_lists_it(host):
    upload = host.add_peer_blob(b"upload")
    host.peer_uploads = [describe_blob(b"unavailable"), upload]
    await host.run_until(lambda: host.inventory.is_stored(upload))
    garbage = host.add_stored_blob(b"garbage")
    await host.run_until(lambda: not host.store.contains(garbage.hash))
    assert host.store.contains(upload.hash)
    host.peer_uploads = []
    await host.run_until(lambda: not host.store.contains(upload.hash))


async def test_fetch_waits_for_the_slow_handshake_of_a_connected_peer(host, monkeypatch):
    """F1083"""
    create_connection = aiohttp.TCPConnector._create_connection

    async def connect_slowly(*arguments):
        await asyncio.sleep(2.1)
        return await create_connection(*arguments)

    monkeypatch.setattr(aiohttp.TCPConnector, "_create_connection", connect_slowly)
    monkeypatch.setattr(aiohttp.TCPConnector, "_get", AsyncMock(return_value=None))  # No reuse.
    host.held_blobs = [blob := host.add_peer_blob(b"data")]
    await host.run_until(lambda: host.inventory.is_stored(blob))


async def test_time_slice_excludes_the_wait_for_the_response(host, monkeypatch):
    """F2183"""
    data, offsets, clock = bytes(range(100)), [], SimpleNamespace(time_s=0.0)
    monkeypatch.setattr(fetcher, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(fetcher, "_READ_TIMEOUT_S", 3600)

    async def serve_after_round_trips(request):
        offsets.append(request.http_range.start)
        clock.time_s += 4.8
        remainder, block_count = data[request.http_range], len(host.fetched_sizes)
        response = web.StreamResponse()
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            await response.write(remainder[:1])
            await host.run_until(lambda: len(host.fetched_sizes) > block_count)
            await response.write(remainder[1:])
        return response

    app = web.Application()
    app.router.add_get("/v1/blobs/{hash}", serve_after_round_trips)
    async with TestServer(app) as server:
        host.peers = PeerDirectory(0, [Peer(""), Peer(str(server.make_url("")))])
        host.held_blobs = [blob := describe_blob(data)]
        await host.run_until(lambda: host.inventory.is_stored(blob))
    assert offsets == [0]


@pytest.mark.parametrize("leader_id", [1, None])
async def test_fetch_leaves_a_silent_leader_at_its_election_timeout(host, monkeypatch, leader_id):
    monkeypatch.setattr(fetcher, "_READ_TIMEOUT_S", 3600)
    connections = []
    silent_server = await asyncio.start_server(lambda _, w: connections.append(w), "127.0.0.1", 0)
    async with silent_server:
        silent_peer = Peer(f"http://127.0.0.1:{silent_server.sockets[0].getsockname()[1]}")
        host.peers = PeerDirectory(0, [Peer(""), host.peers.get_peer(1), silent_peer])
        host.node.leader_id = 2
        host.held_blobs = [blob := host.add_peer_blob(b"data")]
        await host.run_until(lambda: connections)
        host.node.leader_id = leader_id
        await host.run_until(lambda: host.inventory.is_stored(blob))
        connections[0].close()


@pytest.mark.parametrize("has_other_copy", [True, False])
async def test_fetch_leaves_a_slow_leader_and_returns_only_if_needed(
    host, monkeypatch, has_other_copy
):
    monkeypatch.setattr(fetcher, "_INITIAL_TIME_SLICE_S", 0.02)
    monkeypatch.setattr(fetcher, "_READ_TIMEOUT_S", 3600)
    data = bytes(range(50)) * (10_000 if has_other_copy else 1)

    async def serve_slowly(request):
        response = web.StreamResponse()
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            for value in data[request.http_range]:
                await response.write(bytes([value]))
                await asyncio.sleep(0.01)
        return response

    app, failed_blobs = web.Application(), []
    app.router.add_get("/v1/blobs/{hash}", serve_slowly)
    async with TestServer(app) as server:
        slow_peer = Peer(str(server.make_url("")))
        host.peers = PeerDirectory(0, [Peer(""), host.peers.get_peer(1), slow_peer])
        host.node.leader_id, host.record_failed_fetch = 2, failed_blobs.append
        blob = host.add_peer_blob(data) if has_other_copy else describe_blob(data)
        host.held_blobs = [blob]
        await host.run_until(lambda: host.inventory.is_stored(blob))
    assert (sum(host.fetched_sizes), failed_blobs) == (len(data), [])


@pytest.mark.slow
async def test_slow_link_keeps_what_it_transfers(host, monkeypatch):
    """Bodies share one queue, and each needs longer than the initial timeout."""
    monkeypatch.setattr(fetcher, "_READ_TIMEOUT_S", 0.2)
    monkeypatch.setattr(fetcher, "_INITIAL_TIME_SLICE_S", 0.2)
    link, requests = asyncio.Lock(), []

    async def serve_through_link(request):
        requests.append(request)
        await (response := web.StreamResponse()).prepare(request)
        async with link:
            await asyncio.sleep(0.3)
        await response.write(host.peer_blobs[request.match_info["hash"]])
        return response

    app = web.Application()
    app.router.add_get("/v1/blobs/{hash}", serve_through_link)
    async with TestServer(app) as server:
        host.peers = PeerDirectory(0, [Peer(""), Peer(str(server.make_url("")))])
        blobs = [host.add_peer_blob(bytes([number])) for number in range(8)]
        host.inventory.add_names(1, blobs)
        await host.run_until(lambda: not host.inventory.missing_count or len(requests) > 16)
    assert not host.inventory.missing_count


async def test_full_disk_is_reported_and_the_blob_arrives_once_space_returns(host, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    blob = host.add_peer_blob(b"data")
    with monkeypatch.context() as patch:
        patch.setattr(host.store, "append_partial", fail_write)
        host.inventory.add_names(1, [blob])
        await host.run_until(lambda: host.repair.fetcher.fetch_error)
    assert "No space left on device" in host.repair.fetcher.fetch_error
    await host.run_until(lambda: host.inventory.acknowledgment_limit is None)
    assert host.store.read(blob.hash) == b"data"


async def test_blob_on_an_unreadable_sector_is_fetched_again(host, monkeypatch):
    blob, verify = host.add_stored_blob(b"data"), host.store.verify

    def fail_once(blob_hash):
        monkeypatch.setattr(host.store, "verify", verify)
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(host.store, "verify", fail_once)
    host.inventory.add_names(1, [host.add_peer_blob(b"data")])
    await host.run_until(lambda: host.repair.scrubber.progress.damaged_count)
    await host.run_until(lambda: host.inventory.is_stored(blob))
    assert host.store.read(blob.hash) == b"data"


async def test_collection_skips_blobs_that_are_named_held_or_being_written(host):
    named, held, busy, unused = (host.add_stored_blob(bytes([number])) for number in range(4))
    host.inventory.add_names(1, [named])
    host.held_blobs = [held]
    is_locked, is_released = threading.Event(), threading.Event()

    def hold_lock():
        with host.store.try_lock(busy.hash):
            is_locked.set()
            is_released.wait(TIMEOUT_S)

    threading.Thread(target=hold_lock).start()
    is_locked.wait()
    await host.run_until(lambda: not host.store.contains(unused.hash))
    assert host.store.contains(busy.hash)
    is_released.set()
    await host.run_until(lambda: not host.store.contains(busy.hash))
    assert set(host.store.list_sizes()) == {named.hash, held.hash}


async def test_fetch_resumes_after_aiohttp_reports_a_lost_connection_as_a_runtime_error(
    host, monkeypatch
):
    def fail_once(reader):
        patch.undo()
        raise RuntimeError("Connection closed.")

    with monkeypatch.context() as patch:
        patch.setattr(aiohttp.StreamReader, "iter_any", fail_once)
        host.held_blobs = [blob := host.add_peer_blob(b"data")]
        await host.run_until(lambda: host.inventory.is_stored(blob))
    assert host.store.read(blob.hash) == b"data"


@pytest.mark.parametrize("is_directory_deleted", [True, False])
async def test_deleted_blobs_count_as_missing_without_the_scrubber(
    host, monkeypatch, is_directory_deleted
):
    async def skip_blob(blob):
        return False

    monkeypatch.setattr(host.repair.scrubber, "_scrub_blob", skip_blob)
    blobs = [host.add_stored_blob(bytes([number])) for number in range(20)]
    host.inventory.add_names(1, blobs)
    for blob in blobs if is_directory_deleted else blobs[1:]:
        host.store.get_path(blob.hash).unlink()
    if is_directory_deleted:
        host.store.get_path(blobs[0].hash).parent.rmdir()
    await host.run_until(lambda: host.inventory.missing_count)
    assert host.inventory.missing_count == 19 + is_directory_deleted


async def test_entry_that_precedes_its_forwarded_upload_starts_no_download(host, monkeypatch):
    blob, is_sent = describe_blob(b"upload"), asyncio.Event()
    download = AsyncMock()

    async def poll_uploads(session, url, cursors):
        await is_sent.wait()
        is_sent.clear()
        return [UploadPart(blob, 0, b"upload", is_stored=False)]

    monkeypatch.setattr(fetcher, "_FIRST_PART_TIMEOUT_S", 3600)
    monkeypatch.setattr(fetcher, "poll_uploads", polls := AsyncMock(side_effect=poll_uploads))
    monkeypatch.setattr(host.repair.fetcher, "_download_blob", download)
    await host.run_until(lambda: polls.called)
    host.held_blobs = [blob]
    await host.run_until(lambda: host.repair.fetcher._awaited_upload[0] or download.called)
    is_sent.set()
    await host.run_until(lambda: host.inventory.is_stored(blob))
    assert not download.called
