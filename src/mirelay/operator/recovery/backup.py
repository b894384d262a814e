"""Online backups of a replica, and their restoration (journal/backup.md).

A backup is a data directory with a manifest. Its log changes last and atomically, so an
interrupted update leaves the previous backup intact.
"""

import math
import os
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.consensus import log_format
from mirelay.consensus.errors import LogCorruptionError, LogFormatError, LogWriteError
from mirelay.consensus.log_files import check_tail, read_snapshot, retry_read
from mirelay.consensus.log_store import SqliteLogStore, VerifiedPrefix
from mirelay.ledger.books import LedgerInvariantError
from mirelay.operator.recovery.backup_files import (
    AbsentBlobError,
    BackupError,
    copy_blobs,
    copy_caches,
    copy_checkpoints,
    copy_state,
    has_checkpoint,
    list_absent_hashes,
    warn_of_absent_checkpoint,
)
from mirelay.operator.recovery.backup_log import (
    append_rows,
    check_successor,
    find_intact_tail,
    has_tail,
    read_ledger_entry,
    read_log_content,
    rename_damaged_log,
    stage_log,
    stage_suffix,
)
from mirelay.operator.recovery.backup_replay import ReplayedLog, is_resumable, replay_log
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.types import Hash, Message
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError
from mirelay.replica.disk.state_store import StateStore
from mirelay.replica.disk.trust import open_write_counter
from mirelay.storage.blobs import check_format_marker
from mirelay.storage.directories import NEW_VOLUME_NAMES
from mirelay.storage.files import lock_directory, lock_directory_for_reading, write_file_atomically
from mirelay.storage.snapshots import get_snapshot_path

MANIFEST_FILE = "backup.json"
_MAX_CHECKED_BYTES = 128_000_000  # Of the log, and of the blobs, in a repeated backup.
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


def create_backup(
    config: ReplicaConfig, backup_directory: Path, *, is_full_check: bool = False
) -> BackupSummary:
    """Create or update a backup. The replica may be running, and its files are only read.

    Without `is_full_check`, it verifies only a sample of a large backup's earlier content.
    """
    source, backup = DataDirectory(config.data_directory), DataDirectory(backup_directory)
    check_format_marker(source.blob_directory)
    if not (backup_directory / MANIFEST_FILE).exists():
        _create_manifest(backup_directory, config.network_id)
    max_checked_bytes = math.inf if is_full_check else _MAX_CHECKED_BYTES
    with (
        _open_backup(backup_directory, config.network_id, is_writable=True),
        closing(StateStore(backup.state_snapshot_path, VerifiedPrefix)) as store,
    ):
        failures: set[str] = set()
        while True:
            try:
                with _stage_update(source, backup, config, store, max_checked_bytes) as log_path:
                    log = replay_log(log_path, store)
                    copy_checkpoints(log.select_checkpoints((backup, source)), source, backup)
                    copied_count = copy_blobs(log.blobs, source, backup, max_checked_bytes)
                    copy_caches(log.state, source, backup)
                    return _create_summary(log, copied_count)
            except (AbsentBlobError, UnusableSnapshotError) as error:
                # If the replica has released the blob since, a newer log does not need it.
                if str(error) in failures:
                    raise
                failures.add(str(error))
                if isinstance(error, UnusableSnapshotError):
                    store.clear()


@contextmanager
def _stage_update(
    source: DataDirectory,
    backup: DataDirectory,
    config: ReplicaConfig,
    store: StateStore[VerifiedPrefix],
    max_checked_bytes: float,
) -> Iterator[Path]:
    """Yield a log that `replay_log` can read. The backup gets its entries if the block succeeds."""
    tail = find_intact_tail(backup.log_path, max_checked_bytes)
    if tail and store.saved and source.log_path.is_file():
        first_index = min(tail.index, store.saved[0].tail.index)
        with stage_suffix(source, backup, first_index - 1) as log_path:
            with read_snapshot(log_path) as connection:
                if is_extension := has_tail(connection, tail) and is_resumable(connection, store):
                    _, new_tail = log_format.read_state(connection)
                    check_tail(log_format.read_tail(connection, new_tail.index), new_tail)
                    deque(log_format.read_entries(connection, first_index), maxlen=0)
            if is_extension:
                yield log_path
                append_rows(log_path, backup.log_path, tail.index + 1)
                return
    with stage_log(source, backup) as log_path:
        if read_log_content(log_path, config.network_id).last_entry.index == GENESIS_INDEX:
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
        yield log_path
        if damage is not None:
            rename_damaged_log(backup, damage)


def verify_backup(backup_directory: Path) -> BackupSummary:
    """Check the log's checksums, and the hash of every file that it needs. Nothing is written."""
    backup = DataDirectory(backup_directory)
    with _open_backup(backup_directory) as network_id:
        read_log_content(backup.log_path, network_id)
        log = replay_log(backup.log_path)
        for weights_hash, is_required in log.select_checkpoints((backup,)).items():
            if has_checkpoint(backup, weights_hash):
                continue
            if is_required or get_snapshot_path(backup.checkpoint_directory, weights_hash).exists():
                raise BackupError(
                    f"Checkpoint {weights_hash} in {backup_directory} is missing or corrupt. "
                    "`mirelay backup create` copies it again."
                )
            warn_of_absent_checkpoint(weights_hash)
        if hashes := list_absent_hashes(log.blobs, backup):
            raise BackupError(
                f"{len(hashes)} of {len(log.blobs)} blobs in {backup_directory} are missing or "
                f"corrupt, such as {hashes[0]}. "
                "`mirelay backup create --check-all` copies them again."
            )
        return _create_summary(log, 0)


def read_entry_hash(backup_directory: Path, index: int) -> str | None:
    """Return the hash of the backup's ledger entry `index`, or None if its log is shorter."""
    with _open_backup(backup_directory):
        entry = read_ledger_entry(DataDirectory(backup_directory).log_path, index)
    return entry.hash if entry else None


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
            read_log_content(log_path, config.network_id)
            copy_state(backup, target)
            with closing(StateStore(target.state_snapshot_path, VerifiedPrefix)) as store:
                try:
                    summary = _replay_restored_log(log_path, backup, target, store)
                except UnusableSnapshotError:
                    store.clear()
                    summary = _replay_restored_log(log_path, backup, target, store)
            with closing(SqliteLogStore(log_path)) as log:
                log.remove_write_ids()
            open_write_counter(config).clear()  # Earlier releases do not read the marker.
            write_file_atomically(target.restore_marker_path, b"")
            return summary


def _replay_restored_log(
    log_path: Path, backup: DataDirectory, target: DataDirectory, store: StateStore[VerifiedPrefix]
) -> BackupSummary:
    log = replay_log(log_path, store)
    try:
        copy_checkpoints(log.select_checkpoints((backup,), backup), backup, target)
        copied_blob_count = copy_blobs(log.blobs, backup, target)
    except AbsentBlobError as error:
        raise BackupError(
            f"The backup's file {error.path} is missing or corrupt, and the ledger cannot "
            "run without it. Copy the file of that name from any replica's disk, backup "
            f"or mirror to {error.target_path}, and repeat this command."
        ) from error
    copy_caches(log.state, backup, target)
    return _create_summary(log, copied_blob_count)


def _create_summary(log: ReplayedLog, copied_blob_count: int) -> BackupSummary:
    state, blob_bytes = log.state, sum(blob.size_bytes for blob in log.blobs)
    return BackupSummary(
        state.network_id, state.index, len(log.blobs), blob_bytes, copied_blob_count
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
    paths = [*backup.blob_directory.glob("blobs/*"), *backup.checkpoint_directory.glob("*")]
    return [*directory.glob(backup.log_path.name), *paths]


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
