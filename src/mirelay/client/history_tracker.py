"""What one client has seen of the ledger, which every later response must extend."""

import asyncio

from mirelay.client.checkpoint_file import CheckpointFile, is_newer_checkpoint
from mirelay.client.errors import HistoryDivergedError
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.errors import ErrorCode


class HistoryTracker:
    def __init__(self, min_index: int, checkpoint_file: CheckpointFile | None) -> None:
        self.index = min_index
        self._file = checkpoint_file
        self._write_lock = asyncio.Lock()
        self.checkpoint = self._load_stored_checkpoint()

    @property
    def is_writing(self) -> bool:
        return self._write_lock.locked()

    def load_checkpoints(self) -> set[Checkpoint]:
        """Return the checkpoint of this client, and that of the file if it differs.

        Another process may have stored one of another history, so neither implies the other.
        """
        return {item for item in (self.checkpoint, self._load_stored_checkpoint()) if item}

    async def record_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Call this before any caller sees the response that `checkpoint` came with."""
        if not is_newer_checkpoint(checkpoint, self.checkpoint):
            return
        async with self._write_lock:
            if not is_newer_checkpoint(checkpoint, self.checkpoint):
                return
            if self._file is not None:
                await asyncio.to_thread(self._file.advance_checkpoint, checkpoint)
            self.checkpoint = checkpoint
            self.index = max(self.index, checkpoint.ledger_index)

    def create_divergence_error(self, cause: str) -> HistoryDivergedError:
        remedy = f"run `{self._file.accept_command}`" if self._file else "restart this process"
        return HistoryDivergedError(
            f"{cause} Turns and payments in them are undone. To continue on the restored ledger, "
            f"{remedy}. [{ErrorCode.HISTORY_DIVERGED}]"
        )

    def _load_stored_checkpoint(self) -> Checkpoint | None:
        checkpoint = self._file.load_checkpoint() if self._file else None
        if checkpoint is not None:
            self.index = max(self.index, checkpoint.ledger_index)
        return checkpoint
