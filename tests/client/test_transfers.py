import asyncio
import random

import pytest
from aiohttp import web

from mirelay.client import failover, transfers
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.transfers import download_blob, upload_segment
from mirelay.protocol.api import INDEX_HEADER, PresenceReply, QueueState
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.signing import SigningKey
from tests.client.mock_network import REPLICA_ID, withhold_response

DATA = random.Random(0).randbytes(4500)


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(transfers, "MAX_DOWNLOAD_CHUNK_BYTES", 1000)


def list_offsets(mock):
    ranges = [request.headers["Range"] for request in mock.list_requests("/blobs")]
    return [int(text.removeprefix("bytes=").split("-")[0]) for text in ranges]


async def flip_bytes(request, handler):
    response = await handler(request)
    response.body = bytes(byte ^ 1 for byte in response.body)
    return response


async def test_download_resumes_a_partial_file_and_reuses_a_complete_one(mock, client, tmp_path):
    blob, path = mock.add_blob(DATA), tmp_path / "blob"
    (tmp_path / "blob.partial").write_bytes(DATA[:2500])
    assert await download_blob(client, blob, path) == DATA
    assert set(list_offsets(mock)) == {2500, 3500}
    mock.requests.clear()
    assert await download_blob(client, blob, path) == DATA
    assert list_offsets(mock) == []
    assert not (tmp_path / "blob.partial").exists()


@pytest.mark.parametrize("name", ["blob", "blob.partial"])
@pytest.mark.parametrize("content", [b"x" * 100, b"x" * len(DATA), DATA + b"x"], ids=len)
async def test_damaged_local_file_is_downloaded_again(mock, client, tmp_path, name, content):
    (tmp_path / name).write_bytes(content)
    assert await download_blob(client, mock.add_blob(DATA), tmp_path / "blob") == DATA
    assert (tmp_path / "blob").read_bytes() == DATA


async def test_consecutive_downloads_use_one_replica(mock, client, tmp_path, monkeypatch):
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", 3600)
    for size_bytes in range(1, 5):
        await download_blob(client, mock.add_blob(DATA[:size_bytes]), tmp_path / str(size_bytes))
    assert len({request.replica_id for request in mock.requests}) == 1


@pytest.mark.parametrize("nearest_id", range(3))
async def test_called_device_downloads_from_the_first_replica_to_answer(
    mock, client, tmp_path, monkeypatch, nearest_id
):
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", 3600)
    reply = PresenceReply(QueueState.CALLED, 1000, 0, 0, "", priority_token="token")
    client.retry_policy.record_presence_reply(reply)
    mock.intercept_all(withhold_response)
    del mock.interceptors[nearest_id]
    await client.get_versions(0)
    for size_bytes in range(1, 5):
        await download_blob(client, mock.add_blob(DATA[:size_bytes]), tmp_path / str(size_bytes))
        await client.get_network()
    later_requests = mock.list_requests("/blobs") + mock.list_requests("/network")
    assert [request.replica_id for request in later_requests] == [nearest_id] * 8


async def test_download_continues_elsewhere_when_a_replica_stops_mid_body(
    mock, client, tmp_path, monkeypatch
):
    monkeypatch.setattr(failover, "SILENCE_TIMEOUT_S", 3600)

    async def stall_at_third_chunk(request, handler):
        response = await handler(request)
        if request.http_range.start != 2000:
            return response
        mock.interceptors = {request[REPLICA_ID]: withhold_response}
        stream = web.StreamResponse(status=206, headers=response.headers)
        await stream.prepare(request)
        await stream.write(response.body[:10])
        return await withhold_response(request, handler)

    mock.intercept_all(stall_at_third_chunk)
    assert await download_blob(client, mock.add_blob(DATA), tmp_path / "blob") == DATA
    offsets = list_offsets(mock)
    assert offsets == sorted(offsets)
    assert offsets.count(2000) >= 2


async def test_hedge_is_cancelled_once_the_first_attempt_receives_data(mock, tmp_path):
    is_hedged, is_cancelled = asyncio.Event(), asyncio.Event()

    async def answer_slowly(request, handler):
        if len(mock.list_requests("/blobs")) > 1:
            is_hedged.set()
            await withhold_response(request, handler)
        await is_hedged.wait()
        response = await handler(request)
        headers = {**response.headers, INDEX_HEADER: "1", HASH_HEADER: mock.network_id}
        stream = web.StreamResponse(status=206, headers=headers)
        await stream.prepare(request)
        await stream.write(response.body[:10])
        await is_cancelled.wait()
        await stream.write_eof(response.body[10:])
        return stream

    def observe_attempt(attempt):
        if attempt.failure == "cancelled":
            is_cancelled.set()

    mock.intercept_all(answer_slowly)
    async with mock.create_client(observer=observe_attempt) as client:
        blob = mock.add_blob(DATA[:1000])
        assert await download_blob(client, blob, tmp_path / "blob") == DATA[:1000]


@pytest.mark.parametrize("healthy_id", range(3))
async def test_download_finds_the_one_replica_with_correct_bytes(
    mock, client, tmp_path, healthy_id
):
    mock.intercept_all(flip_bytes)
    del mock.interceptors[healthy_id]
    assert await download_blob(client, mock.add_blob(DATA), tmp_path / "blob") == DATA


async def test_wrong_bytes_from_every_replica_leave_no_file(mock, client, tmp_path):
    mock.intercept_all(flip_bytes)
    with pytest.raises(NetworkUnavailableError, match="blob has hash"):
        await download_blob(client, mock.add_blob(DATA), tmp_path / "blob")
    assert not (tmp_path / "blob").exists()


async def test_upload_restarts_on_a_new_leader_and_resumes_on_the_same_one(mock, client):
    segment, key = random.Random(1).randbytes(600_000), SigningKey(b"k" * 32)
    mock.uploads[1] += segment[:500_000]

    async def change_leader(request, handler):
        response = await handler(request)
        mock.leader_id = 1
        return response

    mock.interceptors[0] = change_leader
    reference = await upload_segment(client, key, 1, 0, segment)
    assert reference == transfers.describe_blob(segment)
    assert 0 < len(mock.uploads[0]) < len(segment)
    assert mock.uploads[1] == segment
    assert len(mock.list_requests("/segments")[-1].body) == 100_000
