import asyncio
import random

from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.signing import SigningKey

DATA = random.Random(0).randbytes(100_000)
KEY = SigningKey(bytes(32))
REPLY = api.PresenceReply(api.QueueState.CALLED, 1000, 0, 0, "", priority_token="token")
TIMEOUT_S = 20  # Each fault would last for several minutes.


async def start_stream(mock, request, response):
    headers = {**response.headers, api.INDEX_HEADER: "1", HASH_HEADER: mock.network_id}
    stream = web.StreamResponse(status=response.status, headers=headers)
    stream.content_length = len(response.body)
    await stream.prepare(request)
    return stream


def limit_rate(mock):
    async def send_slowly(request, handler):
        response = await handler(request)
        stream = await start_stream(mock, request, response)
        for offset in range(len(response.body)):
            await stream.write(response.body[offset : offset + 1])
            await asyncio.sleep(0.1)
        return stream

    return send_slowly
