"""`detect_restore` without the leader, which alone refuses a checkpoint after the ledger's end."""

from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.client import restores
from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.generation_file import GenerationFile
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorCode
from tests.client.mock_network import refuse_with


async def detect_without_leader(mock, directory, monkeypatch, checkpoint):
    """Every request of a client with the checkpoint gets `replica_behind`."""

    def create_client(invite, **options):
        is_refused = "checkpoint_file" in options
        mock.intercept_all(
            refuse_with(ErrorCode.REPLICA_BEHIND)
            if is_refused
            else lambda request, handler: handler(request)
        )
        client = mock.create_client(timeout_s=0.5 if is_refused else 30, **options)
        client.get_status = AsyncMock(return_value=Mock(version=0))
        return client

    monkeypatch.setattr(restores, "NetworkClient", create_client)
    checkpoint_file = CheckpointFile(directory, "mirelay ledger accept-restore")
    checkpoint_file.replace_checkpoint(checkpoint)
    return await restores.detect_restore(mock.invite, checkpoint_file, GenerationFile(directory))


async def test_majority_confirms_that_the_ledger_ends_earlier(mock, tmp_path, monkeypatch):
    lost_checkpoint = LedgerPosition(2, "0" * 64)
    restore = await detect_without_leader(mock, tmp_path, monkeypatch, lost_checkpoint)
    assert restore.lost_checkpoint == lost_checkpoint
    assert restore.checkpoint == LedgerPosition(1, mock.entries[0].hash)


async def test_brief_outage_is_not_a_restore(mock, tmp_path, monkeypatch):
    checkpoint = LedgerPosition(1, mock.entries[0].hash)
    with pytest.raises(NetworkUnavailableError, match="Scripted refusal"):
        await detect_without_leader(mock, tmp_path, monkeypatch, checkpoint)
