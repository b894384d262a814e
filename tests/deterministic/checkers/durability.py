"""Promise 1: a majority stores an entry, and all blobs that the ledger needs, before its commit."""

from collections import defaultdict

from tests.deterministic.checkers.violation import ViolationError


class DurabilityChecker:
    """A copy that a fault destroys after the proposal counts: no protocol can notice it in time."""

    def __init__(self, world, retention):
        self._world = world
        self._history = retention.history
        self._writer_ids = defaultdict(set)
        self._loss_times = [{} for _ in range(world.replica_count)]

    def record_write(self, replica_id, write):
        for entry in write.entries:
            self._writer_ids[entry.index, entry.term].add(replica_id)

    def record_loss(self, replica_id, blob_hash):
        self._loss_times[replica_id][blob_hash] = self._world.now_ms

    def check_entry(self, entry, term, proposed_ms):
        holder_ids = [
            replica_id
            for replica_id in self._writer_ids[entry.index, term]
            if self._has_blobs(replica_id, proposed_ms)
        ]
        if len(holder_ids) <= self._world.replica_count // 2:
            raise ViolationError(
                "not_durable",
                f"only replicas {holder_ids} store entry {entry.index} with its blobs",
            )

    def _has_blobs(self, replica_id, since_ms):
        loss_times = self._loss_times[replica_id]
        return any(
            all(
                name in machine.blob_sizes or loss_times.get(name, -1) >= since_ms
                for name in self._history[-1]
            )
            for machine in self._world.generations[replica_id]
        )
