"""Under one leader, no member with a later slot, or with none, submits in a member's first slot.

That slot lasts at least 1.5 `slot_ms`, halved for each slot of the term that no version has ended,
or until its member has been silent for 1.5 s.
"""

from collections import Counter
from typing import NamedTuple

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError

_SILENCE_MS = 1500


class _Slot(NamedTuple):
    term: int
    start_index: int  # Entries up to this one were proposed before the slot.
    max_end_ms: float
    contact_ms: int  # The newest request of its member, until the first silence.
    permitted_ids: frozenset[int]  # The turns whose slots started no later.

    @property
    def end_ms(self):
        return min(self.max_end_ms, self.contact_ms + _SILENCE_MS)


class SlotChecker:
    def __init__(self, world):
        self._world = world
        self._slots = {}  # The first slots on the head, by turn id.
        self._known_members = set()  # (term, turn id)
        self._grants = set()  # (term, parent version, turn id)
        self._unused_counts = Counter()  # Of those, by term.
        self._submissions = set()  # (parent version, turn id, term)

    def record_slots(self, node, time_ms, head_version, contacts_ms):
        """`contacts_ms` has the time of the newest request of each turn that has a slot."""
        world, term, turn_ids = self._world, node.term, frozenset(contacts_ms)
        grants = {(term, head_version, turn_id) for turn_id in turn_ids} - self._grants
        self._grants |= grants
        self._unused_counts[term] += len(grants)
        slot_ms = 3 * world.genesis.parameters.slot_ms / 2 ** self._unused_counts[term]
        for turn_id, contact_ms in contacts_ms.items():
            is_first = (term, turn_id) not in self._known_members
            self._known_members.add((term, turn_id))
            if is_first and head_version == world.checker.lineage.head_version:
                end_ms = time_ms + slot_ms
                self._slots[turn_id] = _Slot(term, node.last_index, end_ms, contact_ms, turn_ids)
            slot = self._slots.get(turn_id)
            if slot and slot.term == term and contact_ms < slot.end_ms:
                self._slots[turn_id] = slot._replace(contact_ms=contact_ms)

    def record_submission(self, request, term):
        """Count the races, for the coverage. The leader of `term` has received `request`."""
        if (key := (request.parent_version, request.turn_id, term)) in self._submissions:
            return
        for parent_version, turn_id, other_term in sorted(self._submissions):
            if parent_version == request.parent_version and turn_id != request.turn_id:
                name = "one_leader" if term == other_term else "two_leaders"
                self._world.record_event("race", name, f"turns {turn_id} and {request.turn_id}")
        self._submissions.add(key)

    def check_event(self, event, entry, term):
        slots = {
            turn_id: slot
            for turn_id, slot in self._slots.items()
            if slot.term == term and entry.index > slot.start_index and entry.time_ms < slot.end_ms
        }
        if isinstance(event, events.TurnSubmitted):
            for turn_id, slot in slots.items():
                if event.turn_id not in slot.permitted_ids:
                    raise ViolationError("wrong_slot", f"{event} in the slot of turn {turn_id}")
        if isinstance(event, events.TurnSubmitted | events.TurnClosed | events.TurnDeferred):
            self._slots.pop(event.turn_id, None)
        elif isinstance(event, events.VersionAccepted):
            if slots and event.turn_id is None:
                self._world.record_event("race", "revert", event)
            self._slots.clear()
            self._unused_counts[term] -= (term, event.parent_version, event.turn_id) in self._grants
