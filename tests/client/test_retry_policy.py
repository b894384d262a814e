import asyncio
import socket
import struct

import pytest
from msgspec.structs import replace

from mirelay.client import failover
from mirelay.client.retry_policy import RetryPolicy
from mirelay.protocol.api import DRAW_SIZE, Presence, PresenceReply, QueueState
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from tests.client.mock_network import create_json_response, refuse_with

KEY = SigningKey(b"k" * 32)
HEDGE_DELAY_S = 0.01


def create_reply(state, interval_ms=45_000, revision=None):
    return PresenceReply(state, interval_ms, 0, 0, "0" * 64, revision=revision)


def answer_slowly(reply):
    """Return an interceptor that answers all but probes well after the hedge delay."""

    async def answer(request, handler):
        if request.path != "/v1/replica":
            await asyncio.sleep(10 * HEDGE_DELAY_S)
        is_poll = request.path == "/v1/presence"
        return create_json_response(reply) if is_poll else await handler(request)

    return answer


async def count_requests(mock, call):
    mock.requests.clear()
    await call
    return len(mock.requests)


def send_poll(client):
    return client.send_presence(KEY, lambda: Presence("device", 1))


@pytest.fixture(autouse=True)
def short_hedge_delay(monkeypatch):
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", HEDGE_DELAY_S)


@pytest.mark.parametrize(
    ("reply", "is_probed"),
    [
        (create_reply(QueueState.WAITING), False),
        (create_reply(QueueState.CALLED, revision="held"), False),
        (create_reply(QueueState.ASSIGNED), True),
    ],
    ids=["waiting", "held", "not held"],
)
async def test_only_an_overdue_poll_of_turn_traffic_starts_probes(mock, client, reply, is_probed):
    mock.intercept_all(answer_slowly(reply))
    await send_poll(client)
    assert (await count_requests(mock, send_poll(client)) > 1) == is_probed


@pytest.mark.parametrize(
    ("code", "is_member", "is_hedging_expected"),
    [
        (ErrorCode.OVERLOADED, False, False),
        (ErrorCode.OVERLOADED, True, True),
        (ErrorCode.RATE_LIMITED, False, True),
    ],
)
async def test_only_overload_suspends_hedging_and_not_for_turn_traffic(
    mock, client, code, is_member, is_hedging_expected
):
    answer = answer_slowly(create_reply(QueueState.ASSIGNED))

    async def refuse_once(request, handler):
        mock.intercept_all(answer)
        await refuse_with(code)(request, handler)

    mock.intercept_all(answer)
    if is_member:
        await send_poll(client)
    assert await count_requests(mock, client.get_versions(0)) > 1
    mock.intercept_all(refuse_once)
    await client.get_versions(0)
    is_hedged = await count_requests(mock, client.get_versions(0)) > 1
    assert is_hedged == is_hedging_expected


@pytest.mark.parametrize(
    ("state", "elapsed_s", "cap_s"),
    [
        (QueueState.ASSIGNED, 0, 0.2),
        (QueueState.CALLED, 5, 0.5),
        (QueueState.ASSIGNED, 3600, 1.0),
        (QueueState.IDLE, 0, 1.0),
        (QueueState.IDLE, 3600, 60.0),
        (None, 2, 0.2),
        (None, 3600, 10.0),
        (QueueState.WAITING, 0, 45.0),
    ],
)
def test_backoff_is_capped_and_jittered(state, elapsed_s, cap_s):
    policy = RetryPolicy(is_internal=False)
    if state is not None:
        policy.record_poll()
        policy.record_presence_reply(create_reply(state))
    delays = {policy.compute_backoff_s(10_000, elapsed_s) for _ in range(50)}
    assert len(delays) > 1
    assert all(cap_s / 2 <= delay <= cap_s for delay in delays)


@pytest.mark.parametrize(
    ("position", "expected"),
    [(DRAW_SIZE - 1, TrafficClass.DRAW), (DRAW_SIZE, TrafficClass.DEFAULT)],
)
def test_account_in_the_draw_claims_priority_but_does_not_hedge(position, expected):
    policy = RetryPolicy(is_internal=False)
    policy.record_poll()
    policy.record_presence_reply(replace(create_reply(QueueState.WAITING), position=position))
    assert (policy.traffic_class, policy.is_hedging_allowed) == (expected, False)
    assert (policy.compute_backoff_s(2, 0, is_load_shed=True) >= 2) == (position == DRAW_SIZE)


@pytest.mark.parametrize("reset_count", [1, 2])
async def test_resets_of_a_single_replica_are_no_sign_of_a_crowd(
    mock, client, monkeypatch, reset_count
):
    def reset_socket(reader, writer):
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        writer.transport.abort()

    def record_backoff(failure_count, elapsed_s, *, is_load_shed, is_download):
        shed_flags.append(is_load_shed)
        if len(shed_flags) == 30:
            mock.intercept_all(answer_slowly(create_reply(QueueState.WAITING)))
        return 0.0

    shed_flags = []
    monkeypatch.setattr(client.retry_policy, "compute_backoff_s", record_backoff)
    mock.intercept_all(refuse_with(ErrorCode.NOT_LEADER))
    async with await asyncio.start_server(reset_socket, "127.0.0.1", 0) as proxy:
        url = f"https://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        client._transport.urls[:reset_count] = [url] * reset_count
        await send_poll(client)
    assert any(shed_flags) == (reset_count == 2)


def test_refused_download_waits_for_a_fifth_of_its_elapsed_time():
    policy = RetryPolicy(is_internal=False)
    policy.record_poll()
    assert policy.compute_backoff_s(12, 40) >= 20
    assert 4.5 <= policy.compute_backoff_s(12, 40, is_download=True) <= 9
