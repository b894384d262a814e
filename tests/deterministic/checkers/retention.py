"""Which blobs the ledger needs at each index, derived from events without the production code."""

from mirelay.protocol import events


class RetentionOracle:
    def __init__(self, genesis):
        self._genesis_hashes = frozenset(blob.hash for blob in genesis.blobs)
        self._turn_hashes, self._version_hashes = {}, {}
        self._metric_hashes = set()
        self.history = [frozenset(), self._genesis_hashes]  # The needed hashes, by ledger index.

    def record_entry(self, entry):
        for event in entry.events:
            match event:
                case events.TurnSubmitted():
                    self._turn_hashes[event.turn_id] = {blob.hash for blob in event.segments}
                case events.SteeringChanged(steering=steering) if steering.metric:
                    self._metric_hashes.add(steering.metric.hash)
                case events.VersionAccepted(inverse=inverse) if inverse:
                    self._version_hashes[event.version] = {blob.hash for blob in inverse.segments}
                case events.VersionAccepted():
                    self._version_hashes[event.version] = self._turn_hashes.get(event.turn_id, ())
                case events.TurnClosed() | events.TurnDeferred():
                    self._turn_hashes.pop(event.turn_id, None)
                case events.VersionsArchived():
                    for version in range(event.archive.version_count):
                        self._version_hashes.pop(version, None)
        groups = (*self._turn_hashes.values(), *self._version_hashes.values())
        self.history.append(self._genesis_hashes.union(self._metric_hashes, *groups))
