"""Replays a backup's log from its stored state, and lists the files that the log needs."""

from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from sqlite3 import Connection
from typing import cast

from mirelay.consensus import log_format
from mirelay.consensus.log import take_prefix
from mirelay.consensus.log_files import read_log, read_snapshot
from mirelay.consensus.log_store import VerifiedPrefix
from mirelay.consensus.messages import Entry
from mirelay.ledger.lineage import is_base_checkpoint
from mirelay.ledger.machine import Ledger
from mirelay.ledger.state import LedgerState
from mirelay.operator.recovery.backup_files import has_checkpoint
from mirelay.operator.recovery.backup_log import has_tail
from mirelay.protocol.entries import GENESIS_INDEX, decode_body
from mirelay.protocol.network import REPLICA_COUNTS
from mirelay.protocol.rules_versions import require_known_rules
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.retention import BlobRetention, list_entry_names
from mirelay.replica.core import AppliedState
from mirelay.replica.disk.commit_index import infer_commit_index
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.state_store import StateStore
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.storage.snapshots import get_snapshot_path

_SAVE_INTERVAL_COUNT = 8192  # Of entries. It bounds the memory of a long replay.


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


@dataclass(frozen=True)
class ReplayedLog:
    state: LedgerState  # After the last entry.
    committed: AppliedState
    blobs: list[BlobReference]  # The newest first, because a running replica may soon release them.

    def select_checkpoints(
        self, directories: tuple[DataDirectory, ...], restored: DataDirectory | None = None
    ) -> dict[str, bool]:
        """Return whether each base checkpoint is required, by its weights hash.

        The stored commit index is a lower bound. An archive entry after it releases nothing here,
        so the blobs rebuild its boundary. But a replica that has applied it deletes the earlier
        bases, so the later ones replace them if only those are in `directories`. A version after
        the commit index needs its base checkpoint like any other, except that a `restored` backup
        without that checkpoint is better than none.
        """
        state, committed_state = self.state, self.committed.ledger_state

        def list_base_hashes(archived_count: int) -> dict[str, bool]:
            bases = [
                item
                for item in (state.versions.iterate_from(archived_count) if archived_count else ())
                if is_base_checkpoint(item, archived_count)
                and (
                    restored is None
                    or item.version <= committed_state.head.version
                    or get_snapshot_path(restored.checkpoint_directory, item.weights_hash).exists()
                )
            ]
            required = {i.weights_hash for i in bases if not state.is_optional_checkpoint(i)}
            return {item.weights_hash: item.weights_hash in required for item in bases}

        def is_complete(weights_hashes: dict[str, bool]) -> bool:
            return all(
                any(has_checkpoint(directory, weights_hash) for directory in directories)
                for weights_hash, is_required in weights_hashes.items()
                if is_required
            )

        hashes = list_base_hashes(committed_state.archived_count)
        if state.archived_count > committed_state.archived_count and not is_complete(hashes):
            later_hashes = list_base_hashes(state.archived_count)
            return later_hashes if is_complete(later_hashes) else hashes
        return hashes


def is_resumable(connection: Connection, store: StateStore[VerifiedPrefix]) -> bool:
    """Return whether the log has committed the entries of the stored state."""
    if store.saved is None:
        return False
    prefix, applied = store.saved
    return (
        applied.ledger_state.rules_version > 1  # Reading format 1 needs every earlier entry.
        and prefix.tail.index <= log_format.read_state(connection)[0].commit_index
        and has_tail(connection, prefix.tail)
    )


def replay_log(log_path: Path, store: StateStore[VerifiedPrefix] | None = None) -> ReplayedLog:
    """Advance `store` to the commit index. The result is valid until `store` changes.

    Only without `store` are the entries decided again, which takes most of a replay's time.
    """
    commit_index = _read_commit_index(log_path)
    with read_snapshot(log_path) as connection, ExitStack() as stack:
        hard_state, tail = log_format.read_state(connection)
        if store is not None and not is_resumable(connection, store):
            store.clear()
        start_index = store.saved[0].tail.index if store and store.saved else GENESIS_INDEX
        entries = log_format.read_entries(connection, start_index, tail.index + 1)
        first = next(stack.enter_context(closing(entries)))
        if store and store.saved:
            term_starts, applied = list(store.saved[0].term_starts), store.saved[1]
            body = applied.derived_bodies.get(start_index) or cast(bytes, first.payload)
            ledger = Ledger.restore(applied.ledger_state, decode_body(body))
        else:
            ledger, term_starts = Ledger(read_genesis_entry(first)), []
            applied = AppliedState(ledger.state, BlobRetention())
            _record_entry(first, ledger, applied, term_starts)
        reader, uncommitted_names = EntryReader(lambda start, stop: [first]), []
        for entry in entries:  # So `reader` asks only for the genesis entry.
            if entry.index > commit_index and ledger.state is applied.ledger_state:
                ledger = ledger.fork()
            ledger_entry = reader.read_entry(entry, ledger.last_entry)
            require_known_rules(ledger_entry.rules_version)
            (ledger.apply_decided_entry if store else ledger.apply_entry)(ledger_entry)
            if entry.index > commit_index:
                uncommitted_names += list_entry_names(entry)
                continue
            applied.retention.apply_entry(entry, ledger)
            _record_entry(entry, ledger, applied, term_starts)
            if store and (entry.index == commit_index or entry.index % _SAVE_INTERVAL_COUNT == 0):
                prefix = VerifiedPrefix(log_format.read_tail(connection, entry.index), term_starts)
                store.save_state(prefix, applied)
    state, retention = ledger.state, applied.retention
    # A replica may have abandoned these, and rules 2 cannot void their turns. No version has them.
    abandoned_names = {
        name
        for turn_id, turn_names in retention.submission_names.items()
        if state.rules_version < 3 and state.turns[turn_id].refusal is not None
        for name in turn_names
        if name.entry_index <= hard_state.release_index
    }
    names = reversed([*retention.iterate_names(state.genesis), *uncommitted_names])
    blobs = dict.fromkeys(name.blob for name in names if name not in abandoned_names)
    return ReplayedLog(state, applied, list(blobs))


def _record_entry(
    entry: Entry, ledger: Ledger, applied: AppliedState, term_starts: list[tuple[int, int]]
) -> None:
    applied.entry_hashes.append(ledger.last_entry.hash)
    if entry.payload != ledger.last_entry.body:
        applied.derived_bodies[entry.index] = ledger.last_entry.body
    if not term_starts or term_starts[-1][1] != entry.term:
        term_starts.append((entry.index, entry.term))


def _read_commit_index(log_path: Path) -> int:
    """A salvaged log stores none until its replica has started."""
    with read_log(log_path) as (hard_state, entries):
        return hard_state.commit_index or infer_commit_index(
            _MemoryLog(list(entries)), 0, max(REPLICA_COUNTS)
        )
