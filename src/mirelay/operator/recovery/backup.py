"""Online backups of a replica, and their restoration (journal/backup.md).

A backup is a data directory with a manifest. Its log is replaced last and atomically, so an
interrupted update leaves the previous backup intact.
"""

import itertools
import os
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.consensus.errors import LogCorruptionError, LogFormatError, LogWriteError
from mirelay.consensus.log_files import read_log, retry_read
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.ledger.books import LedgerInvariantError
from mirelay.operator.recovery.backup_files import (
    AbsentBlobError,
    BackupError,
    copy_blobs,
    copy_checkpoints,
    has_checkpoint,
    list_absent_hashes,
    warn_of_absent_checkpoint,
)
from mirelay.operator.recovery.backup_log import (
    LogContent,
    check_successor,
    read_log_content,
    rename_damaged_log,
    replay_log,
    stage_log,
)
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.types import BlobReference, Hash, Message
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.trust import open_write_counter
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.storage.blobs import check_format_marker
from mirelay.storage.directories import NEW_VOLUME_NAMES
from mirelay.storage.files import lock_directory, lock_directory_for_reading, write_file_atomically
from mirelay.storage.snapshots import get_snapshot_path

MANIFEST_FILE = "backup.json"
_IGNORED_NAMES = NEW_VOLUME_NAMES | {"lock"}


class BackupSummary(Message, frozen=True):
    network_id: str
    last_index: int
    blob_count: int
    blob_bytes: int
    copied_blob_count: int


class _Manifest(Message, frozen=True):
    format_version: Literal[1]
    network_id: Hash


def create_backup(config: ReplicaConfig, backup_directory: Path) -> BackupSummary:
    """Create or update a backup. The replica may be running, and its files are only read."""
    source, backup = DataDirectory(config.data_directory), DataDirectory(backup_directory)
    check_format_marker(source.blob_directory)
    if not (backup_directory / MANIFEST_FILE).exists():
        _create_manifest(backup_directory, config.network_id)
    with _open_backup(backup_directory, config.network_id, is_writable=True):
        failures: set[str] = set()
        while True:
            try:
                return _update_backup(source, backup, config)
            except AbsentBlobError as error:
                # If the replica has released the blob since, a newer log does not need it.
                if str(error) in failures:
                    raise
                failures.add(str(error))


def _update_backup(
    source: DataDirectory, backup: DataDirectory, config: ReplicaConfig
) -> BackupSummary:
    with stage_log(source, backup) as log_path:
        content = read_log_content(log_path, config.network_id)
        if content.last_entry.index == GENESIS_INDEX:
            # Its restore would look like the network's first start, which holds no payouts.
            raise BackupError("The log has only the genesis entry. Start the replicas first.")
        damage = None
        if backup.log_path.exists():
            try:
                previous = retry_read(lambda: read_log_content(backup.log_path, config.network_id))
            except LogCorruptionError as error:
                damage = error
            else:
                check_successor(backup, previous, log_path, config)
        blobs, checkpoint_hashes = replay_log(log_path, (backup, source))
        copy_checkpoints(checkpoint_hashes, source, backup)
        summary = _create_summary(content, blobs, copy_blobs(blobs, source, backup))
        if damage is not None:
            rename_damaged_log(backup, damage)
        return summary


def verify_backup(backup_directory: Path) -> BackupSummary:
    """Check the log's checksums, and the hash of every file that it needs. Nothing is written."""
    backup = DataDirectory(backup_directory)
    with _open_backup(backup_directory) as network_id:
        content = read_log_content(backup.log_path, network_id)
        blobs, checkpoint_hashes = replay_log(backup.log_path, (backup,))
        for weights_hash, is_required in checkpoint_hashes.items():
            if has_checkpoint(backup, weights_hash):
                continue
            if is_required or get_snapshot_path(backup.checkpoint_directory, weights_hash).exists():
                raise BackupError(
                    f"Checkpoint {weights_hash} in {backup_directory} is missing or corrupt. "
                    "`mirelay backup create` copies it again."
                )
            warn_of_absent_checkpoint(weights_hash)
        if hashes := list_absent_hashes(blobs, backup):
            raise BackupError(
                f"{len(hashes)} of {len(blobs)} blobs in {backup_directory} are missing or "
                f"corrupt, such as {hashes[0]}. `mirelay backup create` copies them again."
            )
        return _create_summary(content, blobs, 0)


def read_entry_hash(backup_directory: Path, index: int) -> str | None:
    """Return the hash of the backup's ledger entry `index`, or None if its log is shorter."""
    log_path = DataDirectory(backup_directory).log_path
    with _open_backup(backup_directory), read_log(log_path) as (_, entries):
        genesis_entry = next(entries)
        reader = EntryReader(lambda start, stop: [genesis_entry])
        ledger_entry = read_genesis_entry(genesis_entry)
        for entry in itertools.islice(entries, index - GENESIS_INDEX):
            ledger_entry = reader.read_entry(entry, ledger_entry)
    return ledger_entry.hash if ledger_entry.index == index else None


def restore_backup(backup_directory: Path, config: ReplicaConfig) -> BackupSummary:
    """Fill a data directory that has no log. The replica then starts as one with an old disk."""
    backup, target = DataDirectory(backup_directory), DataDirectory(config.data_directory)
    with _open_backup(backup_directory, config.network_id), lock_directory(target.root):
        # This includes damaged logs, and a write-ahead log that SQLite would apply to the copy.
        if any(target.root.glob(f"{target.log_path.name}*")):
            raise BackupError(
                f"{target.root} holds a log, which may be newer than the backup. "
                "Move that directory aside first."
            )
        with stage_log(backup, target) as log_path:
            content = read_log_content(log_path, config.network_id)
            blobs, checkpoint_hashes = replay_log(log_path, (backup,), backup)
            try:
                copy_checkpoints(checkpoint_hashes, backup, target)
                copied_blob_count = copy_blobs(blobs, backup, target)
            except AbsentBlobError as error:
                raise BackupError(
                    f"The backup's file {error.path} is missing or corrupt, and the ledger cannot "
                    "run without it. Copy the file of that name from any replica's disk, backup "
                    f"or mirror to {error.target_path}, and repeat this command."
                ) from error
            with closing(SqliteLogStore(log_path)) as log:
                log.remove_write_ids()
            open_write_counter(config).clear()  # Earlier releases do not read the marker.
            write_file_atomically(target.restore_marker_path, b"")
            return _create_summary(content, blobs, copied_blob_count)


def _create_summary(
    content: LogContent, blobs: list[BlobReference], copied_blob_count: int
) -> BackupSummary:
    blob_bytes = sum(blob.size_bytes for blob in blobs)
    return BackupSummary(
        content.network_id, content.last_entry.index, len(blobs), blob_bytes, copied_blob_count
    )


def _create_manifest(directory: Path, network_id: str) -> None:
    with lock_directory(directory):
        names = (path.name for path in directory.iterdir())
        if any(name not in _IGNORED_NAMES and name[0] != "." for name in names):
            raise BackupError(f"{directory} is neither empty nor a backup.")
        manifest = msgspec.json.encode(_Manifest(1, network_id))
        write_file_atomically(directory / MANIFEST_FILE, manifest + b"\n")


def _list_stored_files(directory: Path) -> list[Path]:
    """Any run of `backup create` can have been another user's."""
    backup = DataDirectory(directory)
    paths = [backup.log_path, *backup.blob_directory.glob("blobs/*")]
    paths += backup.checkpoint_directory.glob("*")
    return [path for path in paths if path.exists()]


@contextmanager
def _open_backup(
    directory: Path, expected_network_id: str | None = None, *, is_writable: bool = False
) -> Iterator[str]:
    """Lock the backup, and yield its network id."""
    if path := next(
        (item for item in _list_stored_files(directory) if not os.access(item, os.R_OK)), None
    ):
        raise BackupError(  # It would otherwise count as corrupt.
            f"This user may not read {path}. Run `chown -R` on {directory} for the replica's user, "
            "and create later backups as that user."
        )
    try:
        manifest = msgspec.json.decode((directory / MANIFEST_FILE).read_bytes(), type=_Manifest)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise BackupError(f"{directory} has no valid {MANIFEST_FILE}: {error}") from error
    if expected_network_id not in (None, manifest.network_id):
        raise BackupError(
            f"{directory} is a backup of network {manifest.network_id}, "
            f"not of {expected_network_id}."
        )
    try:
        with lock_directory(directory) if is_writable else lock_directory_for_reading(directory):
            check_format_marker(DataDirectory(directory).blob_directory)
            yield manifest.network_id
    except (LogCorruptionError, LogFormatError, LogWriteError, LedgerInvariantError) as error:
        raise BackupError(str(error)) from error
