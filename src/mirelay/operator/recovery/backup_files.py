"""Copies and verifies the blobs, weights and state of a backup."""

import logging
import math
import random
import shutil
from contextlib import suppress
from pathlib import Path

from mirelay.ledger import lineage
from mirelay.ledger.state import LedgerState
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.averages import (
    is_current_average,
    read_average_index,
    replace_average_index,
)
from mirelay.replica.blobs.rebuilder import is_kept_checkpoint
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import remove_snapshot
from mirelay.storage.blobs import BlobStore, get_blob_path, has_file_hash
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path, read_snapshot

_MIN_FILE_BYTES = 16_000  # Opening a file takes as long as hashing that many bytes.

_logger = logging.getLogger(__name__)


class BackupError(ValueError):
    """A backup or a data directory that is damaged, incomplete or from another network."""


class AbsentBlobError(BackupError):
    """The source has no intact copy of a blob."""

    def __init__(self, kind: str, path: Path, target_path: Path) -> None:
        super().__init__(
            f"{kind} {path} is missing or corrupt. A running replica repairs it from its peers."
        )
        self.path = path
        self.target_path = target_path


def copy_checkpoints(
    weights_hashes: dict[str, bool], source: DataDirectory, target: DataDirectory
) -> None:
    """Copy the weights from which the unarchived versions are rebuilt."""
    for weights_hash, is_required in weights_hashes.items():
        checkpoints = SnapshotCache(target.checkpoint_directory)
        if has_checkpoint(target, weights_hash):
            continue
        path = get_snapshot_path(source.checkpoint_directory, weights_hash)
        if (weights := read_snapshot(path, weights_hash)) is not None:
            checkpoints.save(weights, weights_hash)
        elif is_required:
            raise AbsentBlobError(
                "Checkpoint", path, get_snapshot_path(target.checkpoint_directory, weights_hash)
            )
        else:
            warn_of_absent_checkpoint(weights_hash)


def warn_of_absent_checkpoint(weights_hash: str) -> None:
    _logger.warning(
        "The backup lacks checkpoint %s. Only undone versions need it, and the archive has its "
        "only source.",
        weights_hash,
    )


def has_checkpoint(directory: DataDirectory, weights_hash: str) -> bool:
    path = get_snapshot_path(directory.checkpoint_directory, weights_hash)
    return read_snapshot(path, weights_hash) is not None


def copy_caches(state: LedgerState, source: DataDirectory, target: DataDirectory) -> None:
    """Copy the averages and the other checkpoints, without which a restored replica would replay
    every version. One that `source` lacks is skipped."""
    checkpoints, averages = map(
        SnapshotCache, (target.checkpoint_directory, target.average_directory)
    )
    for number in range(state.archived_count, len(state.versions), lineage.CHECKPOINT_INTERVAL):
        if is_kept_checkpoint(state, version := state.versions[number]):
            _copy_snapshot(version.weights_hash, source.checkpoint_directory, checkpoints)
    if items := [
        item
        for item in read_average_index(source.average_directory)
        if is_current_average(state, item)
        and _copy_snapshot(item.average_hash, source.average_directory, averages)
    ]:
        replace_average_index(averages, items)


def _copy_snapshot(weights_hash: str, directory: Path, target: SnapshotCache) -> bool:
    if target.get_path(weights_hash) is None and (
        weights := read_snapshot(get_snapshot_path(directory, weights_hash), weights_hash)
    ):
        target.save(weights, weights_hash)
    return target.get_path(weights_hash) is not None


def copy_state(backup: DataDirectory, target: DataDirectory) -> None:
    """The state is a cache with checksums, so an incomplete copy only costs a replay."""
    remove_snapshot(directory := target.state_snapshot_path)
    with suppress(OSError):
        directory.mkdir()
        for path in backup.state_snapshot_path.iterdir():
            shutil.copyfile(path, directory / path.name)


def list_absent_hashes(
    blobs: list[BlobReference], directory: DataDirectory, max_checked_bytes: float = math.inf
) -> list[str]:
    """Compare the size of every file, and hash a random sample of about `max_checked_bytes`."""
    share = max_checked_bytes / sum(max(blob.size_bytes, _MIN_FILE_BYTES) for blob in blobs)

    def is_intact(blob: BlobReference) -> bool:
        path = get_blob_path(directory.blob_directory, blob.hash)
        if random.random() < share:
            return has_file_hash(path, blob.hash)
        with suppress(OSError):
            return path.stat().st_size == blob.size_bytes
        return False

    return [blob.hash for blob in blobs if not is_intact(blob)]


def copy_blobs(
    blobs: list[BlobReference],
    source: DataDirectory,
    target: DataDirectory,
    max_checked_bytes: float = math.inf,
) -> int:
    """Copy the blobs that `target` has no intact copy of, and return their number."""
    store = BlobStore(target.blob_directory)
    absent_hashes = list_absent_hashes(blobs, target, max_checked_bytes)
    for blob_hash in absent_hashes:
        path = get_blob_path(source.blob_directory, blob_hash)
        if not path.exists() or store.put_file(path) != blob_hash:
            raise AbsentBlobError("Blob", path, get_blob_path(target.blob_directory, blob_hash))
    return len(absent_hashes)
