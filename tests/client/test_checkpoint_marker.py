"""An index that a turn could not store never lets a later read go backward."""

import asyncio
import contextlib
import threading

import pytest

from mirelay.client import network_client
from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.errors import NetworkUnavailableError
from mirelay.protocol import api
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode
from tests.client.mock_network import refuse_with
from tests.support.client.slow_paths import KEY, REPLY, TIMEOUT_S


class FullCheckpointFile(CheckpointFile):
    def advance_checkpoint(self, checkpoint):
        raise OSError("No space left on device")


@pytest.fixture(autouse=True)
def shorten_confirmation(monkeypatch):
    monkeypatch.setattr(network_client, "LEADER_CHANGE_TIMEOUT_S", 0)


@contextlib.asynccontextmanager
async def advance_index_in_turn(mock, checkpoint_file):
    async with mock.create_client(checkpoint_file=checkpoint_file) as client:
        client.retry_policy.record_presence_reply(REPLY)
        await client.submit_request(KEY, JoinQueue())
        yield client


async def read_from_lagging_minority(mock, directory, index):
    async def answer_with_index(request, handler):
        response = await handler(request)
        response.headers[api.INDEX_HEADER] = str(index)
        return response

    mock.intercept_all(refuse_with(ErrorCode.REPLICA_RECOVERING))
    mock.interceptors[2] = answer_with_index
    checkpoint_file = CheckpointFile(directory, "accept")
    try:
        async with mock.create_client(checkpoint_file=checkpoint_file, timeout_s=2) as client:
            await client.get_versions(0)
            return client.index
    finally:
        mock.interceptors = {}


@pytest.mark.slow
async def test_unstored_index_makes_other_clients_require_a_majority(mock, tmp_path):
    async with advance_index_in_turn(mock, FullCheckpointFile(tmp_path, "accept")):
        with pytest.raises(NetworkUnavailableError, match="need a majority"):
            await read_from_lagging_minority(mock, tmp_path, 1)
    with pytest.raises(NetworkUnavailableError, match="need a majority"):
        await read_from_lagging_minority(mock, tmp_path, 1)


async def test_one_replica_suffices_again_once_the_write_ends(mock, tmp_path):
    is_released = threading.Event()

    class BlockedCheckpointFile(CheckpointFile):
        def advance_checkpoint(self, checkpoint):
            assert is_released.wait(TIMEOUT_S)
            super().advance_checkpoint(checkpoint)

    async with advance_index_in_turn(mock, BlockedCheckpointFile(tmp_path, "accept")) as client:
        with pytest.raises(NetworkUnavailableError, match="need a majority"):
            await read_from_lagging_minority(mock, tmp_path, 1)
        is_released.set()
        await asyncio.wait_for(client._history._write, TIMEOUT_S)
        assert await read_from_lagging_minority(mock, tmp_path, 2) == 2
    assert await read_from_lagging_minority(mock, tmp_path, 2) == 2


async def test_unconfirmed_turn_keeps_the_marker_of_an_earlier_process(mock, tmp_path):
    checkpoint_file = CheckpointFile(tmp_path, "accept")
    checkpoint_file.create_marker().create_file()
    options = {"checkpoint_file": checkpoint_file, "allows_unconfirmed_start": True}
    async with mock.create_client(**options) as client:
        client.retry_policy.record_presence_reply(REPLY)
        await client.get_versions(0)
    assert checkpoint_file.create_marker().is_checkpoint_incomplete()
