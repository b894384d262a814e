"""Decides at start whether a replica's disk may vote, must recover first, or must not run."""

import asyncio
import logging
from pathlib import Path

from msgspec.structs import replace

from mirelay.consensus.log import LogLoss, LogWrite
from mirelay.consensus.log_files import find_last_valid_position, list_damaged_logs
from mirelay.consensus.log_loss import read_log_loss, record_log_loss, remove_log_loss
from mirelay.consensus.log_store import SqliteLogStore, UnsalvagedLogError
from mirelay.consensus.messages import NO_PROCESS_NONCE, Entry, Rejoin
from mirelay.consensus.node import RaftNode
from mirelay.consensus.write_counter import WriteCounter, get_default_counter_path
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.commit_index import infer_commit_index
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.files import fsync_directory, write_file_atomically

_RECOVERY_CHECK_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


class DataLossError(ValueError):
    """The only replica may have lost committed entries, and no peer can supply them."""


def open_write_counter(config: ReplicaConfig, is_single: bool = False) -> WriteCounter:
    return WriteCounter(locate_write_counter(config, is_single), is_portable=is_single)


def locate_write_counter(config: ReplicaConfig, is_single: bool) -> Path | None:
    if is_single:
        # SQLite silently drops a damaged end of its write-ahead log. Without peers, only a
        # counter that survives a reboot can reveal that (journal/backup.md).
        return config.write_counter_file or DataDirectory(config.data_directory).write_counter_path
    name = f"{config.network_id}/{config.index}/{config.generation}"
    return config.write_counter_file or get_default_counter_path(name)


def record_log_replacement(directory: DataDirectory, log: SqliteLogStore) -> bool:
    """Return whether any start has found the log empty, restored or damaged.

    The upgrade from 0.1.0 needs that to tell a restore from a reboot. The file survives a restart
    between the first write, which gives the log a write id, and the commit of the upgrade.
    """
    path = directory.replaced_log_marker_path
    has_own_write = log.load_hard_state().write_id is not None
    if not path.exists() and (not has_own_write or read_log_loss(log.path)):
        write_file_atomically(path, b"")
    return path.exists()


def check_disk(log: SqliteLogStore, counter: WriteCounter) -> bool:
    """Return whether the replica may vote at once, instead of recovering first."""
    loss, last_index = read_log_loss(log.path), log.get_last_index()
    hard_state = log.load_hard_state()
    has_lost_writes = counter.has_lost_writes(hard_state) and not counter.is_superseded(hard_state)
    if loss is None and last_index > 0 and has_lost_writes:
        record_log_loss(log.path, loss := LogLoss())  # The counter is cleared below.
    if loss is not None and not loss.is_accepted:
        _logger.warning(
            "The log may have lost entries after index %d. If no other replica has them, the "
            "ledger stays stopped until this one is started once with --accept-data-loss.",
            last_index,
        )
    if loss is not None and last_index == GENESIS_INDEX:
        _restore_first_rejoin(log)
    is_current = loss is None and counter.is_disk_current(log.load_hard_state())
    if not is_current:
        counter.clear()
    _logger.info("The log ends at index %d; is_disk_current=%s", last_index, is_current)
    return is_current


def _restore_first_rejoin(log: SqliteLogStore) -> None:
    """Without it, the next election counts as the network's first, which records no cold start.

    No leader has the term of the genesis entry, so every log that survived further is newer.
    """
    entry = Entry(GENESIS_INDEX + 1, log.get_term(GENESIS_INDEX), Rejoin(0, NO_PROCESS_NONCE))
    log.write(LogWrite(log.load_hard_state(), (entry,)))


def check_only_copy(directory: DataDirectory, log: SqliteLogStore, counter: WriteCounter) -> None:
    """Refuse to run a single replica on a log that lost entries. A refusal keeps the evidence."""
    last_index = log.get_last_index()
    damaged_paths = list_damaged_logs(directory.log_path)
    if last_index == 0:
        raise DataLossError(
            f"The log in {directory.root} is empty, and this is the only replica. Move that "
            "directory aside, and run `mirelay backup restore`."
            + "".join(f" The damaged or unreadable log is {path}." for path in damaged_paths[:1])
        )
    if damaged_paths:
        cause = f"was salvaged from {damaged_paths[0]}"
    elif counter.has_lost_writes(log.load_hard_state()):
        cause = "lacks the last write that this replica acknowledged"
    elif (loss := read_log_loss(log.path)) and not loss.is_accepted:
        if counter.is_disk_current(log.load_hard_state()):  # The original file is back, and intact.
            remove_log_loss(log.path)
            return
        cause = "was salvaged"
    else:
        return
    raise DataLossError(
        f"The log {cause}, and this is the only replica. {_describe_loss(directory, last_index)}"
    )


def create_unsalvaged_error(directory: DataDirectory, error: UnsalvagedLogError) -> DataLossError:
    """Only `--accept-data-loss` salvages the only log, because a read error can end."""
    last_index, _ = find_last_valid_position(directory.log_path)
    return DataLossError(
        f"The log is damaged or unreadable ({error}), and this is the only replica. If the cause "
        "is a read error, start again once it has ended. Otherwise the log must be restored or "
        f"salvaged. {_describe_loss(directory, last_index)}"
    )


def _describe_loss(directory: DataDirectory, last_index: int) -> str:
    acceptance = ", or start once with --accept-data-loss to continue from that index"
    return (
        f"Committed entries after index {last_index} may be lost. Move {directory.root} aside and "
        f"run `mirelay backup restore`{acceptance if last_index else ''}."
    )


def accept_data_loss(log: SqliteLogStore, counter: WriteCounter) -> None:
    """Let the ledger continue from this log, unless another replica has a newer one."""
    last_index = log.get_last_index()
    _logger.warning("The loss of the entries after index %d is accepted.", last_index)
    record_log_loss(log.path, LogLoss(commit_index=last_index, is_accepted=True))
    counter.clear()
    for path in list_damaged_logs(log.path):
        path.rename(path.with_name(f"accepted-at-{last_index}.{path.name}"))
    fsync_directory(log.path.parent)


def restore_commit_index(log: SqliteLogStore, replica_count: int) -> None:
    """The write ids stay, so the write counter judges the log as before."""
    hard_state = log.load_hard_state()
    commit_index = infer_commit_index(log, hard_state.commit_index, replica_count)
    if commit_index > hard_state.commit_index:
        log.write(LogWrite(replace(hard_state, commit_index=commit_index), ()))


async def remove_loss_after_recovery(directory: DataDirectory, node: RaftNode) -> None:
    if node.log_loss is None and not directory.restore_marker_path.exists():
        return
    while not node.is_active:  # noqa: ASYNC110
        await asyncio.sleep(_RECOVERY_CHECK_INTERVAL_S)
    await asyncio.to_thread(directory.restore_marker_path.unlink, missing_ok=True)
    await asyncio.to_thread(remove_log_loss, directory.log_path)
