"""A download that makes progress must outlast the total timeout of the peers' session."""

import asyncio

import aiohttp
from aiohttp import test_utils, web

from mirelay.client.mirrors import append_from_url

TOTAL_TIMEOUT_S = 0.1  # In place of aiohttp's default of 300 s.


async def test_download_outlasts_the_total_timeout_of_its_session(tmp_path):
    async def send_slowly(request):
        response = web.StreamResponse()
        await response.prepare(request)
        for _ in range(5):
            await asyncio.sleep(TOTAL_TIMEOUT_S)
            await response.write(b"x")
        return response

    async with (
        test_utils.RawTestServer(send_slowly) as server,
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=TOTAL_TIMEOUT_S)) as session,
    ):
        path = tmp_path / "checkpoint"
        await append_from_url(session, str(server.make_url("/")), path, 5, timeout_s=60)
    assert path.read_bytes() == b"xxxxx"
