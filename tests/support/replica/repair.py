import asyncio
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.transfers import describe_blob
from mirelay.consensus.peers import PeerDirectory
from mirelay.protocol.api import UPLOADS_PATH, UploadPart
from mirelay.protocol.node_config import Peer
from mirelay.replica.blobs import collector, fetcher, scrubber
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.storage.blobs import BlobStore
from tests.support.waiting import TIMEOUT_S


class Host:
    """Stands in for both the runtime and the core."""

    def __init__(self, directory):
        self.core = self
        self.store = BlobStore(directory)
        self.inventory = BlobInventory({})
        self.held_blobs = []
        self.append_filter = SimpleNamespace(has_unfinished_transfer=False)
        self.peer_blobs = {}
        self.peer_uploads = []
        self.are_blobs_needed = asyncio.Event()
        self.fetched_sizes = []
        self.node = SimpleNamespace(
            leader_id=1, is_leader=False, record_fetched_bytes=self.fetched_sizes.append
        )
        self.health = SimpleNamespace(get_contact_ms=lambda peer_id: 1000 if peer_id == 1 else 0)
        self.transport = SimpleNamespace(is_connected=lambda peer_id: peer_id == 1)
        self.is_serving, self.has_needed_blobs = True, True
        self.record_stored_blob = self.inventory.record_stored
        self.record_lost_blob = self.inventory.record_lost

    def record_failed_fetch(self, blob):
        pass

    def list_reserved_hashes(self):
        return {blob.hash for blob in self.held_blobs}

    def is_blob_needed(self, blob):
        return not self.inventory.is_stored(blob)

    def add_peer_blob(self, data):
        blob = describe_blob(data)
        self.peer_blobs[blob.hash] = data
        return blob

    def add_stored_blob(self, data):
        self.store.put(data)
        self.inventory.record_stored(describe_blob(data))
        return describe_blob(data)

    async def serve_blob(self, request):
        if (data := self.peer_blobs.get(request.match_info["hash"])) is None:
            raise web.HTTPServiceUnavailable
        return web.Response(body=data[request.http_range])

    async def serve_uploads(self, request):
        await asyncio.sleep(0.01)  # The leader holds the poll.
        parts = [UploadPart(blob, 0, b"", is_stored=True) for blob in self.peer_uploads]
        return web.Response(body=msgspec.msgpack.encode(parts))

    async def run_until(self, condition):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition():
                self.are_blobs_needed.set()
                await asyncio.sleep(0.01)


@pytest.fixture
async def host(tmp_path, monkeypatch):
    monkeypatch.setattr(fetcher, "_FETCH_RETRY_DELAY_S", 0.01)
    monkeypatch.setattr(scrubber, "_SCRUB_INTERVAL_S", 0.01)
    monkeypatch.setattr(collector, "_COLLECTION_INTERVAL_S", 0.01)
    host, app = Host(tmp_path), web.Application()
    app.router.add_get("/v1/blobs/{hash}", host.serve_blob)
    app.router.add_post(UPLOADS_PATH, host.serve_uploads)
    async with TestServer(app) as server, aiohttp.ClientSession() as session:
        host.peers = PeerDirectory(0, [Peer(""), Peer(str(server.make_url("")))])
        host.repair = BlobRepair(host, host.store, session)
        task = asyncio.create_task(host.repair.run(is_protected=lambda blob_hash: False))
        yield host
        assert not task.done(), task.exception()
        task.cancel()
        await asyncio.wait([task])
