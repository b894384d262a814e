"""A replica that starts from a state snapshot has the state and the blobs of a full replay."""

from collections.abc import Mapping

import msgspec

from mirelay.ledger.machine import Ledger
from mirelay.protocol.entries import Proposal
from mirelay.protocol.events import TurnSubmitted
from tests.deterministic.checkers.violation import ViolationError


class SnapshotChecker:
    def __init__(self, genesis):
        self._genesis = genesis
        self._first_indexes = {blob.hash: 1 for blob in genesis.blobs}  # Of committed entries.

    def record_entry(self, entry):
        for event in entry.events:
            if isinstance(event, TurnSubmitted):
                for segment in event.segments:
                    self._first_indexes.setdefault(segment.hash, entry.index)

    def check_applied_state(self, machine, core):
        """A snapshot can follow any step, but a restart from that very snapshot is rare."""
        blobs = [item.blob for item in core.get_applied_state().named_blobs]
        self._check_blob_names(f"the applied state of {machine}", blobs, core.applied_index)

    def check_restored_inventory(self, machine, core):
        blobs = core.inventory.named_blobs
        self._check_blob_names(f"the restored inventory of {machine}", blobs, core.applied_index)

    def check_collected_blob(self, machine, core, blob_hash):
        index = self._first_indexes.get(blob_hash)
        if index is not None and index <= core.applied_index:
            raise ViolationError(
                "collected_blob", f"{machine} deleted blob {blob_hash} of entry {index}"
            )

    def check_final_states(self, machines, entries):
        """Every machine must have applied all `entries`."""
        machines = [machine for machine in machines if machine.process.snapshots.restored_state]
        if not machines:
            return
        ledger = Ledger(self._genesis)
        for entry in entries[1:]:
            ledger.apply_proposal(Proposal(entry.time_ms, entry.commands))
        expected_state = convert_state(ledger.state)
        for machine in machines:
            state = convert_state(machine.process.core.get_ledger().state)
            if names := [name for name in state if state[name] != expected_state[name]]:
                raise ViolationError("wrong_snapshot", f"{machine} differs from a replay: {names}")

    def _check_blob_names(self, description, blobs, applied_index):
        """A blob without a name is neither repaired nor protected from garbage collection."""
        named_hashes = {blob.hash for blob in blobs}
        for blob_hash, index in self._first_indexes.items():
            if index <= applied_index and blob_hash not in named_hashes:
                raise ViolationError(
                    "unnamed_blob", f"{description} lacks blob {blob_hash} of entry {index}"
                )


def convert_state(state):
    def convert_collection(value):
        return dict(value) if isinstance(value, Mapping) else list(value)

    return msgspec.to_builtins(state, enc_hook=convert_collection)
