"""A hung disk ends the leader's term, so a member must not be able to simulate one."""

import asyncio
import threading
from unittest.mock import Mock

import pytest

from mirelay.protocol.api import UploadDeclaration
from mirelay.replica.routes.uploads import UploadApi
from tests.deterministic.network_definition import create_blob

COMMIT_DURATION_S = 0.6


@pytest.mark.parametrize(("size_bytes", "is_hung"), [(1000, True), (200_000_000, False)])
async def test_disk_timeout_grows_with_the_segment_that_is_synced(monkeypatch, size_bytes, is_hung):
    monkeypatch.setattr("mirelay.replica.routes.uploads._HUNG_DISK_S", 0.5)
    runtime, blobs, is_committed = Mock(), Mock(), threading.Event()
    runtime.core.inventory.is_stored.return_value = False
    runtime.core.inventory.has_hash.return_value = False
    blobs.get_path().stat().st_size = size_bytes
    loop = asyncio.get_running_loop()

    def commit_partial(blob_hash, partial_name):
        loop.call_soon_threadsafe(loop.call_later, COMMIT_DURATION_S, is_committed.set)
        is_committed.wait()

    blobs.commit_partial = commit_partial
    declaration = UploadDeclaration(1, 0, create_blob("segment", size_bytes))
    uploads = UploadApi(runtime, blobs, Mock(), Mock())
    assert await uploads._receive_chunk(declaration, size_bytes - 1, b"x") == size_bytes
    assert runtime.core.record_failed_upload.called is is_hung
