"""The order in which the main process runs relayed requests, and which ones it sheds."""

import asyncio
from types import SimpleNamespace

from aiohttp import web

from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving import connections, fair_queue
from mirelay.replica.serving.channel import RelayedRequest, RelayedResponse, RequestShed
from mirelay.replica.workers.dispatcher import Dispatcher

WRITE, POLL, READ = ("POST", b"/v1/requests"), ("POST", b"/v1/presence"), ("GET", b"/v1/head")


async def relay_requests(requests):
    """Return the index and the type of each reply, in the order of sending."""

    async def answer_request(request):
        return web.Response()

    app, replies = web.Application(), asyncio.Queue()
    app.router.add_route("*", "/v1/{name}", answer_request)
    await (runner := web.AppRunner(app)).setup()
    dispatcher = Dispatcher(runner.server.request_handler, connections.ConnectionTable(1, None))
    channel = SimpleNamespace(send_message=lambda i, reply: replies.put_nowait((i, type(reply))))
    client = ("Address", TrafficClass.DEFAULT, False, False)
    for index, request in enumerate(requests):
        message = RelayedRequest(*request, b"", [], None, [], *client)
        dispatcher.start_exchange(channel, index, message)
    return [await replies.get() for _ in requests]


async def test_read_passes_the_writes_of_its_address():
    assert (await relay_requests([WRITE] * 50 + [READ]))[1] == (50, RelayedResponse)


async def test_late_reads_and_writes_are_shed_but_polls_are_not(monkeypatch):
    monkeypatch.setattr(connections, "MAX_READ_DELAY_S", -1)
    monkeypatch.setattr(fair_queue, "MIN_BACKLOG_LENGTH", 0)
    replies = await relay_requests([READ, WRITE, POLL])
    assert replies == [(0, RequestShed), (1, RequestShed), (2, RelayedResponse)]
