"""Which of the leader's messages answers a poll, and when a channel ends."""

import asyncio
import json
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.channel import Channel
from mirelay.protocol import api
from mirelay.protocol.channel import CHANNEL_PATH, ResponseHead, encode_message, split_message
from tests.support.waiting import TIMEOUT_S, wait_until

MIN_INDEX = 5


@pytest.fixture
async def peers(monkeypatch):
    """An open `channel`, and the `socket` of its server."""
    monkeypatch.setattr("mirelay.client.channel._MAX_PUSH_AGE_S", TIMEOUT_S)
    peers, app = SimpleNamespace(socket=web.WebSocketResponse()), web.Application()

    async def accept_channel(request):
        await peers.socket.prepare(request)
        await asyncio.Event().wait()

    app.router.add_get(CHANNEL_PATH, accept_channel)
    server = TestServer(app)
    await server.start_server(shutdown_timeout=0.01)
    peers.channel = Channel(str(server.make_url("")), lambda: MIN_INDEX)
    peers.task = asyncio.create_task(peers.channel.run_connection(aiohttp.ClientSession()))
    await wait_until(lambda: asyncio.sleep(0, peers.channel.is_open))
    yield peers
    peers.channel.retire()
    await peers.task
    await server.close()


async def start_poll(peers, *, accepts_push=True):
    """Return the poll's id and task, once the server has it."""
    request = peers.channel.send_request(
        "POST", api.PRESENCE_PATH, {}, b"", accepts_push=accepts_push
    )
    task = asyncio.create_task(request)
    return json.loads(split_message(await peers.socket.receive_bytes())[0])["id"], task


async def send_reply(peers, exchange_id, revision, index=MIN_INDEX):
    head = ResponseHead(exchange_id, 200, {api.INDEX_HEADER: str(index)})
    await peers.socket.send_bytes(encode_message(head, json.dumps({"revision": revision}).encode()))


async def get_revision(task):
    return json.loads((await asyncio.wait_for(task, TIMEOUT_S)).body)["revision"]


@pytest.mark.parametrize(
    ("revision", "index", "accepts_push", "expected"),
    [
        ("pushed", MIN_INDEX, True, "pushed"),
        ("first", MIN_INDEX, True, "direct"),
        ("pushed", MIN_INDEX - 1, True, "direct"),
        ("pushed", MIN_INDEX, False, "direct"),
    ],
)
async def test_only_a_new_and_current_push_answers_a_poll(
    peers, revision, index, accepts_push, expected
):
    first_id, task = await start_poll(peers)
    await send_reply(peers, first_id, "first")
    assert await get_revision(task) == "first"
    second_id, task = await start_poll(peers, accepts_push=accepts_push)
    await send_reply(peers, first_id, revision, index)
    await send_reply(peers, second_id, "direct")
    assert await get_revision(task) == expected


async def test_push_between_two_polls_answers_the_second(peers):
    first_id, task = await start_poll(peers)
    await send_reply(peers, first_id, "first")
    await send_reply(peers, first_id, "pushed")
    assert await get_revision(task) == "first"
    assert await get_revision((await start_poll(peers))[1]) == "pushed"


async def test_retired_channel_closes_after_its_last_response(peers):
    exchange_id, task = await start_poll(peers)
    peers.channel.retire()
    await send_reply(peers, exchange_id, "last")
    assert await get_revision(task) == "last"
    await asyncio.wait_for(peers.task, TIMEOUT_S)


async def test_invalid_message_fails_the_requests_in_flight(peers):
    _, task = await start_poll(peers)
    await peers.socket.send_bytes(b"{")
    with pytest.raises(aiohttp.ServerDisconnectedError):
        await task
    assert not peers.channel.is_open
