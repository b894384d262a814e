"""A replica that starts from a state snapshot has the state and the blobs of a full replay."""

from collections.abc import Mapping

import msgspec

from mirelay.ledger.machine import Ledger
from tests.deterministic.checkers.violation import ViolationError


class SnapshotChecker:
    def __init__(self, genesis, retention):
        self._genesis = genesis
        self._history = retention.history

    def check_applied_state(self, machine, core):
        """A snapshot can follow any step, but a restart from that very snapshot is rare."""
        names = core.get_applied_state().retention.iterate_names(self._genesis)
        blobs = [name.blob for name in names]
        self._check_blob_names(f"the applied state of {machine}", blobs, core.applied_index)

    def check_restored_inventory(self, machine, core):
        blobs = core.inventory.named_blobs
        self._check_blob_names(f"the restored inventory of {machine}", blobs, core.applied_index)

    def check_collected_blob(self, machine, core, blob_hash):
        # After a restart without a leader, a replica gets no further than its stored commit index.
        for index in (core.applied_index, machine.log.load_hard_state().commit_index):
            if index < len(self._history) and blob_hash in self._history[index]:
                raise ViolationError(
                    "collected_blob", f"{machine} deleted blob {blob_hash}, needed at index {index}"
                )

    def check_final_states(self, machines, entries):
        """Every machine must have applied all `entries`."""
        machines = [machine for machine in machines if machine.process.snapshots.restored_state]
        if not machines:
            return
        ledger = Ledger(entries[0])
        for entry in entries[1:]:
            ledger.apply_entry(entry)
        expected_state = convert_state(ledger.state)
        for machine in machines:
            state = convert_state(machine.process.core.get_ledger().state)
            if names := [name for name in state if state[name] != expected_state[name]]:
                raise ViolationError("wrong_snapshot", f"{machine} differs from a replay: {names}")

    def _check_blob_names(self, description, blobs, applied_index):
        """A blob without a name is neither repaired nor protected from garbage collection."""
        named_hashes = {blob.hash for blob in blobs}
        if hashes := sorted(self._history[applied_index] - named_hashes):
            raise ViolationError(
                "unnamed_blob", f"{description} lacks blobs {hashes} at index {applied_index}"
            )


def convert_state(state):
    def convert_collection(value):
        return dict(value) if isinstance(value, Mapping) else list(value)

    return msgspec.to_builtins(state, enc_hook=convert_collection)
