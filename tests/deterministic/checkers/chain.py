"""Promise 3: every answer of every replica is a prefix of one ledger, and never a shorter one."""

from mirelay.protocol.events import RequestApplied
from tests.deterministic.checkers.violation import ViolationError


class ChainChecker:
    def __init__(self):
        self.entries = []
        self._request_indexes = {}
        self._served_indexes = {}

    def check_entry(self, machine, entry):
        """Return whether `machine` is the first to apply `entry`."""
        if entry.index <= len(self.entries):
            if entry.hash != self.entries[entry.index - 1].hash:
                raise ViolationError("fork", f"{machine} applied another entry {entry.index}")
            return False
        if self.entries and entry.previous_hash != self.entries[-1].hash:
            raise ViolationError("fork", f"entry {entry.index} does not extend the chain")
        self.entries.append(entry)
        for event in entry.events:
            if isinstance(event, RequestApplied):
                if event.request_id in self._request_indexes:
                    raise ViolationError("replay", f"request {event.request_id} was applied twice")
                self._request_indexes[event.request_id] = entry.index
        return True

    def check_receipt(self, request_id, ledger_index):
        if self._request_indexes.get(request_id) != ledger_index:
            raise ViolationError("false_receipt", f"entry {ledger_index} lacks {request_id}")

    def check_served_index(self, machine, index):
        """This holds across restarts and disk losses, without help from the client's index."""
        if index < (served_index := self._served_indexes.get(machine, 0)):
            raise ViolationError("stale_read", f"{machine} served {served_index}, then {index}")
        self._served_indexes[machine] = index
