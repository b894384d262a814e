"""Worker processes answer as the main process does, and never without it."""

import asyncio
import json
import re
import signal
from types import SimpleNamespace

import psutil
import pytest

from mirelay.protocol import api, commands
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER
from mirelay.protocol.network import Role
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving.channel import RelayedResponse
from mirelay.replica.workers import process as worker_process
from mirelay.replica.workers import read_cache
from mirelay.replica.workers.pool import MIN_CONNECTION_COUNT, get_worker_count
from mirelay.replica.workers.shared_state import create_state_file, map_shared_state
from tests.replica.raw_http import Endpoint, format_request
from tests.replica.workers import wait_for_workers
from tests.support.waiting import wait_until

HEAD_REQUEST = format_request("GET", "/v1/head")


def has_connection(process, connection):
    address = connection.writer.get_extra_info("sockname")
    return any(item.raddr == address for item in process.net_connections("tcp"))


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def test_worker_and_main_process_give_equal_responses(start_network):
    network = await start_network(worker_count=1, window_ms=3_600_000)
    holder = await network.add_contributor()
    turn = await network.accept_turn(holder)
    for _ in range(5):  # The ledger page becomes a download.
        await holder.send_request(commands.WithdrawCredits(1, "\0" * 1000))
    signed = SigningKey.generate().sign("0" * 64, Purpose.REQUEST, commands.JoinQueue())
    blob_path = f"/v1/blobs/{turn.submission.segments[0].hash}"
    expected_outcomes = {
        HEAD_REQUEST: "ok",
        format_request("GET", "/"): "ok",
        format_request("GET", "/v1/ledger?start=2"): "ok",
        format_request("GET", "/v1/versions/1/weights"): "ok",
        format_request("GET", blob_path, headers={"Range": "bytes=3-99"}): "ok",
        format_request("GET", blob_path, headers={"Range": "bytes=9999999-"}): "invalid_range",
        format_request("GET", "/v1/head", headers={CHECKPOINT_HEADER: "2:" + "0" * 64}): (
            "history_diverged"
        ),
        format_request("GET", "/v1/head", headers={api.MIN_INDEX_HEADER: "\udcff"}): (
            "malformed_request"
        ),
        format_request("GET", "/v1/%ff"): "not_found",
        format_request("PUT", "/v1/probe", bytes(300_000)): "ok",
        format_request("POST", "/v1/requests", signed): "invalid_signature",
        format_request("POST", "/v1/requests", bytes(70_000)): "request_too_large",
    }
    (worker,) = await wait_for_workers(network.cluster, 0, 1)
    turn_endpoint = Endpoint(network.invite.urls[0], network.invite.ca_pem, TrafficClass.TURN)
    with await network.endpoints[0].connect() as relayed, await turn_endpoint.connect() as direct:
        assert has_connection(worker, relayed)
        assert not has_connection(worker, direct)
        for request, outcome in expected_outcomes.items():
            replies = [await connection.exchange(request) for connection in (relayed, direct)]
            assert replies[0].outcome == outcome
            assert replies[0].body == replies[1].body
            heads = [
                set(re.sub(rb"(Date|Mirelay-Paced-Rate): .*", rb"\1", reply.head).splitlines())
                for reply in replies
            ]
            assert heads[0] == heads[1]


@pytest.mark.slow
async def test_workers_are_current_and_end_with_the_main_process(start_network):
    network = await start_network(worker_count=2)
    cluster, (endpoint,) = network.cluster, network.endpoints
    contributor, workers = await network.add_contributor(), await wait_for_workers(cluster, 0, 2)
    connections = [await endpoint.connect() for _ in workers]
    connections.sort(key=lambda item: has_connection(workers[1], item))
    assert all(map(has_connection, workers, connections))
    for _ in range(5):
        receipt = await contributor.send_request(commands.WithdrawCredits(1, ""))
        for connection in connections:
            head = json.loads((await connection.exchange(HEAD_REQUEST)).body)
            assert head["ledger_index"] == receipt.ledger_index

    workers[0].kill()
    assert await connections[0].wait_until_closed() == 0
    assert (await connections[1].exchange(HEAD_REQUEST)).outcome == "ok"
    (replacement,) = set(await wait_for_workers(cluster, 0, 3)) - {workers[1]}

    await network.validator.stop_polling()
    main_process = cluster.processes[Role.REPLICA, 0]
    main_process.send_signal(signal.SIGSTOP)
    get_status = psutil.Process(main_process.pid).status
    await wait_until(
        lambda: asyncio.to_thread(get_status), lambda item: item == psutil.STATUS_STOPPED
    )
    await asyncio.sleep(read_cache.MAX_SILENCE_S)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(connections[1].exchange(HEAD_REQUEST), 0.2)
    replacement.suspend()  # Even a worker that cannot exit has neither the port nor the lock.
    cluster.kill_node(Role.REPLICA, 0)
    assert await connections[1].wait_until_closed() == 0
    cluster.start_node(Role.REPLICA, 0)
    await cluster.wait_until_serving()
    replacement.resume()
    await wait_until(lambda: asyncio.sleep(0, all(map(has_exited, [replacement, workers[1]]))))


def test_cached_response_ends_with_the_next_entry_or_a_silence(monkeypatch):
    with create_state_file() as descriptor:
        written, read = (map_shared_state(descriptor) for _ in range(2))
    cache, key = read_cache.ReadCache(read), ("/v1/head", None, None)
    response = RelayedResponse(200, {api.INDEX_HEADER: "7"}, b"{}", None, False, "", 0)
    cache.record_response(key, response)
    for index, max_silence_s, expected in [(7, 3600, response), (8, 3600, None), (7, -1, None)]:
        written.applied_index = index
        monkeypatch.setattr(read_cache, "MAX_SILENCE_S", max_silence_s)
        assert cache.find_response(key) is expected


@pytest.mark.skipif(get_worker_count() == 0, reason="This machine would start no worker.")
async def test_workers_start_only_for_a_crowd(start_network):
    network = await start_network()
    assert await wait_for_workers(network.cluster, 0, 0) == []
    crowd = [await network.endpoints[0].connect() for _ in range(MIN_CONNECTION_COUNT)]
    await wait_for_workers(network.cluster, 0, 1)
    crowd.append(await network.endpoints[0].connect())
    workers = await wait_for_workers(network.cluster, 0, 1)
    assert any(has_connection(worker, crowd[-1]) for worker in workers)
    assert (await crowd[-1].exchange(HEAD_REQUEST)).outcome == "ok"


async def test_worker_exits_before_a_handler_sees_the_closed_channel(monkeypatch):
    exit_codes, channel = [], worker_process._WorkerChannel(None)
    monkeypatch.setattr(worker_process, "os", SimpleNamespace(_exit=exit_codes.append))
    channel.connection_lost(None)
    assert (exit_codes, channel.closed.is_set()) == ([0], False)


@pytest.mark.slow
async def test_paused_worker_is_replaced(start_network):
    network = await start_network(worker_count=1)
    (worker,) = await wait_for_workers(network.cluster, 0, 1)
    worker.suspend()
    (successor,) = await wait_for_workers(network.cluster, 0, 2)
    with await network.endpoints[0].connect() as connection:
        assert (await connection.exchange(HEAD_REQUEST)).outcome == "ok"
        assert has_connection(successor, connection)
