"""A mirror can save the replicas traffic, and can cost a client nothing but time."""

import asyncio
from collections import Counter

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client import mirrors


class MockMirrors:
    """The first component of a path selects the behavior."""

    def __init__(self, network):
        self.network = network
        self.request_counts = Counter()

    def announce(self, *behaviors):
        self.network.mirror_urls = tuple(f"{self.url}/{behavior}" for behavior in behaviors)

    async def serve_file(self, request):
        behavior, _, kind, name, *_ = request.path.split("/")[1:]
        self.request_counts[behavior] += 1
        network = self.network
        data = network.blobs[name] if kind == "blobs" else network.encode_snapshot(int(name))
        match behavior:
            case "lagging":
                return web.Response(body=data, status=404 if name == "32" else 200)
            case "honest" if "Range" in request.headers:
                return web.Response(body=data[request.http_range], status=206)
            case "honest" | "rangeless":
                return web.Response(body=data)
            case "corrupt":
                return web.Response(body=data[:-1] + bytes([data[-1] ^ 1]))
            case "truncated":
                return web.Response(body=data[:-1])
            case "redirecting":
                raise web.HTTPFound(request.path.replace(behavior, "honest"))
            case "empty" | "failing":
                return web.Response(status=404 if behavior == "empty" else 500)
            case "slow-empty":
                await asyncio.sleep(0.3)
                return web.Response(status=404)
            case "silent":
                await asyncio.Event().wait()
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(data[:5000] if behavior == "slow" else bytes(5000))
        while True:
            await response.write(bytes(5000 if behavior == "endless" else 1))
            await asyncio.sleep(0.01)


@pytest.fixture
async def servers(mock, monkeypatch):
    monkeypatch.setattr(mirrors, "_CHUNK_BYTES", 4096)
    monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 1.0)
    mock.append_turns(3)
    servers, app = MockMirrors(mock), web.Application()
    app.router.add_get("/{path:.*}", servers.serve_file)
    async with TestServer(app, host="127.0.0.1") as server:
        servers.url = str(server.make_url(""))
        yield servers


async def count_replica_files(mock, synchronizer, version):
    mock.requests.clear()
    weights = await synchronizer.get_weights(version)
    assert weights.compute_hash() == mock.versions[version].weights_hash
    requests = mock.list_requests("/weights") + mock.list_requests("/blobs")
    return len({request.path for request in requests})


@pytest.mark.parametrize(
    "behavior",
    ["corrupt", "truncated", "redirecting", "failing", "silent", "slow", "slow-corrupt", "endless"],
)
async def test_faulty_mirror_is_asked_once(mock, servers, synchronizer, behavior):
    servers.announce(behavior)
    assert await count_replica_files(mock, synchronizer, 3) == 4
    assert servers.request_counts == {behavior: 1}


@pytest.mark.parametrize(
    "expected_counts",
    [{"empty": 4, "honest": 4}, {"slow": 1, "rangeless": 4}, {"slow-corrupt": 1, "honest": 5}],
)
async def test_next_mirror_supplies_every_file(mock, servers, synchronizer, expected_counts):
    servers.announce(*expected_counts)
    assert await count_replica_files(mock, synchronizer, 3) == 0
    assert servers.request_counts == expected_counts


async def test_followers_and_the_gate_never_ask_a_mirror(mock, client, servers, synchronizer):
    await synchronizer.get_weights(1)
    servers.announce("honest")
    await client.get_network()
    assert await count_replica_files(mock, synchronizer, 2) == 1
    await synchronizer.get_segments(3, mock.versions[3].segments)
    assert not servers.request_counts


async def test_mirror_whose_misses_are_slow_is_asked_once(mock, servers, synchronizer, monkeypatch):
    monkeypatch.setattr(mirrors, "_MAX_MISS_S", 0.2)
    servers.announce("slow-empty")
    assert await count_replica_files(mock, synchronizer, 3) == 4
    assert servers.request_counts == {"slow-empty": 1}


async def test_newcomer_takes_the_previous_snapshot_while_a_mirror_lacks_the_newest(
    mock, servers, synchronizer
):
    mock.append_turns(30)
    servers.announce("lagging")
    assert await count_replica_files(mock, synchronizer, 33) == 0


async def test_catching_up_asks_the_replicas_only_for_the_newest_versions(
    mock, servers, synchronizer
):
    servers.announce("honest")
    await synchronizer.get_weights(3)
    mock.append_turns(8)
    assert await count_replica_files(mock, synchronizer, 11) == 3
