"""What one client has seen of the ledger, which every later response must extend."""

import asyncio
import contextlib
import logging

from mirelay.client.checkpoint_file import CheckpointFile, is_newer_checkpoint
from mirelay.client.checkpoint_marker import CheckpointMarker
from mirelay.client.errors import HistoryDivergedError
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorCode

_FINAL_WRITE_TIMEOUT_S = 0.25

_logger = logging.getLogger(__name__)


class HistoryTracker:
    def __init__(self, min_index: int, checkpoint_file: CheckpointFile | None) -> None:
        self.index = min_index
        self._file = checkpoint_file
        self._write: asyncio.Future[OSError | None] | None = None  # The newest one.
        self._has_write_failed = False
        self._marker = checkpoint_file.create_marker() if checkpoint_file else None
        self._marker_creation: asyncio.Future[None] | None = None
        self._owns_marker = False
        # Whether another process may have seen an entry that the file lacks.
        self.needs_confirmation = bool(self._marker and self._marker.is_checkpoint_incomplete())
        self.checkpoint = self._written_checkpoint = self._load_stored_checkpoint()

    async def close_marker(self) -> None:
        if self._write is not None and self._owns_marker:
            await asyncio.wait([self._write], timeout=_FINAL_WRITE_TIMEOUT_S)
        if self._marker is not None and self._owns_marker:
            self._owns_marker = False
            if self._is_file_complete:
                with contextlib.suppress(OSError):
                    self._marker.remove_file()
            self._marker.release_lock()

    def load_checkpoints(self) -> set[LedgerPosition]:
        """Return the checkpoint of this client, and that of the file if it differs.

        Another process may have stored one of another history, so neither implies the other.
        """
        return {item for item in (self.checkpoint, self._load_stored_checkpoint()) if item}

    async def record_checkpoint(self, checkpoint: LedgerPosition, *, is_urgent: bool) -> None:
        """Call this before any caller sees the response that `checkpoint` came with.

        With `is_urgent`, it does not wait for the disk. Until the write has ended, the checkpoint
        is in memory only, which the `CheckpointMarker` shows.
        """
        if is_urgent and self._marker is not None and not self._owns_marker:
            await self._create_marker(self._marker)
        if self._file is not None and not is_urgent:
            await self._store_checkpoint(self._file, checkpoint)
        if is_newer_checkpoint(checkpoint, self.checkpoint):
            self.checkpoint = checkpoint
            self.index = max(self.index, checkpoint.ledger_index)
            self._start_background_write()
        self._update_marker()

    def create_divergence_error(self, cause: str) -> HistoryDivergedError:
        remedy = f"run `{self._file.accept_command}`" if self._file else "restart this process"
        return HistoryDivergedError(
            f"{cause} Turns and payments in them are undone. To continue on the restored ledger, "
            f"{remedy}. [{ErrorCode.HISTORY_DIVERGED}]"
        )

    @property
    def _is_ahead_of_file(self) -> bool:
        checkpoint = self.checkpoint
        return checkpoint is not None and is_newer_checkpoint(checkpoint, self._written_checkpoint)

    @property
    def _is_file_complete(self) -> bool:
        return not (self.needs_confirmation or self._is_ahead_of_file)

    async def _create_marker(self, marker: CheckpointMarker) -> None:
        """This waits for the disk at the start of the first call, before any deposit is locked."""
        if self._marker_creation is None:
            loop = asyncio.get_running_loop()
            self._marker_creation = loop.run_in_executor(None, marker.create_file)
        await asyncio.shield(self._marker_creation)
        self._owns_marker = True

    def _update_marker(self) -> None:
        if self._marker is not None and self._owns_marker:
            (self._marker.acquire_lock if self._is_file_complete else self._marker.release_lock)()

    async def _store_checkpoint(self, file: CheckpointFile, checkpoint: LedgerPosition) -> None:
        while is_newer_checkpoint(checkpoint, self.checkpoint):
            if self._write is not None and not self._write.done():
                await asyncio.wait([self._write])
            elif error := await asyncio.shield(self._start_write(file, checkpoint)):
                raise error
            else:
                return

    def _start_background_write(self) -> None:
        is_idle = self._write is None or self._write.done()
        checkpoint = self.checkpoint
        if self._file and checkpoint and is_idle and self._is_ahead_of_file:
            self._start_write(self._file, checkpoint).add_done_callback(self._log_failure)

    def _start_write(
        self, file: CheckpointFile, checkpoint: LedgerPosition
    ) -> asyncio.Future[OSError | None]:
        """Only one write is in progress, so a disk that hangs occupies only one thread."""
        loop = asyncio.get_running_loop()
        self._write = loop.run_in_executor(None, self._write_file, file, checkpoint)
        self._write.add_done_callback(self._finish_write)
        return self._write

    def _finish_write(self, write: asyncio.Future[OSError | None]) -> None:
        if self._owns_marker and not (write.cancelled() or write.exception() or write.result()):
            self._start_background_write()  # For a response that arrived just before this call.
        self._update_marker()

    def _log_failure(self, write: asyncio.Future[OSError | None]) -> None:
        error = None if write.cancelled() else write.exception() or write.result()
        if error and not self._has_write_failed:
            _logger.warning("Cannot store the newest ledger index: %s", error)
        self._has_write_failed = error is not None

    def _write_file(self, file: CheckpointFile, checkpoint: LedgerPosition) -> OSError | None:
        """Also store the checkpoints of urgent responses that arrive during this write."""
        try:
            file.advance_checkpoint(checkpoint)
            while self.checkpoint and is_newer_checkpoint(self.checkpoint, checkpoint):
                file.advance_checkpoint(checkpoint := self.checkpoint)
        except OSError as error:
            return error
        self._written_checkpoint = checkpoint
        return None

    def _load_stored_checkpoint(self) -> LedgerPosition | None:
        checkpoint = self._file.load_checkpoint() if self._file else None
        if checkpoint is not None:
            self.index = max(self.index, checkpoint.ledger_index)
        return checkpoint
