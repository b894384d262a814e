"""The order in which the main process runs relayed requests, and which ones it sheds."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web

from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving import fair_queue, traffic
from mirelay.replica.serving.channel import Channel, RelayedRequest, RelayedResponse, RequestShed
from mirelay.replica.workers.dispatcher import Dispatcher

WRITE, POLL, READ = ("POST", b"/v1/requests"), ("POST", b"/v1/presence"), ("GET", b"/v1/head")


@pytest.fixture(autouse=True)
def freeze_clock(monkeypatch):
    """A pause of the process would otherwise shorten a batch, or make the backlog overdue."""
    clock = SimpleNamespace(monotonic=lambda: 0.0, perf_counter=lambda: 0.0)
    for module in (fair_queue.__name__, traffic.__name__, Dispatcher.__module__):
        monkeypatch.setattr(f"{module}.time", clock)


async def relay_requests(requests):
    """Return the frames that the worker receives, with the index and the type of each reply."""

    async def answer_request(request):
        return web.Response()

    app, writes, frames = web.Application(), asyncio.Queue(), []
    app.router.add_route("*", "/v1/{name}", answer_request)
    await (runner := web.AppRunner(app)).setup()
    dispatcher = Dispatcher(runner.server.request_handler, traffic.TrafficQueues())
    channel, peer = Channel(None), Channel(lambda _, i, reply: frames[-1].append((i, type(reply))))
    channel.connection_made(SimpleNamespace(is_closing=lambda: False, write=writes.put_nowait))
    client = ("Address", TrafficClass.DEFAULT, False, False)
    for index, request in enumerate(requests):
        message = RelayedRequest(*request, b"", [], None, [], *client)
        dispatcher.start_exchange(channel, index, message)
    while sum(map(len, frames)) < len(requests):
        frames.append([])
        peer.data_received(await writes.get())
    return frames


async def test_read_passes_the_writes_of_its_address():
    frame = (await relay_requests([WRITE] * 50 + [READ]))[0]
    assert (50, RelayedResponse) in frame
    assert (25, RelayedResponse) not in frame


async def test_first_frame_has_all_reads_behind_a_backlog_of_writes():
    frame = (await relay_requests([WRITE] * 200 + [READ] * 20))[0]
    assert {index for index, _ in frame if index >= 25} == set(range(200, 220))


async def test_late_reads_and_writes_are_shed_but_polls_are_not(monkeypatch):
    monkeypatch.setattr(traffic, "MAX_READ_DELAY_S", -1)
    monkeypatch.setattr(fair_queue, "MIN_BACKLOG_LENGTH", 0)
    replies = [item for frame in await relay_requests([READ, WRITE, POLL]) for item in frame]
    assert replies == [(0, RequestShed), (1, RequestShed), (2, RelayedResponse)]
