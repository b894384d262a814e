import asyncio
from contextlib import asynccontextmanager

from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL


@asynccontextmanager
async def withhold_responses(url):
    """Yield the list of the paths that are requested from `url`."""
    paths = []

    async def block_request(request):
        paths.append(request.path)
        await asyncio.Event().wait()

    app = web.Application()
    app.router.add_get("/{key:.*}", block_request)
    async with TestServer(app, host="127.0.0.1", port=URL(url).port):
        yield paths
