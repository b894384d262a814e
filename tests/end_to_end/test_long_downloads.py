"""A replica completes a download of weights however long it takes, if it makes progress."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client import mirrors
from mirelay.protocol.api import RecoveryState
from tests.support.end_to_end import base_checkpoints as base
from tests.support.faults import flip_bit

pytestmark = pytest.mark.slow

network = base.network


async def test_total_timeout_of_the_session_does_not_end_a_download(tmp_path):
    async def send_slowly(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await asyncio.sleep(1)
        await response.write(b"weights")
        return response

    app, path = web.Application(), tmp_path / "weights"
    app.router.add_get("/", send_slowly)
    async with (
        TestServer(app, host="127.0.0.1") as server,
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=0.1)) as session,
    ):
        await mirrors.append_from_url(session, str(server.make_url("/")), path, 7, timeout_s=60)
    assert path.read_bytes() == b"weights"


async def test_bytes_of_an_incomplete_chunk_are_kept(tmp_path):
    async def send_prefix(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(b"wei")
        await asyncio.Event().wait()

    app, path = web.Application(), tmp_path / "weights"
    app.router.add_get("/", send_prefix)
    async with TestServer(app, host="127.0.0.1") as server, aiohttp.ClientSession() as session:
        with pytest.raises(mirrors.MirrorError, match="too slow"):
            await mirrors.append_from_url(session, str(server.make_url("/")), path, 7, timeout_s=3)
    assert path.read_bytes() == b"wei"


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_base_checkpoint_arrives_over_a_link_that_interrupts_every_download(
    network, tmp_path, monkeypatch
):
    await base.archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    append_from_url = mirrors.append_from_url

    async def append_one_third(session, url, path, max_bytes, **keywords):
        stop_offset = min(path.stat().st_size + max_bytes // 3, max_bytes)
        await append_from_url(session, url, path, stop_offset, **keywords)
        if stop_offset < max_bytes:
            raise mirrors.MirrorError(f"{url} failed: connection reset")

    monkeypatch.setattr(mirrors, "append_from_url", append_one_third)
    await network.replicas.replace_disk(2)
    await base.wait_for_state(network, 2, RecoveryState.CURRENT)
    assert base.get_base_path(network, network.get_data_directory(2)).exists()


@pytest.mark.parametrize("network", [3], indirect=True)
@pytest.mark.parametrize("is_prefix_corrupt", [False, True])
async def test_outage_keeps_a_partly_downloaded_base_checkpoint(
    network, tmp_path, monkeypatch, is_prefix_corrupt
):
    await base.archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    append_from_url, failed_urls, offsets, half_bytes = mirrors.append_from_url, [], [], 0

    async def append_with_outage(session, url, path, max_bytes, **keywords):
        nonlocal half_bytes
        if not half_bytes:
            half_bytes = max_bytes // 2
            await append_from_url(session, url, path, half_bytes, **keywords)
            if is_prefix_corrupt:
                flip_bit(path)
        if len(failed_urls) < 9:  # Both peers and both stores fail twice after the interruption.
            failed_urls.append(url)
            raise mirrors.MirrorError(f"{url} failed: no route to host")
        offsets.append(path.stat().st_size if path.exists() else 0)
        assert url == failed_urls[0]  # It must not be blamed for bytes of an earlier download.
        await append_from_url(session, url, path, max_bytes, **keywords)

    monkeypatch.setattr(mirrors, "append_from_url", append_with_outage)
    await network.replicas.replace_disk(2)
    await base.wait_for_state(network, 2, RecoveryState.CURRENT)
    directory = network.get_data_directory(2)
    assert offsets == ([half_bytes, 0] if is_prefix_corrupt else [half_bytes])
    assert base.get_base_path(network, directory).exists()
    assert not list(directory.snapshot_directory.glob(".*"))
