"""Runs the production `StateSnapshots` and its codec without a disk."""

import logging
import sys
from functools import cache
from unittest.mock import patch

import msgspec
from blake3 import blake3

from mirelay.consensus.log_format import LogTail
from mirelay.consensus.log_store import SqliteLogStore, VerifiedPrefix
from mirelay.replica.disk import snapshot_codec, state_snapshots
from tests.deterministic.machine import SnapshotFile

# In entries plus commands.
SNAPSHOT_INTERVAL_COUNTS = (3, 8, 16, 24, 40)
ROLLBACK_PROBABILITY = 0.2

_describe_type = cache(snapshot_codec.describe_type)
_get_fields = cache(msgspec.structs.fields)


def scale_snapshot_limits(seed):
    """Return patches with which a short run takes snapshots, and reads from them."""
    interval_count = SNAPSHOT_INTERVAL_COUNTS[seed % len(SNAPSHOT_INTERVAL_COUNTS)]
    return [
        patch.object(state_snapshots, "SNAPSHOT_INTERVAL_COUNT", interval_count),
        patch.object(snapshot_codec, "MAX_CACHED_ITEM_COUNT", 8),
    ]


def disable_snapshot_warnings():
    """The trace has an event for each discarded snapshot and each failed write."""
    return patch.object(logging.getLogger(state_snapshots.__name__), "disabled", True)


def cache_struct_fields():
    """Only for speed: the codec calls `fields`, which evaluates all annotations each time."""

    def get_fields(value):
        return _get_fields(value if isinstance(value, type) else type(value))

    return patch.object(msgspec.structs, "fields", get_fields)


class SnapshotHost:
    """The snapshots of one process. `restored_state` is None if it must replay the whole log."""

    def __init__(self, world, machine):
        self._world, self._machine = world, machine
        while machine.snapshot.previous and world.snapshot_random.random() < ROLLBACK_PROBABILITY:
            # The file is not fsynced, and an operator can restore it apart from the log.
            machine.snapshot = machine.snapshot.previous
            world.record_event("snapshot", "rolled_back", machine)
        with patch.multiple(
            state_snapshots,
            SnapshotDatabase=lambda _path: MemorySnapshotDatabase(world, machine),
            SqliteLogStore=lambda *_arguments, **_options: LogPrefixReader(machine.log),
            remove_snapshot=lambda _path: self._remove_snapshot(),
            describe_type=_describe_type,
        ):
            self._snapshots = state_snapshots.StateSnapshots(path=None, log_path=None)
        self.restored_state = self._snapshots.restored_state
        if self.restored_state is not None:
            index = self.restored_state.ledger_state.index
            world.record_event("snapshot", "restored", f"{machine} at index {index}")

    def record_entries(self, core, entries):
        self._snapshots.record_entries(core, entries)

    def _remove_snapshot(self):
        self._machine.snapshot = SnapshotFile()
        self._world.record_event("snapshot", "discarded", self._machine)


class MemorySnapshotDatabase:
    """A `SnapshotDatabase` whose content is `machine.snapshot`."""

    fatal_error = None

    def __init__(self, world, machine):
        self._world, self._machine = world, machine

    def close(self):
        """Do nothing: the database holds no resources."""

    def read_value(self, key):
        return self._machine.snapshot.values.get(key)

    def iterate_items(self, start_key):
        items = sorted(self._machine.snapshot.values.items())
        return ((key, value) for key, value in items if key >= start_key and value is not None)

    def write_values(self, values):
        machine = self._machine
        if machine.is_disk_full:
            self._world.record_event("snapshot", "failed_write", machine)
            raise OSError("The disk is full.")
        machine.snapshot = SnapshotFile(machine.snapshot.values | values, machine.snapshot)
        self._world.record_event("snapshot", "written", machine)


class LogPrefixReader:
    """The methods of `SqliteLogStore` that bind a snapshot to a log, on a `MemoryLogStore`."""

    has_prefix = SqliteLogStore.has_prefix

    def __init__(self, log):
        self._log = log

    def find_committed_prefix(self, index):
        if index > self._log.load_hard_state().commit_index:
            return None
        entries = self._log.get_entries(1, index + 1, sys.maxsize)
        checksum = blake3(msgspec.msgpack.encode(entries)).digest()
        return VerifiedPrefix(LogTail(index, checksum), term_starts=[])
