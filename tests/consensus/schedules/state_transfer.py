"""The faults of `moved_replica`, while logs receive committed entries from outside consensus."""

import sys

from mirelay.consensus.log_transfer import create_transfer_write
from tests.consensus.schedules import moved_replica


class TransferFaults:
    """A mixin for a `Simulation`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults[self.inject_state_transfer] = 8
        self._weights.append(8)

    def inject_state_transfer(self, replica_id):
        """The installation can end at any entry, and the disk can lack every new blob."""
        cluster, history = self.cluster, self.cluster.checker.history
        cluster.stop_replica(replica_id)
        machine = cluster.machines[replica_id]
        last_index = machine.store.get_last_index()
        is_prefix = (
            machine.store.get_entries(1, last_index + 1, sys.maxsize) == history[:last_index]
        )
        if is_prefix and last_index < len(history):
            index = self.random.randint(last_index + 1, len(history))
            write = create_transfer_write(
                replica_id,
                machine.store.load_hard_state(),
                history[last_index:index],
                len(history),
                lambda: setattr(machine, "counter", None),
            )
            machine.store.write(write)
            cluster.checker.record_write(replica_id, write)
            cluster.statistics["state_transfers"] += 1
        cluster.start_replica(replica_id)


class Schedule(TransferFaults, moved_replica.Schedule):
    def inject_move(self, replica_id):
        """A transfer then carries the `Rejoin` that refutes the returned disk."""
        super().inject_move(replica_id)
        if self.random.random() < 0.7:
            self.inject_state_transfer(replica_id)
