"""The surviving lineage of a version: the turns whose segments its weights consist of.

journal/undo.md has the reasons for undoing a version by appending another.
"""

import math
from collections.abc import Callable, Iterator

from mirelay.protocol.network import Genesis, Parameters
from mirelay.protocol.records import Version

CHECKPOINT_INTERVAL = 128
# A turn has half of `max_upload_bytes`, so checkpoints add at most an eighth to the segments.
_MAX_CHECKPOINT_TO_UPLOAD_RATIO = 8
_MAX_INTERVAL_FACTOR = 8  # It bounds the replay of an old version (journal/weight-checkpoints.md).


def get_retention_interval(genesis: Genesis) -> int:
    """Return the multiple of `CHECKPOINT_INTERVAL` at which replicas keep old checkpoints."""
    return compute_retention_interval(genesis.weights.size_bytes, genesis.parameters)


def compute_retention_interval(snapshot_bytes: int, parameters: Parameters) -> int:
    max_bytes = _MAX_CHECKPOINT_TO_UPLOAD_RATIO * parameters.max_upload_bytes
    factor = math.ceil(snapshot_bytes / max_bytes)
    return CHECKPOINT_INTERVAL * min(factor, _MAX_INTERVAL_FACTOR)


def iterate_lineage(get_version: Callable[[int], Version], version: int) -> Iterator[Version]:
    """Yield the lineage of `version`, newest first, down to version 0.

    Restores and the versions that they undid are skipped, so each item is the next item plus
    its own segments.
    """
    current: int | None = version
    while current is not None:
        record = get_version(get_version(current).source_version)
        yield record
        current = record.parent_version


def get_base_version(record: Version) -> int | None:
    """Return the version whose weights, plus the segments of `record`, are those of `record`."""
    return record.parent_version if record.restored_version is None else record.restored_version


def is_checkpoint(record: Version, interval: int | None = None) -> bool:
    """Return whether replicas and archives store the full weights of `record`.

    Every chain of base versions reaches one in fewer than `interval` steps, because a restore that
    leaves its interval is one too. The default is `CHECKPOINT_INTERVAL`.
    """
    base, interval = get_base_version(record), interval or CHECKPOINT_INTERVAL
    return base is None or base // interval < record.version // interval


def is_base_checkpoint(record: Version, archived_count: int) -> bool:
    """Return whether `record` is unarchived, but cannot be rebuilt from unarchived versions.

    These are the first unarchived version, and each later restore of an archived one.
    """
    base = get_base_version(record)
    return base is not None and base < archived_count <= record.version


def is_optional_checkpoint(
    record: Version, head: Version, get_version: Callable[[int], Version], archived_count: int
) -> bool:
    """Return whether `record` was undone, so that neither `head` nor a later version needs it.

    Its weights may never have existed outside the archive. Those of the first unarchived turn did.
    """
    if record.version == archived_count and record.restored_version is None:
        return False
    if head.version > record.version and get_version(record.version + 1).restored_version is None:
        return False  # A saved version is built on it.
    while head.version > record.version:
        head = get_version(get_base_version(head) or 0)
    return head.version != record.version
