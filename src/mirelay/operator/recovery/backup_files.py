"""Copies and verifies the blobs and checkpoints of a backup."""

import logging
from pathlib import Path

from mirelay.protocol.types import BlobReference
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.blobs import BlobStore, get_blob_path, has_file_hash
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path, read_snapshot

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


def list_absent_hashes(blobs: list[BlobReference], directory: DataDirectory) -> list[str]:
    return [
        blob.hash
        for blob in blobs
        if not has_file_hash(get_blob_path(directory.blob_directory, blob.hash), blob.hash)
    ]


def copy_blobs(blobs: list[BlobReference], source: DataDirectory, target: DataDirectory) -> int:
    """Copy the blobs that `target` has no intact copy of, and return their number."""
    store = BlobStore(target.blob_directory)
    absent_hashes = list_absent_hashes(blobs, target)
    for blob_hash in absent_hashes:
        path = get_blob_path(source.blob_directory, blob_hash)
        if not path.exists() or store.put_file(path) != blob_hash:
            raise AbsentBlobError("Blob", path, get_blob_path(target.blob_directory, blob_hash))
    return len(absent_hashes)
