"""A turn's requests leave a slow replica or a dead connection, and outlast a slow disk."""

import asyncio
import itertools
import threading

import pytest

from mirelay.client import failover, poll_router
from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.transfers import download_blob, upload_segment
from mirelay.protocol import api
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.tokens import Invite
from tests.client.mock_network import REPLICA_ID, create_json_response, withhold_response
from tests.support.client.slow_paths import DATA, KEY, REPLY, TIMEOUT_S, limit_rate, start_stream
from tests.support.waiting import wait_until


def create_presence():
    return api.Presence("laptop", 0)


def truncate_bodies(mock, byte_count):
    async def send_prefix(request, handler):
        response = await handler(request)
        stream = await start_stream(mock, request, response)
        await stream.write(response.body[:byte_count])
        await asyncio.sleep(0.05)
        request.transport.close()
        return stream

    return send_prefix


@pytest.mark.slow
async def test_download_leaves_each_replica_that_becomes_slow(mock, client, tmp_path):
    client.retry_policy.record_presence_reply(REPLY)
    for index, fast_id in enumerate([0, 1, 2, 0]):
        mock.intercept_all(limit_rate(mock))
        del mock.interceptors[fast_id]
        download = download_blob(client, mock.add_blob(DATA), tmp_path / str(index))
        assert await asyncio.wait_for(download, TIMEOUT_S) == DATA


async def test_read_of_a_called_device_leaves_a_slow_replica(mock, client):
    client.retry_policy.record_presence_reply(REPLY)
    mock.interceptors = {1: withhold_response, 2: withhold_response}
    await client.get_versions(0)
    mock.interceptors = {0: limit_rate(mock)}
    assert len(await asyncio.wait_for(client.get_ledger(1), TIMEOUT_S)) == 1


async def test_reads_of_a_called_device_leave_a_congested_replica(mock, client, monkeypatch):
    delayed_paths = []

    async def delay_response(request, handler):
        delayed_paths.append(request.path)
        await asyncio.sleep(0.4)
        return await handler(request)

    client.retry_policy.record_presence_reply(REPLY)
    mock.interceptors = {1: withhold_response, 2: withhold_response}
    await client.get_versions(0)
    mock.interceptors = {0: delay_response}
    # The delay is below `HEDGE_DELAY_S`, and must stay below it on a loaded machine.
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", TIMEOUT_S)
    for _ in range(6):
        await client.get_versions(0)
    assert len(delayed_paths) <= 2


async def test_download_resumes_after_each_truncated_response(mock, client, tmp_path):
    mock.intercept_all(truncate_bodies(mock, 30_000))
    download = download_blob(client, mock.add_blob(DATA), tmp_path / "blob")
    assert await asyncio.wait_for(download, TIMEOUT_S) == DATA


async def test_read_whose_responses_are_always_truncated_times_out(mock):
    mock.intercept_all(truncate_bodies(mock, 10))
    async with mock.create_client(timeout_s=2) as client:
        client.retry_policy.record_presence_reply(REPLY)  # Its backoff stays below `timeout_s`.
        with pytest.raises(NetworkUnavailableError):
            await asyncio.wait_for(client.get_ledger(1), TIMEOUT_S)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_upload_leaves_a_stalled_connection(mock, monkeypatch, replica_count):
    """With followers, every direct upload stalls. Without them, only the first one does."""
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)
    upload_indices = itertools.count()

    async def forward_or_stall(request, handler):
        if request.method == "PUT" and request[REPLICA_ID] == 0:
            if replica_count > 1 or next(upload_indices) == 0:
                await withhold_response(request, handler)
        elif request.headers.get(api.UNREACHABLE_HEADER) == "0":
            request[REPLICA_ID] = 0
        return await handler(request)

    mock.intercept_all(forward_or_stall)
    mock.invite = Invite(mock.network_id, "", mock.invite.urls[:replica_count])
    async with mock.create_client() as client:
        await client.submit_request(KEY, JoinQueue())  # A member knows the leader.
        await asyncio.wait_for(upload_segment(client, KEY, 1, 0, DATA * 4), TIMEOUT_S)
    assert mock.uploads[0] == DATA * 4


async def test_poll_that_needs_a_new_connection_restarts_other_requests(mock, monkeypatch):
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)
    is_request_stalled = asyncio.Event()

    async def stall_first_requests(request, handler):
        if len(mock.list_requests(request.path)) == 1:
            is_request_stalled.set()
            await withhold_response(request, handler)
        return create_json_response(REPLY) if "presence" in request.path else await handler(request)

    mock.intercept_all(stall_first_requests)
    mock.invite = Invite(mock.network_id, "", mock.invite.urls[:1])
    async with mock.create_client() as client:
        submission = asyncio.create_task(client.submit_request(KEY, JoinQueue()))
        await is_request_stalled.wait()
        await client.send_presence(KEY, create_presence, reconnect_delay_s=0.5)
        assert (await asyncio.wait_for(submission, TIMEOUT_S)).ledger_index == 2


async def answer_poll(request, handler):
    return create_json_response(REPLY) if "presence" in request.path else await handler(request)


async def test_turn_continues_while_the_checkpoint_file_is_blocked(mock, tmp_path):
    is_released = threading.Event()

    class BlockedCheckpointFile(CheckpointFile):
        def advance_checkpoint(self, checkpoint):
            assert is_released.wait(TIMEOUT_S)
            super().advance_checkpoint(checkpoint)

    mock.intercept_all(answer_poll)
    checkpoint_file = BlockedCheckpointFile(tmp_path, "accept")
    async with mock.create_client(checkpoint_file=checkpoint_file) as client:
        client.retry_policy.record_presence_reply(REPLY)
        assert await client.send_presence(KEY, create_presence) == REPLY
        assert (await client.submit_request(KEY, JoinQueue())).ledger_index == 2
        is_released.set()
        await asyncio.wait_for(client._history._write, TIMEOUT_S)
    assert checkpoint_file.load_checkpoint().ledger_index == 2


async def test_turn_continues_if_the_checkpoint_cannot_be_stored(mock, tmp_path, caplog):
    class FullCheckpointFile(CheckpointFile):
        def advance_checkpoint(self, checkpoint):
            raise OSError("No space left on device")

    async with mock.create_client(checkpoint_file=FullCheckpointFile(tmp_path, "accept")) as client:
        client.retry_policy.record_presence_reply(REPLY)
        assert (await client.submit_request(KEY, JoinQueue())).ledger_index == client.index == 2
    assert "No space left" in caplog.text


async def test_index_of_a_turn_on_a_full_disk_survives_a_restart(mock, tmp_path):
    class FullCheckpointFile(CheckpointFile):
        def advance_checkpoint(self, checkpoint):
            raise OSError("No space left on device")

    async with mock.create_client(checkpoint_file=FullCheckpointFile(tmp_path, "accept")) as client:
        client.retry_policy.record_presence_reply(REPLY)
        await client.submit_request(KEY, JoinQueue())
    async with mock.create_client(checkpoint_file=CheckpointFile(tmp_path, "accept")) as restarted:
        assert restarted.index >= client.index


async def test_slow_page_of_versions_survives_concurrent_heartbeats(mock, client):
    async def overtake_response(request, handler):
        index, response = len(mock.entries), await answer_poll(request, handler)
        if "versions" in request.path:
            mock.append_entries(1)
            await client.send_presence(KEY, create_presence)
            response.headers[api.INDEX_HEADER] = str(index)
        return response

    mock.intercept_all(overtake_response)
    assert await asyncio.wait_for(client.get_versions(0), TIMEOUT_S) == mock.versions


def stall_direct_writes(mock):
    """The leader's link passes reads only, and the followers forward."""

    async def forward_or_stall(request, handler):
        if request.method != "GET" and request[REPLICA_ID] == 0:
            await withhold_response(request, handler)
        elif request.headers.get(api.UNREACHABLE_HEADER) == "0":
            request[REPLICA_ID] = 0
        return await answer_poll(request, handler)

    mock.intercept_all(forward_or_stall)


@pytest.mark.parametrize(("reconnect_delay_s", "max_hold_s"), [(0.1, 3600), (3600, 0.1)])
async def test_late_poll_moves_later_writes_to_a_follower(
    mock, client, monkeypatch, reconnect_delay_s, max_hold_s
):
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", 3600)
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)
    await client.submit_request(KEY, JoinQueue())
    stall_direct_writes(mock)
    poll = client.send_presence(
        KEY, create_presence, reconnect_delay_s=reconnect_delay_s, max_hold_s=max_hold_s
    )
    assert await asyncio.wait_for(poll, TIMEOUT_S) == REPLY
    await client.get_byte_range(f"/v1/blobs/{mock.add_blob(DATA).hash}", 0, 10, 0)
    await asyncio.wait_for(client.submit_request(KEY, JoinQueue()), TIMEOUT_S)
    assert mock.list_requests("/v1/requests")[-1].replica_id != 0


@pytest.mark.parametrize("has_recovered", [False, True])
async def test_writes_return_to_a_leader_that_answers_again(
    mock, client, monkeypatch, has_recovered
):
    """F2253"""
    monkeypatch.setattr(poll_router, "HEDGE_DELAY_S", TIMEOUT_S)
    await client.submit_request(KEY, JoinQueue())
    client._selector.start_forwarding(0, 1)
    direct_polls, is_forwarded = [], asyncio.Event()

    async def forward_or_refuse(request, handler):
        if request[REPLICA_ID] == 0:
            direct_polls.append(request)
            await is_forwarded.wait()
            if not has_recovered:
                await withhold_response(request, handler)
            raise RequestError(ErrorCode.STALE_SEQUENCE, "Overtaken.")
        return await answer_poll(request, handler)

    mock.intercept_all(forward_or_refuse)
    for _ in range(2):
        await client.send_presence(KEY, create_presence, reconnect_delay_s=3600)
    is_forwarded.set()
    expected = (2, 0) if has_recovered else (1, 1)
    await wait_until(lambda: asyncio.sleep(0, (len(direct_polls), client.leader_id) == expected))
    assert (client._selector.unreachable_id is None) == has_recovered


async def test_forwarding_ends_when_the_follower_has_become_the_leader(mock, client):
    await client.submit_request(KEY, JoinQueue())
    client.retry_policy.record_presence_reply(REPLY)
    client._selector.start_forwarding(0, 1)
    mock.leader_id = 1
    await client.submit_request(KEY, JoinQueue())
    await wait_until(lambda: asyncio.sleep(0, client._selector.unreachable_id is None))
    await client.submit_request(KEY, JoinQueue())
    request = mock.list_requests("/v1/requests")[-1]
    assert (request.replica_id, api.UNREACHABLE_HEADER in request.headers) == (1, False)


async def test_poll_that_its_copy_overtook_is_no_error(mock, client, monkeypatch):
    monkeypatch.setattr(poll_router, "HEDGE_DELAY_S", TIMEOUT_S)
    has_copy, is_refused = asyncio.Event(), asyncio.Event()

    async def refuse_direct_polls(request, handler):
        if request[REPLICA_ID] == 0:
            await has_copy.wait()
            is_refused.set()
            raise RequestError(ErrorCode.STALE_SEQUENCE, "Overtaken.")
        has_copy.set()
        await is_refused.wait()
        await asyncio.sleep(0.1)
        return await answer_poll(request, handler)

    await client.submit_request(KEY, JoinQueue())
    mock.intercept_all(refuse_direct_polls)
    assert await client.send_presence(KEY, create_presence, reconnect_delay_s=0.1) == REPLY


async def test_late_submission_is_forwarded_after_one_probe(mock, client, monkeypatch):
    monkeypatch.setattr(failover, "_FORWARDING_PROBE_COUNT", 10**6)
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)
    await client.submit_request(KEY, JoinQueue())
    client.retry_policy.record_presence_reply(REPLY)
    stall_direct_writes(mock)
    receipt = await asyncio.wait_for(client.submit_request(KEY, JoinQueue()), TIMEOUT_S)
    assert receipt.ledger_index == 3
