"""Decides at start whether a replica's disk may vote, must recover first, or must not run."""

import logging

from mirelay.consensus.log_files import list_damaged_logs
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.write_counter import WriteCounter, get_default_counter_path
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.files import fsync_directory

_logger = logging.getLogger(__name__)


class DataLossError(ValueError):
    """The only replica may have lost committed entries, and no peer can supply them."""


def open_write_counter(config: ReplicaConfig) -> WriteCounter:
    if config.write_counter_file is not None:
        return WriteCounter(config.write_counter_file)
    if len(config.replicas) == 1:
        # SQLite silently drops a damaged end of its write-ahead log. Without peers, only a
        # counter that survives a reboot can reveal that (journal/backup.md).
        return WriteCounter(DataDirectory(config.data_directory).write_counter_path)
    name = f"{config.network_id}/{config.index}/{config.generation}"
    return WriteCounter(get_default_counter_path(name))


def check_disk(log: SqliteLogStore, counter: WriteCounter, is_overridden: bool) -> bool:
    """Return whether the replica may vote at once, instead of recovering first."""
    if is_overridden and (log.was_damaged or log.get_last_index() == 0):
        raise ValueError("Cannot trust this disk: its log is empty or damaged.")
    is_current = not log.was_damaged and counter.is_disk_current(log.load_hard_state())
    if not (is_current or is_overridden):
        counter.clear()
    _logger.info("The log ends at index %d; is_disk_current=%s", log.get_last_index(), is_current)
    return is_current or is_overridden


def check_only_copy(
    directory: DataDirectory, log: SqliteLogStore, counter: WriteCounter, is_loss_accepted: bool
) -> None:
    """Refuse to run a single replica on a log that lost entries. A refusal keeps the evidence."""
    last_index = log.get_last_index()
    if last_index == 0:
        raise DataLossError(
            f"The log in {directory.root} is empty, and this is the only replica. Move that "
            "directory aside, and run `mirelay backup restore`."
        )
    damaged_paths = list_damaged_logs(directory.log_path)
    if damaged_paths:
        cause = f"was salvaged from {damaged_paths[0]}"
    elif counter.has_lost_writes(log.load_hard_state()):
        cause = "lacks the last write that this replica acknowledged"
    else:
        return
    if not is_loss_accepted:
        raise DataLossError(
            f"The log {cause}, and this is the only replica. Committed entries after index "
            f"{last_index} may be lost. Move {directory.root} aside and run `mirelay backup "
            "restore`, or start once with --accept-data-loss to continue from that index."
        )
    _logger.warning("The log %s. The ledger continues from index %d.", cause, last_index)
    counter.clear()
    for path in damaged_paths:
        path.rename(path.with_name(f"accepted-at-{last_index}.{path.name}"))
    fsync_directory(directory.root)
