"""The applied state of an offline command, which its next run continues (journal/backup.md)."""

import logging
import time
from pathlib import Path
from typing import Generic

import msgspec

from mirelay.protocol.types import T
from mirelay.replica.core import AppliedState
from mirelay.replica.disk.snapshot_codec import StoredTable, attach_tables, decode_root, encode_root
from mirelay.replica.disk.snapshot_database import (
    SnapshotDatabase,
    UnusableSnapshotError,
    remove_snapshot,
)
from mirelay.replica.disk.state_snapshots import ROOT_KEY, compute_schema_hash

_WRITE_TIMEOUT_S, _RETRY_DELAY_S = 10.0, 0.05

_logger = logging.getLogger(__name__)


class StateStore(Generic[T]):
    """A cache in the directory `path`. With a `VerifiedPrefix` as position, a replica can use it.

    `saved` has the last position, and the state, which its user advances. Any read of that state
    can raise `UnusableSnapshotError`.
    """

    def __init__(self, path: Path, position_type: type[T]) -> None:
        self.saved: tuple[T, AppliedState] | None = None
        self._path = path
        self._tables: list[StoredTable] = []
        self._database: SnapshotDatabase | None = None
        try:
            self._database = SnapshotDatabase(path)
            if root := self._database.read_value(ROOT_KEY):
                schema_hash, position, encoded_root = msgspec.msgpack.decode(root)
                if schema_hash != compute_schema_hash():
                    raise UnusableSnapshotError("it is from another release")
                self.saved = msgspec.convert(position, position_type), decode_root(encoded_root)
                self._tables = attach_tables(self._database, self.saved[1])
        except (UnusableSnapshotError, OSError, msgspec.DecodeError) as error:
            _logger.warning("Starting at entry 1 instead of using %s: %s", path, error)
            self.clear()

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
        self._database = None

    def clear(self) -> None:
        self.close()
        remove_snapshot(self._path)
        self.saved, self._tables = None, []

    def save_state(self, position: T, state: AppliedState) -> None:
        """Unless `saved` is None, `state` must have its tables."""
        database = self._database = self._database or SnapshotDatabase(self._path)
        self._tables = self._tables or attach_tables(database, state)
        root = (compute_schema_hash(), position, encode_root(state))
        values: dict[bytes, bytes | None] = {ROOT_KEY: msgspec.msgpack.encode(root)}
        for table in self._tables:
            values |= table.encode_changes()
        deadline = time.monotonic() + _WRITE_TIMEOUT_S
        while True:
            try:
                database.write_values(values)
                break
            except OSError:  # The database refuses a write until an earlier one is flushed.
                if time.monotonic() > deadline:
                    raise
                time.sleep(_RETRY_DELAY_S)
        for table in self._tables:
            table.complete_write()
            table.trim_cache()
        self.saved = position, state
