import asyncio
import socket

import msgspec
import pytest

from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.verification import verify_genesis, verify_head
from mirelay.protocol.api import MIN_INDEX_HEADER
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, LedgerPosition
from mirelay.protocol.commands import FundPool
from mirelay.protocol.signing import Purpose, SigningKey
from tests.client.mock_network import create_json_response


async def test_client_sends_and_stores_its_newest_checkpoint(mock, tmp_path):
    mock.append_entries(4)
    file, expected = CheckpointFile(tmp_path, "accept"), LedgerPosition(5, mock.entries[4].hash)
    async with mock.create_client(min_index=3, checkpoint_file=file) as client:
        await client.get_versions(0)
        assert file.load_checkpoint() == expected
        await client.get_versions(0)
    first, last = mock.requests[0].headers, mock.requests[-1].headers
    assert (first[MIN_INDEX_HEADER], first.get(CHECKPOINT_HEADER)) == ("3", None)
    assert (last[MIN_INDEX_HEADER], last[CHECKPOINT_HEADER]) == ("5", str(expected))


async def test_client_also_sends_the_checkpoint_of_another_process(mock, tmp_path):
    file = CheckpointFile(tmp_path, "accept")
    async with mock.create_client(checkpoint_file=file) as client:
        await client.get_versions(0)
        mock.append_entries(1)
        file.advance_checkpoint(LedgerPosition(2, mock.entries[1].hash))
        await client.get_versions(0)
    sent = sorted(mock.requests[-1].headers[CHECKPOINT_HEADER].split(","))
    assert sent == [f"{entry.index}:{entry.hash}" for entry in mock.entries]


async def test_replica_status_does_not_move_the_checkpoint_to_another_history(mock, tmp_path):
    mock.append_entries(4)
    file, lost_checkpoint = CheckpointFile(tmp_path, "accept"), LedgerPosition(2, "f" * 64)
    file.advance_checkpoint(lost_checkpoint)
    async with mock.create_client(checkpoint_file=file) as client:
        await client.get_replica_status(0)
    assert file.load_checkpoint() == lost_checkpoint


async def test_retry_with_a_later_checkpoint_is_the_same_request(mock, client):
    request = FundPool(1)
    await client.get_versions(0)
    receipts = [await client.submit_request(mock.keys[0], request) for _ in range(2)]
    sent = {msgspec.json.decode(item.body)["checkpoint"] for item in mock.list_requests("requests")}
    assert sent == {f"{entry.index}:{entry.hash}" for entry in mock.entries}
    assert (receipts[0], len(mock.entries)) == (receipts[1], 2)


async def test_response_below_the_minimum_index_is_discarded(mock):
    async def answer_stale(request, handler):
        return create_json_response([], index=1)

    mock.append_entries(1)
    mock.interceptors = dict.fromkeys((0, 1), answer_stale)
    async with mock.create_client(min_index=2) as client:
        for _ in range(3):
            assert await client.get_versions(0) == mock.versions


async def test_response_that_a_concurrent_call_overtook_is_discarded(mock, client):
    await client.get_genesis()
    is_held, is_released = asyncio.Event(), asyncio.Event()

    async def hold_old_heads(request, handler):
        index, response = len(mock.entries), await handler(request)
        if request.path == "/v1/head" and not is_released.is_set():
            is_held.set()
            await is_released.wait()
            return create_json_response(msgspec.Raw(response.body), index=index)
        return response

    mock.intercept_all(hold_old_heads)
    slow_read = asyncio.create_task(client.get_head())
    await is_held.wait()
    mock.append_entries(1)
    await client.get_versions(0)
    is_released.set()
    assert (await slow_read).ledger_index == 2


async def test_result_is_withheld_if_the_index_cannot_be_stored(mock, tmp_path):
    def fail_to_store(checkpoint):
        raise OSError("No space left on device")

    seen, file = [], CheckpointFile(tmp_path, "accept")
    file.advance_checkpoint = fail_to_store
    async with mock.create_client(checkpoint_file=file, observer=seen.append) as client:
        with pytest.raises(OSError, match="No space"):
            await client.get_versions(0)
        assert client.index == 0
    assert [attempt.failure for attempt in seen] == ["No space left on device"]


async def test_replicas_of_another_network_are_refused(mock):
    mock.invite = msgspec.structs.replace(mock.invite, network_id="f" * 64)
    async with mock.create_client(timeout_s=1.5) as client:
        with pytest.raises(NetworkUnavailableError, match="the invite has network_id"):
            await client.get_genesis()


async def test_altered_genesis_entry_is_refused_despite_its_hash_field(mock):
    with pytest.raises(InvalidResponseError, match="genesis entry has hash"):
        verify_genesis({**mock.entries[0].to_stored_entry(), "time_ms": 1}, mock.network_id)


async def test_forged_heads_are_refused(mock):
    head = mock.create_head(mock.keys[0])
    verify_head(head, mock.network_id, mock.members)
    bad_signature = msgspec.structs.replace(head.signed_head, signature="0" * 128)
    payload = '{"version":9,' + head.signed_head.payload[1:]
    ambiguous = mock.keys[0].sign_text(mock.network_id, Purpose.HEAD, payload)
    for forged, cause in (
        (msgspec.structs.replace(head, signed_head=ambiguous), "duplicate key 'version'"),
        (mock.create_head(SigningKey(b"x" * 32)), "not a replica"),
        (msgspec.structs.replace(head, version=9), "differs from its signed statement"),
        (msgspec.structs.replace(head, signed_head=bad_signature), "signed_head is invalid"),
    ):
        with pytest.raises(InvalidResponseError, match=cause):
            verify_head(forged, mock.network_id, mock.members)


async def test_read_skips_replicas_with_forged_or_malformed_heads(mock, client):
    await client.get_genesis()

    async def forge_head(request, handler):
        return create_json_response(mock.create_head(SigningKey(b"x" * 32)))

    async def answer_garbage(request, handler):
        return create_json_response("<html>", status=502)

    mock.interceptors = {0: forge_head, 1: answer_garbage}
    for _ in range(3):
        assert (await client.get_head()).signed_head.signer == mock.keys[2].public_key


async def test_refused_connection_is_described_by_its_errno(mock):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{closed_socket.getsockname()[1]}"
        mock.invite = msgspec.structs.replace(mock.invite, urls=(url,))
        async with mock.create_client() as client:
            with pytest.raises(NetworkUnavailableError, match=r"connect: Connection refused$"):
                await client.get_replica_status(0)
