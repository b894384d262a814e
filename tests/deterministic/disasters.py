"""Faults beyond the tolerated minority, and the operator's steps after them."""

from unittest.mock import Mock

from mirelay.consensus.log import LogLoss
from tests.consensus.memory_log_store import MemoryLogStore
from tests.deterministic.faults import is_repaired
from tests.deterministic.machine import SnapshotFile


def stop_world(world):
    """End all replicas and clients, and the checkers, whose promises exclude a disaster."""
    for machine in world.all_machines:
        world.stop_machine(machine)
    world._events.clear()
    world.moment_listeners.clear()
    world.set_blocked_links(())
    world.checker = Mock(chain=world.checker.chain)


def erase_disk(machine):
    machine.log, machine.snapshot, machine.blob_sizes = MemoryLogStore(), SnapshotFile(), {}
    machine.write_counter = machine.log_loss = None


def accept_data_loss(world, machine):
    world.stop_machine(machine, is_reboot=True)
    machine.log_loss = LogLoss(machine.log.get_last_index(), is_accepted=True)
    world.start_machine(machine)


def start_machines(world):
    for machine in world.machines:
        world.start_machine(machine)


def wait_for_recovery(world):
    """Return the ledger's state, once all replicas serve it and have every blob that it needs."""

    def has_recovered():
        if (leader := world.find_leader()) is None:
            return False
        state = leader.process.core.get_applied_state()
        hashes = {name.blob.hash for name in state.retention.iterate_names(world.genesis)}
        return all(
            is_repaired(machine)
            and machine.process.core.is_serving
            and machine.process.core.applied_index == leader.process.node.last_index
            and hashes <= machine.blob_sizes.keys()
            for machine in world.machines
        )

    world.run_until(has_recovered, step_ms=50)
    return world.find_leader().process.core.get_ledger().state
