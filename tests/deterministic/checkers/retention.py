"""Which blobs the ledger needs at each index, derived from events without the production code."""

from mirelay.protocol import events


class RetentionOracle:
    def __init__(self, genesis):
        self._genesis_hashes = frozenset(blob.hash for blob in genesis.blobs)
        self._turn_hashes, self._version_hashes = {}, {}
        self._metric_hashes, self._turn_metric_hashes = (), {}
        self.history = [frozenset(), self._genesis_hashes]  # The needed hashes, by ledger index.

    def record_entry(self, entry):
        for event in entry.events:
            match event:
                case events.TurnSubmitted():
                    self._turn_hashes[event.turn_id] = {blob.hash for blob in event.segments}
                case events.SteeringChanged(steering=steering):
                    self._metric_hashes = (steering.metric.hash,) if steering.metric else ()
                    for turn_id in self._turn_metric_hashes:
                        self._turn_metric_hashes[turn_id] += self._metric_hashes
                case events.TurnAssigned():
                    self._turn_metric_hashes[event.turn_id] = self._metric_hashes
                case events.VersionAccepted(inverse=inverse) if inverse:
                    self._version_hashes[event.version] = {blob.hash for blob in inverse.segments}
                case events.VersionAccepted():
                    self._version_hashes[event.version] = self._turn_hashes.get(event.turn_id, ())
                case events.TurnClosed() | events.TurnDeferred():
                    self._turn_hashes.pop(event.turn_id, None)
                    if isinstance(event, events.TurnClosed):
                        del self._turn_metric_hashes[event.turn_id]
                case events.VersionsArchived():
                    for version in range(event.archive.version_count):
                        self._version_hashes.pop(version, None)
        groups = (*self._turn_hashes.values(), *self._version_hashes.values())
        groups += (self._metric_hashes, *self._turn_metric_hashes.values())
        self.history.append(self._genesis_hashes.union(*groups))
