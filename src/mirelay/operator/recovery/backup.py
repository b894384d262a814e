"""Online backups of a replica, and their restoration (journal/backup.md).

A backup is a data directory with a manifest. Its log is replaced last and atomically, so an
interrupted update leaves the previous backup intact.
"""

import itertools
import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.consensus.errors import LogCorruptionError, LogFormatError, LogWriteError
from mirelay.consensus.log import take_prefix
from mirelay.consensus.log_files import backup_log, read_log, retry_read
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.lineage import is_base_checkpoint
from mirelay.ledger.machine import Ledger
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.network import REPLICA_COUNTS
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.types import BlobReference, Hash, Message
from mirelay.replica.blobs.retention import BlobRetention, list_entry_names
from mirelay.replica.disk.commit_index import infer_commit_index
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.trust import open_write_counter
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.storage.blobs import BlobStore, check_format_marker, get_blob_path, has_file_hash
from mirelay.storage.directories import NEW_VOLUME_NAMES
from mirelay.storage.files import (
    fsync_directory,
    lock_directory,
    lock_directory_for_reading,
    write_file_atomically,
)
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path, read_snapshot

MANIFEST_FILE = "backup.json"
_STAGED_LOG_FILE = "staged-log.sqlite"
_IGNORED_NAMES = NEW_VOLUME_NAMES | {"lock"}

_logger = logging.getLogger(__name__)


class BackupError(ValueError):
    """A backup or a data directory that is damaged, incomplete or from another network."""


class _AbsentBlobError(BackupError):
    """The source has no intact copy of a blob."""

    def __init__(self, kind: str, path: Path, target_path: Path) -> None:
        super().__init__(
            f"{kind} {path} is missing or corrupt. A running replica repairs it from its peers."
        )
        self.path = path
        self.target_path = target_path


class BackupSummary(Message, frozen=True):
    network_id: str
    last_index: int
    blob_count: int
    blob_bytes: int
    copied_blob_count: int


class _Manifest(Message, frozen=True):
    format_version: Literal[1]
    network_id: Hash


@dataclass(frozen=True)
class _LogContent:
    network_id: str
    last_entry: Entry
    committed_entry: Entry  # The last one that the log knows to be committed.

    def create_summary(self, blobs: list[BlobReference], copied_blob_count: int) -> BackupSummary:
        blob_bytes = sum(blob.size_bytes for blob in blobs)
        return BackupSummary(
            self.network_id, self.last_entry.index, len(blobs), blob_bytes, copied_blob_count
        )


@dataclass(frozen=True)
class _MemoryLog:
    """A `LogReader`. Opening a `SqliteLogStore` would write to the backup."""

    entries: list[Entry]

    def get_last_index(self) -> int:
        return len(self.entries)

    def get_term(self, index: int) -> int:
        return self.entries[index - 1].term if index else 0

    def get_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[Entry]:
        return take_prefix(self.entries[start_index - 1 : stop_index - 1], max_bytes)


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
            except _AbsentBlobError as error:
                # If the replica has released the blob since, a newer log does not need it.
                if str(error) in failures:
                    raise
                failures.add(str(error))


def _update_backup(
    source: DataDirectory, backup: DataDirectory, config: ReplicaConfig
) -> BackupSummary:
    with _stage_log(source, backup) as log_path:
        content = _read_log_content(log_path, config.network_id)
        if content.last_entry.index == GENESIS_INDEX:
            # Its restore would look like the network's first start, which holds no payouts.
            raise BackupError("The log has only the genesis entry. Start the replicas first.")
        damage = None
        if backup.log_path.exists():
            try:
                previous = retry_read(lambda: _read_log_content(backup.log_path, config.network_id))
            except LogCorruptionError as error:
                damage = error
            else:
                _check_successor(backup, previous, log_path, config)
        blobs, checkpoint_hashes = _replay_log(log_path, (backup, source))
        _copy_checkpoints(checkpoint_hashes, source, backup)
        summary = content.create_summary(blobs, _copy_blobs(blobs, source, backup))
        if damage is not None:
            _rename_damaged_log(backup, damage)
        return summary


def _rename_damaged_log(backup: DataDirectory, error: LogCorruptionError) -> None:
    """It cannot be restored, but its intact part may have entries that the replica has lost."""
    paths = (backup.root / f"damaged-log-{number}.sqlite" for number in itertools.count(1))
    path = backup.log_path.rename(next(item for item in paths if not item.exists()))
    _logger.warning("The backup's log was damaged (%s). It is kept as %s.", error, path)


def verify_backup(backup_directory: Path) -> BackupSummary:
    """Check the log's checksums, and the hash of every file that it needs. Nothing is written."""
    backup = DataDirectory(backup_directory)
    with _open_backup(backup_directory) as network_id:
        content = _read_log_content(backup.log_path, network_id)
        blobs, checkpoint_hashes = _replay_log(backup.log_path, (backup,))
        for weights_hash, is_required in checkpoint_hashes.items():
            if _has_checkpoint(backup, weights_hash):
                continue
            if is_required or get_snapshot_path(backup.checkpoint_directory, weights_hash).exists():
                raise BackupError(
                    f"Checkpoint {weights_hash} in {backup_directory} is missing or corrupt. "
                    "`mirelay backup create` copies it again."
                )
            _warn_of_absent_checkpoint(weights_hash)
        if hashes := _list_absent_hashes(blobs, backup):
            raise BackupError(
                f"{len(hashes)} of {len(blobs)} blobs in {backup_directory} are missing or "
                f"corrupt, such as {hashes[0]}. `mirelay backup create` copies them again."
            )
        return content.create_summary(blobs, 0)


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
        with _stage_log(backup, target) as log_path:
            content = _read_log_content(log_path, config.network_id)
            blobs, checkpoint_hashes = _replay_log(log_path, (backup,), backup)
            try:
                _copy_checkpoints(checkpoint_hashes, backup, target)
                copied_blob_count = _copy_blobs(blobs, backup, target)
            except _AbsentBlobError as error:
                raise BackupError(
                    f"The backup's file {error.path} is missing or corrupt, and the ledger cannot "
                    "run without it. Copy the file of that name from any replica's disk, backup "
                    f"or mirror to {error.target_path}, and repeat this command."
                ) from error
            with closing(SqliteLogStore(log_path)) as log:
                log.remove_write_ids()
            open_write_counter(config).clear()  # Earlier releases do not read the marker.
            write_file_atomically(target.restore_marker_path, b"")
            return content.create_summary(blobs, copied_blob_count)


def _create_manifest(directory: Path, network_id: str) -> None:
    with lock_directory(directory):
        names = (path.name for path in directory.iterdir())
        if any(name not in _IGNORED_NAMES and name[0] != "." for name in names):
            raise BackupError(f"{directory} is neither empty nor a backup.")
        manifest = msgspec.json.encode(_Manifest(1, network_id))
        write_file_atomically(directory / MANIFEST_FILE, manifest + b"\n")


@contextmanager
def _open_backup(
    directory: Path, expected_network_id: str | None = None, *, is_writable: bool = False
) -> Iterator[str]:
    """Lock the backup, and yield its network id."""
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


@contextmanager
def _stage_log(source: DataDirectory, target: DataDirectory) -> Iterator[Path]:
    """Yield a verified copy of the log, which becomes the target's log if the block succeeds."""
    staged_path = target.root / _STAGED_LOG_FILE
    staged_path.unlink(missing_ok=True)
    try:
        backup_log(source.log_path, staged_path)
        yield staged_path
        staged_path.replace(target.log_path)
        fsync_directory(target.root)
    finally:
        staged_path.unlink(missing_ok=True)


def _read_log_content(path: Path, expected_network_id: str) -> _LogContent:
    network_id = last_entry = committed_entry = None
    with read_log(path) as (hard_state, entries):
        for last_entry in entries:
            if last_entry.index <= max(hard_state.commit_index, 1):
                committed_entry = last_entry
            if last_entry.index == GENESIS_INDEX:
                network_id = read_genesis_entry(last_entry).hash
    if last_entry is None or committed_entry is None:
        raise BackupError("The log is empty. Wait until the replica has recovered.")
    if network_id != expected_network_id:
        raise BackupError(f"The log belongs to network {network_id}, not to {expected_network_id}.")
    return _LogContent(network_id, last_entry, committed_entry)


def _read_commit_index(log_path: Path) -> int:
    """A salvaged log stores none until its replica has started."""
    with read_log(log_path) as (hard_state, entries):
        return hard_state.commit_index or infer_commit_index(
            _MemoryLog(list(entries)), 0, max(REPLICA_COUNTS)
        )


def _replay_log(
    log_path: Path, directories: tuple[DataDirectory, ...], restored: DataDirectory | None = None
) -> tuple[list[BlobReference], dict[str, bool]]:
    """Return the blobs that the log needs, and the weights hashes of its base checkpoints.

    The newest blobs come first, because a running replica may soon release them. Each hash maps to
    whether its checkpoint is required.

    The stored commit index is a lower bound. An archive entry after it releases nothing here, so
    the blobs rebuild its boundary. But a replica that has applied it deletes the earlier bases, so
    the later ones replace them if only those are in `directories`. A version after the commit index
    needs its base checkpoint like any other, except that a `restored` backup without that
    checkpoint is better than none.
    """
    retention, uncommitted_names, committed_version = BlobRetention(), [], 0
    commit_index = _read_commit_index(log_path)
    with read_log(log_path) as (hard_state, entries):
        genesis_entry = next(entries)
        ledger = Ledger(read_genesis_entry(genesis_entry))
        reader = EntryReader(lambda start, stop: [genesis_entry])  # It reads all the others.
        for entry in entries:
            ledger.apply_entry(reader.read_entry(entry, ledger.last_entry))
            if entry.index <= commit_index:
                retention.apply_entry(entry, ledger)
                committed_version = ledger.state.head.version
            else:
                uncommitted_names += list_entry_names(entry)
    state = ledger.state
    names = [*retention.iterate_names(state.genesis), *uncommitted_names]
    # A replica may have abandoned these, and rules 2 cannot void their turns. No version has them.
    abandoned_names = {
        name
        for turn_id, turn_names in retention.submission_names.items()
        if state.rules_version < 3 and state.turns[turn_id].refusal is not None
        for name in turn_names
        if name.entry_index <= hard_state.release_index
    }
    names = [name for name in names if name not in abandoned_names]
    blobs = list(dict.fromkeys(name.blob for name in reversed(names)))

    def list_base_hashes(archived_count: int) -> dict[str, bool]:
        bases = [
            item
            for item in state.versions.iterate_from(archived_count)
            if is_base_checkpoint(item, archived_count)
            and (
                restored is None
                or item.version <= committed_version
                or get_snapshot_path(restored.checkpoint_directory, item.weights_hash).exists()
            )
        ]
        required = {item.weights_hash for item in bases if not state.is_optional_checkpoint(item)}
        return {item.weights_hash: item.weights_hash in required for item in bases}

    def is_complete(weights_hashes: dict[str, bool]) -> bool:
        return all(
            any(_has_checkpoint(directory, weights_hash) for directory in directories)
            for weights_hash, is_required in weights_hashes.items()
            if is_required
        )

    hashes = list_base_hashes(retention.archived_version_count)
    if state.archived_count > retention.archived_version_count and not is_complete(hashes):
        later_hashes = list_base_hashes(state.archived_count)
        return blobs, later_hashes if is_complete(later_hashes) else hashes
    return blobs, hashes


def _copy_checkpoints(
    weights_hashes: dict[str, bool], source: DataDirectory, target: DataDirectory
) -> None:
    """Copy the weights from which the unarchived versions are rebuilt."""
    for weights_hash, is_required in weights_hashes.items():
        checkpoints = SnapshotCache(target.checkpoint_directory)
        if _has_checkpoint(target, weights_hash):
            continue
        path = get_snapshot_path(source.checkpoint_directory, weights_hash)
        if (weights := read_snapshot(path, weights_hash)) is not None:
            checkpoints.save(weights, weights_hash)
        elif is_required:
            raise _AbsentBlobError(
                "Checkpoint", path, get_snapshot_path(target.checkpoint_directory, weights_hash)
            )
        else:
            _warn_of_absent_checkpoint(weights_hash)


def _warn_of_absent_checkpoint(weights_hash: str) -> None:
    _logger.warning(
        "The backup lacks checkpoint %s. Only undone versions need it, and the archive has its "
        "only source.",
        weights_hash,
    )


def _has_checkpoint(directory: DataDirectory, weights_hash: str) -> bool:
    path = get_snapshot_path(directory.checkpoint_directory, weights_hash)
    return read_snapshot(path, weights_hash) is not None


def _list_absent_hashes(blobs: list[BlobReference], directory: DataDirectory) -> list[str]:
    return [
        blob.hash
        for blob in blobs
        if not has_file_hash(get_blob_path(directory.blob_directory, blob.hash), blob.hash)
    ]


def _check_successor(
    backup: DataDirectory, previous: _LogContent, log_path: Path, config: ReplicaConfig
) -> None:
    """A scheduled backup of a replica that has just lost data must not destroy the last copy.

    The entries after the backup's stored commit index are usually committed too. Only a leader
    that an ACTIVE majority elected shows otherwise, by replacing them.
    """
    previous_position, position = (previous.last_entry.term, previous.last_entry.index), (0, 0)
    has_committed_entry = has_cold_start = False
    with read_log(log_path) as (_, entries):
        for entry in entries:
            if entry == previous.last_entry:
                return
            if has_committed_entry and isinstance(entry.payload, Rejoin):
                has_cold_start |= entry.payload.is_cold_start
            has_committed_entry |= entry == previous.committed_entry
            position = (entry.term, entry.index)
    is_replaced = has_committed_entry and position[0] > previous_position[0]
    if not is_replaced or has_cold_start or len(config.replicas) == 1:
        raise BackupError(
            f"The replica's log, which ends at index {position[1]}, lacks entries of the existing "
            f"backup, which ends at index {previous.last_entry.index}. Wait until the replica has "
            "caught up, or use another directory."
        )
    # That majority can include a replica whose rollback no process has detected.
    replaced_path = backup.root / "replaced-log-{}-{}.sqlite".format(*previous_position)
    if not replaced_path.exists():
        backup_log(backup.log_path, replaced_path)


def _copy_blobs(blobs: list[BlobReference], source: DataDirectory, target: DataDirectory) -> int:
    """Copy the blobs that `target` has no intact copy of, and return their number."""
    store = BlobStore(target.blob_directory)
    absent_hashes = _list_absent_hashes(blobs, target)
    for blob_hash in absent_hashes:
        path = get_blob_path(source.blob_directory, blob_hash)
        if not path.exists() or store.put_file(path) != blob_hash:
            raise _AbsentBlobError("Blob", path, get_blob_path(target.blob_directory, blob_hash))
    return len(absent_hashes)
