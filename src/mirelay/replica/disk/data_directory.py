"""The layout of a replica's data directory."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from mirelay.consensus.log import create_genesis_write
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.ledger.machine import create_genesis_entry
from mirelay.protocol.network import Genesis
from mirelay.storage.blobs import BlobStore
from mirelay.storage.files import create_directory


@dataclass(frozen=True)
class DataDirectory:
    root: Path

    @property
    def log_path(self) -> Path:
        return self.root / "log.sqlite"

    @property
    def state_snapshot_path(self) -> Path:
        return self.root / "state"

    @property
    def obsolete_snapshot_path(self) -> Path:
        """The state snapshot of earlier releases, which is larger than the log."""
        return self.root / "state.sqlite"

    @property
    def write_counter_path(self) -> Path:
        """Used only by a single replica."""
        return self.root / "write-counter"

    @property
    def restore_marker_path(self) -> Path:
        """An empty file that exists from `backup restore` until the replica has recovered."""
        return self.root / "restored"

    @property
    def replaced_log_marker_path(self) -> Path:
        """An empty file that `record_log_replacement` creates."""
        return self.root / "log-replaced"

    @property
    def archive_url_path(self) -> Path:
        return self.root / "archive-url"

    @property
    def transfer_directory(self) -> Path:
        """Exists only during a state transfer."""
        return self.root / "transfer"

    @property
    def blob_directory(self) -> Path:
        return self.root / "store"

    @property
    def snapshot_directory(self) -> Path:
        return self.root / "snapshots"

    @property
    def checkpoint_directory(self) -> Path:
        return self.root / "checkpoints"

    @property
    def average_directory(self) -> Path:
        return self.root / "averages"


def initialize_data_directory(
    directory: Path, genesis: Genesis, blob_paths: Iterable[Path]
) -> None:
    """Write entry 1 and its blobs. Nothing else creates a ledger: an empty replica only follows."""
    layout = DataDirectory(directory)
    if layout.log_path.exists():
        raise FileExistsError(f"{layout.log_path} already holds a ledger.")
    create_directory(directory)
    blobs = BlobStore(layout.blob_directory)
    stored_hashes = {blobs.put_file(path) for path in blob_paths}
    if absent_hashes := {blob.hash for blob in genesis.blobs} - stored_hashes:
        raise ValueError(f"blob_paths lacks the genesis blobs {sorted(absent_hashes)}.")
    log = SqliteLogStore(layout.log_path)
    try:
        log.write(create_genesis_write(create_genesis_entry(genesis).body))
    finally:
        log.close()
