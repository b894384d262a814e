import asyncio

import msgspec
import pytest

from mirelay.client import failover, replica_selector
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.replica_selector import ReplicaSelector
from mirelay.protocol.api import UNREACHABLE_HEADER, ReplicaStatus
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SigningKey
from tests.client.mock_network import (
    REPLICA_COUNT,
    REPLICA_ID,
    create_json_response,
    refuse_with,
    withhold_response,
)

KEY = SigningKey(b"k" * 32)


@pytest.fixture
def without_silence_timeout(monkeypatch):
    """Leave hedging and probing as the only ways past a silent replica."""
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)


async def test_write_follows_the_leader_hint_and_remembers_it(mock, client):
    mock.leader_id = 2
    await client.submit_request(KEY, JoinQueue())
    assert len(mock.list_requests("/requests")) <= 3
    mock.requests.clear()
    await client.submit_request(KEY, JoinQueue())
    assert [request.replica_id for request in mock.list_requests("/requests")] == [2]


async def test_write_leaves_a_paused_leader_once_a_probe_finds_another(
    mock, client, without_silence_timeout
):
    await client.submit_request(KEY, JoinQueue())
    mock.requests.clear()
    mock.interceptors[0], mock.leader_id = withhold_response, 1
    receipt = await client.submit_request(KEY, JoinQueue())
    assert mock.receipts[receipt.request_id] == receipt
    assert [request.replica_id for request in mock.list_requests("/requests")] == [0, 1]


@pytest.mark.slow
@pytest.mark.parametrize("is_leader_reachable_again", [False, True])
async def test_write_leaves_a_silent_follower_that_forwarded(
    mock, client, without_silence_timeout, is_leader_reachable_again
):
    async def forward_to_leader(request, handler):
        if UNREACHABLE_HEADER in request.headers:
            request[REPLICA_ID] = mock.leader_id
        return await handler(request)

    await client.submit_request(KEY, JoinQueue())
    mock.interceptors = {0: withhold_response, 1: forward_to_leader, 2: forward_to_leader}
    await client.submit_request(KEY, JoinQueue())
    mock.interceptors[mock.list_requests("/requests")[-1].replica_id] = withhold_response
    if is_leader_reachable_again:
        del mock.interceptors[0]

    receipt = await client.submit_request(KEY, JoinQueue())

    assert mock.receipts[receipt.request_id] == receipt


async def test_slow_leader_is_probed_but_receives_the_write_once(
    mock, client, without_silence_timeout
):
    await client.submit_request(KEY, JoinQueue())
    mock.requests.clear()
    probes = asyncio.Semaphore(0)

    async def answer_after_three_probes(request, handler):
        if request.path == "/v1/replica":
            probes.release()
        elif request.path == "/v1/requests":
            for _ in range(3):
                await probes.acquire()
        return await handler(request)

    mock.intercept_all(answer_after_three_probes)
    await client.submit_request(KEY, JoinQueue())
    assert [request.replica_id for request in mock.list_requests("/requests")] == [0]


async def test_write_survives_a_dead_leader_and_stale_hints(mock, client):
    await client.submit_request(KEY, JoinQueue())
    await mock.servers[0].close()
    mock.requests.clear()

    async def elect_after_three_requests(request, handler):
        if len(mock.list_requests("/requests")) > 3:
            mock.leader_id = 2
        return await handler(request)

    mock.intercept_all(elect_after_three_requests)
    await client.submit_request(KEY, JoinQueue())
    assert len(mock.receipts) == 2


async def test_lost_reply_is_retried_with_the_same_bytes_and_applied_once(mock, client):
    async def drop_reply(request, handler):
        response = await handler(request)
        del mock.interceptors[0]
        request.transport.abort()
        return response

    mock.interceptors[0] = drop_reply
    receipt = await client.submit_request(KEY, JoinQueue())
    assert mock.receipts == {receipt.request_id: receipt}
    bodies = [request.body for request in mock.list_requests("/requests")]
    assert len(bodies) > 1
    assert len(set(bodies)) == 1


async def test_final_refusal_is_raised_without_a_retry(mock, client):
    mock.intercept_all(refuse_with(ErrorCode.INSUFFICIENT_FUNDS))
    with pytest.raises(RequestError) as raised:
        await client.submit_request(KEY, JoinQueue())
    assert raised.value.code is ErrorCode.INSUFFICIENT_FUNDS
    assert len(mock.requests) == 1


async def test_receipt_with_a_refusal_is_raised(mock, client):
    async def refuse_in_ledger(request, handler):
        return create_json_response(Receipt("id", 1, ErrorBody(ErrorCode.NOT_QUEUED, "No ticket.")))

    mock.intercept_all(refuse_in_ledger)
    with pytest.raises(RequestError, match="not_queued"):
        await client.submit_request(KEY, JoinQueue())


async def test_read_is_hedged_past_silent_replicas(mock, client, without_silence_timeout):
    mock.interceptors = {0: withhold_response, 1: withhold_response}
    for _ in range(3):
        assert await client.get_versions(0) == mock.versions


async def test_read_reaches_the_only_replica_that_is_not_recovering(mock, client):
    mock.intercept_all(refuse_with(ErrorCode.REPLICA_RECOVERING))
    del mock.interceptors[1]
    for _ in range(3):
        assert await client.get_versions(0) == mock.versions


async def test_reads_spread_over_all_replicas(mock, client):
    for _ in range(12):
        await client.get_versions(0)
    assert {request.replica_id for request in mock.requests} == {0, 1, 2}


async def test_silent_connection_is_replaced_after_the_silence_timeout(mock, client, monkeypatch):
    """After an address change, every open connection is silent and new ones work."""
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 0.1)
    await client.submit_request(KEY, JoinQueue())

    async def withhold_response_once(request, handler):
        del mock.interceptors[0]
        await withhold_response(request, handler)

    mock.interceptors[0] = withhold_response_once
    await client.submit_request(KEY, JoinQueue())
    assert len(mock.receipts) == 2


async def test_outage_raises_an_error_that_names_each_replica_and_cause(mock, client):
    mock.intercept_all(refuse_with(ErrorCode.NOT_LEADER))
    with pytest.raises(NetworkUnavailableError, match="POST /v1/requests") as raised:
        await client.submit_request(KEY, JoinQueue(), timeout_s=1.5)
    assert "not_leader" in str(raised.value)
    assert any(url in str(raised.value) for url in mock.invite.urls)


async def test_client_learns_the_url_and_key_of_a_replacement(mock, client):
    await client.get_head()
    mock.keys[0] = SigningKey(b"r" * 32)
    url = await mock.start_replica(0)
    mock.members[0] = msgspec.structs.replace(
        mock.members[0], generation=1, url=url, public_key=mock.keys[0].public_key
    )
    await mock.servers[0].close()
    await client.submit_request(KEY, JoinQueue())
    mock.interceptors = dict.fromkeys((1, 2), refuse_with(ErrorCode.REPLICA_RECOVERING))
    assert (await client.get_head()).signed_head.signer == mock.keys[0].public_key


async def test_observer_receives_refused_and_successful_attempts(mock):
    async def refuse_once(request, handler):
        mock.interceptors.clear()
        raise RequestError(ErrorCode.OVERLOADED, "Scripted refusal.")

    attempts = []
    mock.intercept_all(refuse_once)
    async with mock.create_client(min_index=1, observer=attempts.append) as client:
        receipt = await client.submit_request(KEY, JoinQueue())
    writes = [attempt for attempt in attempts if attempt.method == "POST"]
    assert (writes[0].status, writes[0].error.code) == (503, ErrorCode.OVERLOADED)
    (success,) = [attempt for attempt in writes if attempt.status == 200]
    assert (success.replica_id, success.min_index, success.index) == (0, 1, 2)
    assert success.response == receipt
    assert success.request.compute_id() == receipt.request_id
    assert writes[0].end_time <= success.start_time <= success.end_time


def test_reads_rotate_over_near_replicas_until_those_fail():
    selector = ReplicaSelector(range(4))

    def select_replicas():
        return {selector.select_replica(None, (), {}) for _ in range(8)}

    for replica_id, latency_s in enumerate([0.01, 0.03, 0.07, 0.09]):
        selector.record_latency(replica_id, 3 * latency_s)
        assert replica_id in select_replicas()
        selector.record_latency(replica_id, latency_s)
    assert select_replicas() == {0, 1}
    selector.record_failure(0)
    selector.record_failure(1)
    assert select_replicas() == {2, 3}


@pytest.mark.parametrize("code", [ErrorCode.NOT_LEADER, ErrorCode.REPLICA_RECOVERING])
async def test_write_reaches_a_far_majority_if_the_near_replica_names_no_leader(mock, code):
    async def refuse_until_elected(request, handler):
        if len(mock.list_requests("/requests")) <= 2 * REPLICA_COUNT:
            raise RequestError(ErrorCode.NOT_LEADER, "An election is in progress.")
        return await handler(request)

    mock.leader_id = 2
    mock.interceptors = {0: refuse_with(code), 1: refuse_until_elected, 2: refuse_until_elected}
    async with mock.create_client() as client:
        for replica_id, latency_s in 3 * list(enumerate([0.001, 0.07, 0.09])):
            client._selector.record_latency(replica_id, latency_s)
        receipt = await client.submit_request(KEY, JoinQueue())

    assert mock.receipts[receipt.request_id] == receipt


def test_replica_that_was_only_busy_is_measured_again():
    selector = ReplicaSelector(range(2))
    selected_ids = []
    for read_number in range(60):
        selected_ids.append(replica_id := selector.select_replica(None, (), {}))
        selector.record_latency(replica_id, 0.5 if replica_id == 1 and read_number < 4 else 0.001)
    assert set(selected_ids[5:30]) == {0}
    assert set(selected_ids[-2:]) == {0, 1}


@pytest.mark.parametrize(
    ("code", "max_attempt_count"),
    [(ErrorCode.REPLICA_RECOVERING, 6), (ErrorCode.REPLICA_BEHIND, 12)],
)
async def test_reads_reach_the_far_replica_if_the_near_ones_refuse(mock, code, max_attempt_count):
    mock.interceptors = dict.fromkeys((0, 1), refuse_with(code))
    async with mock.create_client() as client:
        for replica_id, latency_s in 9 * list(enumerate([0.001, 0.001, 0.15])):
            client._selector.record_latency(replica_id, latency_s)
        client._selector.record_latency = lambda replica_id, latency_s: None
        for _ in range(4):
            assert await client.get_versions(0) == mock.versions

    assert len(mock.list_requests("/versions")) <= max_attempt_count


@pytest.mark.parametrize("is_suspected", [False, True])
async def test_write_reaches_the_only_responsive_replica_during_its_probe(
    mock, client, monkeypatch, is_suspected
):
    """Replica 2 names no leader, and has a probe in flight when the first attempt fails."""
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)
    await client.submit_request(KEY, JoinQueue())
    mock.requests.clear()
    is_probe_pending = asyncio.Event()

    async def close_during_probe(request, handler):
        await is_probe_pending.wait()
        if is_suspected:  # As after a concurrent read that it refused with `replica_behind`.
            client._selector.record_failure(2)
            monkeypatch.setattr(replica_selector, "AVOIDANCE_S", 0)  # Replica 0 would win a tie.
        mock.interceptors[0] = withhold_response
        request.transport.close()
        return await withhold_response(request, handler)

    async def answer_first_probe(request, handler):
        if request.path != "/v1/replica":
            request[REPLICA_ID] = mock.leader_id
            return await handler(request)
        if [item.replica_id for item in mock.list_requests("/replica")].count(2) == 1:
            return create_json_response(ReplicaStatus(2, True, False, None, 1, 1, 1))
        is_probe_pending.set()
        return await withhold_response(request, handler)

    mock.interceptors = {0: close_during_probe, 1: withhold_response, 2: answer_first_probe}
    await client.submit_request(KEY, JoinQueue())
    assert [request.replica_id for request in mock.list_requests("/requests")] == [0, 2]
