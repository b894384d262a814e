"""Detects that a ledger lacks a stored checkpoint, and finds the checkpoint to replace it."""

import contextlib
from typing import cast

import msgspec

from mirelay.client.checkpoint_file import CheckpointFile, CheckpointFileError
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.errors import HistoryDivergedError
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.tokens import Invite


class Restore(msgspec.Struct, frozen=True):
    lost_checkpoint: Checkpoint
    checkpoint: Checkpoint  # The head of the restored ledger.
    version: int


async def detect_restore(
    invite: Invite, checkpoint_file: CheckpointFile, generation_file: GenerationFile
) -> Restore | None:
    """Return None if the ledger contains the stored checkpoint.

    A restored network may run on keys that a lost entry revoked, so `generation_file` is reset to
    what a majority of the replicas reports.
    """
    async with NetworkClient(invite) as client:
        if 2 * await client.learn_revocations() > client.replica_count:
            generation_file.replace_generations(client.generations)
    stored_checkpoint = Checkpoint(0, None)  # Stands for a damaged file.
    with contextlib.suppress(HistoryDivergedError, CheckpointFileError):
        if (checkpoint := checkpoint_file.load_checkpoint()) is None:
            return None
        stored_checkpoint = checkpoint
        async with NetworkClient(
            invite, checkpoint_file=checkpoint_file, generation_file=generation_file
        ) as client:
            await client.get_network()
            return None
    async with NetworkClient(invite, generation_file=generation_file) as client:
        # Not the signed head: the restored ledger may name the key of no running replica.
        await confirm_current_view(client)
        status = await client.get_status()
        return Restore(stored_checkpoint, cast(Checkpoint, client.checkpoint), status.version)
