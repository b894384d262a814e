"""Copies a replica's log, compares it with a backup's, and lists the files that it needs."""

import itertools
import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from mirelay.consensus.errors import LogCorruptionError
from mirelay.consensus.log import take_prefix
from mirelay.consensus.log_files import backup_log, read_log
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.ledger.lineage import is_base_checkpoint
from mirelay.ledger.machine import Ledger
from mirelay.operator.recovery.backup_files import BackupError, has_checkpoint
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.events import MemberReplaced
from mirelay.protocol.network import REPLICA_COUNTS
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.retention import BlobRetention, list_entry_names
from mirelay.replica.disk.commit_index import infer_commit_index
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.storage.files import fsync_directory
from mirelay.storage.snapshots import get_snapshot_path

_logger = logging.getLogger(__name__)
_STAGED_LOG_FILE = "staged-log.sqlite"


@dataclass(frozen=True)
class LogContent:
    network_id: str
    last_entry: Entry
    committed_entry: Entry  # The last one that the log knows to be committed.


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


def rename_damaged_log(backup: DataDirectory, error: LogCorruptionError) -> None:
    """It cannot be restored, but its intact part may have entries that the replica has lost."""
    paths = (backup.root / f"damaged-log-{number}.sqlite" for number in itertools.count(1))
    path = backup.log_path.rename(next(item for item in paths if not item.exists()))
    _logger.warning("The backup's log was damaged (%s). It is kept as %s.", error, path)


@contextmanager
def stage_log(source: DataDirectory, target: DataDirectory) -> Iterator[Path]:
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


def read_log_content(path: Path, expected_network_id: str) -> LogContent:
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
    return LogContent(network_id, last_entry, committed_entry)


def has_logged_generation(log_path: Path, generation: int) -> bool:
    """Return whether the log, as far as it is intact, gives a member that generation."""
    with suppress(FileNotFoundError, LogCorruptionError), read_log(log_path) as (_, entries):
        if (genesis_entry := next(entries, None)) is not None:
            reader = EntryReader(lambda start, stop: [genesis_entry])
            ledger_entry = read_genesis_entry(genesis_entry)
            for entry in entries:
                ledger_entry = reader.read_entry(entry, ledger_entry)
                for event in ledger_entry.events:
                    if isinstance(event, MemberReplaced) and event.member.generation == generation:
                        return True
    return False


def _read_commit_index(log_path: Path) -> int:
    """A salvaged log stores none until its replica has started."""
    with read_log(log_path) as (hard_state, entries):
        return hard_state.commit_index or infer_commit_index(
            _MemoryLog(list(entries)), 0, max(REPLICA_COUNTS)
        )


def replay_log(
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
            any(has_checkpoint(directory, weights_hash) for directory in directories)
            for weights_hash, is_required in weights_hashes.items()
            if is_required
        )

    hashes = list_base_hashes(retention.archived_version_count)
    if state.archived_count > retention.archived_version_count and not is_complete(hashes):
        later_hashes = list_base_hashes(state.archived_count)
        return blobs, later_hashes if is_complete(later_hashes) else hashes
    return blobs, hashes


def check_successor(
    backup: DataDirectory, previous: LogContent, log_path: Path, config: ReplicaConfig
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
