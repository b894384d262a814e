"""Promise 2: each version has one parent and at most one child."""

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError


class LineageChecker:
    def __init__(self, genesis):
        self._weights_hashes = [genesis.weights_hash]
        self._parents = {}
        self._submitted_hashes = {}

    @property
    def head_version(self):
        return len(self._weights_hashes) - 1

    def check_event(self, event):
        if isinstance(event, events.RoleChanged):
            self._parents[event.turn_id] = event.parent_version
        elif isinstance(event, events.TurnSubmitted):
            self._submitted_hashes[event.turn_id] = event.weights_hash
        elif isinstance(event, events.TurnClosed):
            self._parents.pop(event.turn_id, None)
        elif isinstance(event, events.VersionAccepted):
            self._check_version(event)
            self._weights_hashes.append(event.weights_hash)

    def _check_version(self, event):
        head = self.head_version
        if (event.parent_version, event.version) != (head, head + 1):
            raise ViolationError("lineage", f"{event} is not the only child of version {head}")
        if event.turn_id is None:
            expected_hash = self._weights_hashes[event.restored_version]
        elif self._parents.pop(event.turn_id, None) == head:
            expected_hash = self._submitted_hashes.get(event.turn_id)
        else:
            raise ViolationError("lineage", f"{event} names no open turn on version {head}")
        if event.weights_hash != expected_hash:
            raise ViolationError("lineage", f"{event} does not have hash {expected_hash}")
