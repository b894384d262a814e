"""Promise 2: each version has one parent, on which its last step ran, and at most one child."""

from mirelay.protocol import commands, events
from mirelay.protocol.signing import SignedMessage
from tests.deterministic.checkers.violation import ViolationError


class LineageChecker:
    def __init__(self, genesis):
        self.trained_hashes = {}  # The base of each result's last step, by its weights hash.
        self.accepted_turn_count = 0
        self._weights_hashes = [genesis.weights_hash]
        self.undo_versions = set()  # Those that await their undo.
        self._training_ids = set()
        self._submission = None  # The event of the turn that awaits the gate.
        self._request_id = None  # Of the request whose events follow.

    @property
    def head_version(self):
        return len(self._weights_hashes) - 1

    def check_event(self, event, entry):
        match event:
            case events.RequestApplied():
                self._request_id = event.request_id
            case events.TurnAssigned():
                self._training_ids.add(event.turn_id)
            case events.TurnSubmitted():
                self._check_submission(event, entry)
                self._training_ids.remove(event.turn_id)
                self._submission = event
            case events.TurnClosed() | events.TurnRefused() | events.TurnDeferred():
                self._end_turn(event.turn_id)
            case events.UndoRequested():
                self.undo_versions.add(event.undo.version)
            case events.UndoCancelled():
                self.undo_versions.remove(event.version)
            case events.VersionAccepted():
                self._check_version(event, entry)
                self._weights_hashes.append(event.weights_hash)
                self._submission = None

    def _end_turn(self, turn_id):
        self._training_ids.discard(turn_id)
        if self._submission is not None and self._submission.turn_id == turn_id:
            self._submission = None

    def _get_request(self, entry):
        [request] = [
            commands.REQUEST_DECODER.decode(command.payload)
            for command in entry.commands
            if isinstance(command, SignedMessage) and command.compute_id() == self._request_id
        ]
        return request

    def _check_submission(self, event, entry):
        head = self.head_version, self._weights_hashes[-1]
        request = self._get_request(entry)
        if self._submission is not None or event.turn_id not in self._training_ids:
            raise ViolationError("second_submission", f"{event} follows {self._submission}")
        if (request.parent_version, request.parent_hash) != head:
            raise ViolationError("unsigned_parent", f"{request} was applied on the head {head}")
        if (trained_hash := self.trained_hashes.get(event.weights_hash, head[1])) != head[1]:
            raise ViolationError("untrained_parent", f"{event} has {trained_hash=}, and {head=}")

    def _check_version(self, event, entry):
        head = self.head_version
        if (event.parent_version, event.version) != (head, head + 1):
            raise ViolationError("lineage", f"{event} is not the only child of version {head}")
        if event.inverse:
            if self._submission is not None:
                raise ViolationError("lineage", f"{event} has the parent of {self._submission}")
            self.undo_versions.remove(event.inverse.version)
            return
        if event.turn_id is None:
            self.undo_versions.intersection_update(range(event.restored_version + 1))
            expected_hash = self._weights_hashes[event.restored_version]
        elif self._submission is not None and self._submission.turn_id == event.turn_id:
            report = self._get_request(entry)
            if (event.scale_percent or 100) != report.scale_percent:
                raise ViolationError("lineage", f"{event} does not have the scale of {report}")
            expected_hash = (report if event.scale_percent else self._submission).weights_hash
            self.accepted_turn_count += 1
        else:
            raise ViolationError("lineage", f"{event} names no submission on version {head}")
        if event.weights_hash != expected_hash:
            raise ViolationError("lineage", f"{event} does not have hash {expected_hash}")
