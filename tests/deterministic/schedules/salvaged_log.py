"""The mixed faults, while logs of a minority are salvaged. At last, only one such log survives."""

from unittest.mock import patch

from mirelay.protocol import events
from tests.consensus.salvage import salvage_log, salvage_random_prefix
from tests.deterministic import disasters, simulator
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.faults import FaultInjector


class SalvageInjector(FaultInjector):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults.append(self.inject_salvage)
        self._weights.append(sum(self._weights) / 2)

    def inject_salvage(self, machine):
        if not self._replace_disk(machine):
            return False
        machine.log, machine.log_loss = salvage_random_prefix(
            machine.log, machine.log_loss, self._random
        )
        if self._random.random() < 0.3:
            self.inject_power_loss(machine)
        return True


def list_blobs_archived_from(entries, start_index):
    """Return the sizes, by hash, of the blobs that the operator copies back from the archive."""
    turn_segments, version_segments, blob_sizes = {}, {}, {}
    for entry in entries:
        for event in entry.events:
            if isinstance(event, events.TurnSubmitted):
                turn_segments[event.turn_id] = event.segments
            elif isinstance(event, events.VersionAccepted) and event.inverse:
                version_segments[event.version] = event.inverse.segments
            elif isinstance(event, events.VersionAccepted):
                version_segments[event.version] = turn_segments.get(event.turn_id, ())
            elif isinstance(event, events.VersionsArchived):
                for version in range(event.archive.version_count):
                    segments = version_segments.pop(version, ())
                    if entry.index >= start_index:
                        blob_sizes |= {blob.hash: blob.size_bytes for blob in segments}
    return blob_sizes


class Schedule(simulator.Simulation):
    def run_phases(self, fault_name=None):
        with patch.object(simulator, "FaultInjector", SalvageInjector):
            super().run_phases(fault_name)
        self._require_disaster_recovery()

    def _require_disaster_recovery(self):
        """Any prefix must resume in full, although the released blobs of later entries are gone."""
        world, entries = self.world, self.world.checker.chain.entries
        disasters.stop_world(world)
        survivor, *others = world.random.sample(world.machines, world.replica_count)
        for machine in others:
            disasters.erase_disk(machine)
        last_index = world.random.choice(
            [len(entries) - 1, *3 * [world.random.choice(entries).index]]
        )
        survivor.blob_sizes |= list_blobs_archived_from(entries, last_index)
        survivor.log, survivor.log_loss = salvage_log(survivor.log, None, last_index)
        disasters.start_machines(world)
        # The erased majority may have committed entries that the survivor never had.
        if others or last_index < len(entries):
            world.run_for(3000)
            if world.find_leader():
                raise ViolationError("silent_loss", f"the ledger resumed from index {last_index}")
            world.record_event("disaster", "refusal")
            disasters.accept_data_loss(world, survivor)
        disasters.wait_for_recovery(world)
        core = survivor.process.core
        if (
            core.applied_index < last_index
            or core.get_entry_hash(last_index) != entries[last_index - 1].hash
        ):
            raise ViolationError("fork", f"the recovery lost entry {last_index} of the survivor")
        if b'"void_turn"' in core.read_entries(last_index + 1, core.applied_index):
            world.record_event("disaster", "voided_turn")
        world.record_event("disaster", "recovery")
