"""Keeps a downloaded state and log apart until they are complete, and installs them at a start.

The marker file is the point of no return: a start without it deletes the directory, and a start
with it repeats the installation, of which every step is idempotent.
"""

import logging
import shutil
from contextlib import closing
from pathlib import Path

import msgspec
from msgspec.structs import replace

from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_store import SqliteLogStore, VerifiedPrefix
from mirelay.consensus.log_transfer import create_transfer_write
from mirelay.consensus.messages import Entry
from mirelay.consensus.write_counter import WriteCounter
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import remove_snapshot
from mirelay.replica.disk.state_snapshots import StateSnapshots
from mirelay.replica.transfer.messages import LogBatch, TransferError
from mirelay.storage.files import fsync_directory, write_file_atomically

_ENTRY_DECODER = msgspec.msgpack.Decoder(Entry)

_logger = logging.getLogger(__name__)


class TransferStaging:
    def __init__(self, directory: DataDirectory) -> None:
        self._directory = directory
        self.root = directory.transfer_directory
        self.state_path = self.root / "state"
        self._marker_path = self.root / "complete"

    def write_batch(self, batch: LogBatch) -> None:
        path = self.root / f"{batch.tail.index:016d}.log"
        write_file_atomically(path, msgspec.msgpack.encode(batch))

    def mark_complete(self, prefix: VerifiedPrefix) -> None:
        """The state, all batches through `prefix`, and its blobs must be durable."""
        write_file_atomically(self._marker_path, msgspec.msgpack.encode(prefix))

    def discard_files(self) -> None:
        if self.root.exists():
            self._marker_path.unlink(missing_ok=True)
            fsync_directory(self.root)
            shutil.rmtree(self.root)

    def install_transfer(self, replica_id: int, counter: WriteCounter) -> None:
        """Call it before the log is opened. Damaged files leave a log that consensus continues."""
        if self._marker_path.exists():
            try:
                self._install_files(replica_id, counter)
            except (TransferError, msgspec.DecodeError, UnicodeDecodeError) as error:
                _logger.warning("Discarding the state transfer: %s", error)
        self.discard_files()

    def _install_files(self, replica_id: int, counter: WriteCounter) -> None:
        prefix = msgspec.msgpack.decode(self._marker_path.read_bytes(), type=VerifiedPrefix)
        state_path, log_path = self._directory.state_snapshot_path, self._directory.log_path
        with closing(StateSnapshots(state_path, log_path, counter.has_lost_writes)) as snapshots:
            log, index = snapshots.log, prefix.tail.index
            for path in sorted(self.root.glob("*.log")):
                _install_batch(path, log, replica_id, index, counter)
                path.unlink()  # The disk needs no space for two copies.
            if log.get_last_index() < index or log.read_tail(index) != prefix.tail:
                raise TransferError(f"the log lacks the transferred entry {index}")
            if (hard_state := log.load_hard_state()).commit_index < index:  # It needed no batch.
                log.write(LogWrite(replace(hard_state, commit_index=index), ()))
        if self.state_path.exists():
            remove_snapshot(state_path)
            self.state_path.rename(state_path)
            fsync_directory(self._directory.root)
        _logger.info("Installed the state and the log through index %d.", index)


def _install_batch(
    path: Path, log: SqliteLogStore, replica_id: int, final_index: int, counter: WriteCounter
) -> None:
    batch = msgspec.msgpack.decode(path.read_bytes(), type=LogBatch)
    if batch.tail.index > log.get_last_index():
        batch.check_chain(log.read_tail(log.get_last_index()))
        entries = list(map(_ENTRY_DECODER.decode, batch.encoded_entries))
        hard_state = log.load_hard_state()
        log.write(
            create_transfer_write(replica_id, hard_state, entries, final_index, counter.clear)
        )
