"""`ArchiveReader` completes a download that makes progress."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.operator import archive_reader


async def test_slow_server_without_range_support_supplies_a_file(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_reader, "_RESPONSE_TIMEOUT_S", 3.0)
    block, block_count = bytes(64 * 1024), 20

    async def send_slowly(request):
        await (response := web.StreamResponse()).prepare(request)
        for _ in range(block_count):
            await asyncio.sleep(0.3)
            await response.write(block)
        return response

    app = web.Application()
    app.router.add_get("/key", send_slowly)
    (path := tmp_path / "object").touch()
    async with TestServer(app, host="127.0.0.1") as server:
        reader = archive_reader.ArchiveReader([f"http://127.0.0.1:{server.port}"])
        assert await reader.fetch_file("key", path, len(block) * block_count, lambda _: None)
    assert path.read_bytes() == block * block_count
