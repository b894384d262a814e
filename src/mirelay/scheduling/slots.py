"""Which members may submit on the head (journal/slots.md).

The senior ready member gets the first slot. Shortly before it ends empty, as many members again get
theirs, so that their results are encoded in time. A member may submit once all earlier slots have
ended. One that has missed its slot ranks last, and its later slots delay nobody.
"""

import math
from dataclasses import dataclass

from mirelay.ledger.rules.turns import find_submission_blocker
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import SlotState, compute_late_reply_ms
from mirelay.protocol.commands import ExpireTurn
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState
from mirelay.scheduling.calls import is_near_head
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.jobs import JobTable
from mirelay.scheduling.leases import LeaseTable
from mirelay.scheduling.presence import PresenceTable
from mirelay.scheduling.slot_durations import SlotDurations

_MAX_OVERTAKING_VERSION_COUNT = 3
# Of a measured handoff, without the extension: a slot, what remains of it once the earlier ones
# have ended, and the time until the next members prepare.
_SLOT_SHARE, _SUBMISSION_SHARE, _SPACING_SHARE = 2 / 3, 1 / 4, 1 / 8
_SILENCE_SHARE = 3 / 2  # Of `compute_late_reply_ms`, which is two held polls.


@dataclass(slots=True)
class _Member:
    # When this leader first saw the turn, when it first fell behind, or when it missed its slot.
    timeout_start_ms: int
    is_ready: bool = False
    is_silent: bool = False
    has_fallen_behind: bool = False
    was_silent_in_slot: bool = False
    missed_version: int | None = None  # The head on which it first missed a slot.

    @property
    def is_queued(self) -> bool:
        return self.is_ready and self.missed_version is None


@dataclass(slots=True)
class _Slot:
    """Its times are on the clock of the slots."""

    start_ms: int
    permission_ms: float = math.inf  # When its member could first submit.
    charge_ms: float | None = None  # What it took from the budget when it failed.
    keeps_rank: bool = (
        False  # It ended by its member's first silence, which a lost packet explains.
    )


class SlotTable:
    """Its answers are as of the last `update_slots`."""

    def __init__(
        self,
        state: LedgerState,
        clock: LedgerClock,
        presence: PresenceTable,
        leases: LeaseTable,
        jobs: JobTable,
    ) -> None:
        self._state = state
        self._clock = clock
        self._presence = presence
        self._leases = leases
        self._jobs = jobs
        self._durations = SlotDurations()
        self._members: dict[int, _Member] = {}  # The turns in training, the most senior first.
        self._head_version = state.head.version
        # The clock of all slots. It stops while the ledger accepts no submission.
        self._slot_time_ms = 0
        self._update_ms = clock.time_ms
        self._is_open = False
        self._slots: dict[int, _Slot] = {}  # On the head, by turn id.
        self.idle_ms = 0  # The total time for which a submission was possible, and nobody ready.

    @property
    def fingerprint(self) -> object:
        return tuple((item, self.get_slot(item)) for item in self._slots)

    def is_training(self, turn_id: int) -> bool:
        return turn_id in self._members and not self._members[turn_id].is_ready

    def has_missed_slot(self, turn_id: int) -> bool:
        return turn_id in self._members and self._members[turn_id].missed_version is not None

    def get_start_ms(self, turn_id: int) -> float:
        return self._slots[turn_id].start_ms if turn_id in self._slots else math.inf

    def can_submit(self, turn_id: int) -> bool:
        """A member needs no slot of its own while no other has one."""
        start_ms = self.get_start_ms(turn_id)
        return self._is_open and all(
            self.get_start_ms(item) >= start_ms for item in self._list_exclusive_ids()
        )

    def get_slot(self, turn_id: int) -> SlotState:
        is_current = self._head_version == self._state.head.version and turn_id in self._members
        if not is_current or turn_id not in self._slots:
            return SlotState.NONE
        return SlotState.SUBMIT if self.can_submit(turn_id) else SlotState.PREPARE

    def get_position(self, turn_id: int) -> int:
        return sum(member.is_queued for item, member in self._members.items() if item < turn_id)

    def update_slots(self) -> None:
        state, time_ms = self._state, self._clock.time_ms
        elapsed_ms, self._update_ms = time_ms - self._update_ms, time_ms
        was_open = self._is_open
        self._is_open = not (
            find_submission_blocker(state) or self._jobs.is_undo_exclusive(time_ms)
        )
        is_idle = was_open and not self._list_exclusive_ids()
        self.idle_ms += is_idle * elapsed_ms
        self._durations.credit_time(elapsed_ms, is_idle=is_idle)
        if was_open and self._is_open:
            self._slot_time_ms += elapsed_ms
        elif not self._is_open and state.submitted_turn is None:
            self._extend_timeouts(elapsed_ms)
        if self._head_version != state.head.version:
            self._end_slots()
        previous_members, self._members = self._members, {}
        for turn in state.pending_turns:
            if turn.state is TurnState.TRAINING:
                member = previous_members.get(turn.turn_id) or _Member(time_ms)
                self._members[turn.turn_id] = member
                self._update_member(turn, member)
        self._charge_failures()
        if self._is_open:
            self._start_slots()

    def find_expired_turns(self) -> list[ExpireTurn]:
        """A ready member waits for its first slot without a time limit."""
        state, commands = self._state, []
        for turn_id, member in self._members.items():
            timeout_ms = state.get_terms(state.turns[turn_id]).turn_timeout_ms
            missed_version = member.missed_version
            version_count = 0 if missed_version is None else self._count_turns_after(missed_version)
            if version_count >= _MAX_OVERTAKING_VERSION_COUNT:
                reason = Reason("overtaken", {"version_count": version_count})
            elif (
                self._clock.time_ms - member.timeout_start_ms > timeout_ms and not member.is_queued
            ):
                code = "not_ready" if missed_version is None else "no_submission"
                reason = Reason(code, {"timeout_ms": timeout_ms})
            else:
                continue
            commands.append(ExpireTurn(turn_id, (reason,)))
        return commands

    def _extend_timeouts(self, elapsed_ms: int) -> None:
        """A ready member cannot submit during an undo or a full backlog of audits."""
        for member in self._members.values():
            if member.is_ready:
                member.timeout_start_ms += elapsed_ms

    def _count_turns_after(self, version: int) -> int:
        """An inverse overtakes nobody."""
        versions = self._state.versions
        return sum(versions[item].turn_id is not None for item in range(version + 1, len(versions)))

    def _update_member(self, turn: Turn, member: _Member) -> None:
        time_ms, terms = self._clock.time_ms, self._state.parameters
        was_queued, member.is_ready = member.is_queued, self._is_ready(turn)
        if was_queued and not member.is_ready and not member.has_fallen_behind:
            member.has_fallen_behind, member.timeout_start_ms = True, time_ms
        silence_ms = time_ms - self._leases.get_contact_ms(turn)
        member.is_silent = silence_ms > _SILENCE_SHARE * compute_late_reply_ms(terms)
        if member.missed_version is None and (slot := self._slots.get(turn.turn_id)):
            if self._has_slot_elapsed(turn.turn_id):
                member.missed_version, member.timeout_start_ms = self._head_version, time_ms
            elif member.is_silent:
                member.missed_version, member.timeout_start_ms = self._head_version, time_ms
                slot.keeps_rank, member.was_silent_in_slot = not member.was_silent_in_slot, True

    def _get_slot_ms(self, turn_id: int) -> int:
        return self._state.get_terms(self._state.turns[turn_id]).slot_ms

    def _has_slot_elapsed(self, turn_id: int) -> bool:
        return self._compute_remaining_ms(turn_id) <= 0

    def _compute_remaining_ms(self, turn_id: int) -> float:
        extension_ms = self._durations.compute_extension_ms(self._get_slot_ms(turn_id))
        return extension_ms - self._compute_overtime_ms(turn_id)

    def _compute_overtime_ms(self, turn_id: int) -> float:
        """Return the time since the slot's end without its extension. It is negative before."""
        slot = self._slots[turn_id]
        handoff_ms = self._durations.estimate_handoff_ms(self._get_slot_ms(turn_id))
        return self._slot_time_ms - max(
            slot.start_ms + _SLOT_SHARE * handoff_ms,
            slot.permission_ms + _SUBMISSION_SHARE * handoff_ms,
        )

    def _end_slots(self) -> None:
        """A miss counts only if a later slot won. Otherwise a slow network demotes everyone."""
        head = self._state.head
        winning_ms = self.get_start_ms(head.turn_id or 0)
        for turn_id, slot in self._slots.items():
            if slot.start_ms >= winning_ms:
                self._durations.charge_budget(-(slot.charge_ms or 0))
            member = self._members.get(turn_id)
            has_missed = member is not None and member.missed_version == self._head_version
            if member and has_missed and (slot.keeps_rank or slot.start_ms >= winning_ms):
                member.missed_version = None
        if (winner := self._slots.get(head.turn_id or 0)) and winner.permission_ms == winning_ms:
            # A wait for earlier slots must not count, because stallers cause it.
            self._durations.record_handoff(self._slot_time_ms - winner.start_ms)
        self._head_version, self._slots = head.version, {}

    def _charge_failures(self) -> None:
        for turn_id, slot in self._slots.items():  # An acceptance would have cleared these.
            if slot.charge_ms is None and (
                self.has_missed_slot(turn_id) or not self._state.turns[turn_id].state.is_pending
            ):
                extension_ms = self._durations.compute_extension_ms(self._get_slot_ms(turn_id))
                slot.charge_ms = min(max(self._compute_overtime_ms(turn_id), 0), extension_ms)
                self._durations.charge_budget(slot.charge_ms)

    def _is_ready(self, turn: Turn) -> bool:
        device = self._presence.find_online_device(turn.account_id, self._clock.time_ms)
        presence = None if device is None else device.presence
        return (
            presence is not None
            and (presence.turn_id, presence.progress) == (turn.turn_id, 1)
            and is_near_head(self._state, presence.weights_hash, self._clock.time_ms)
        )

    def _list_exclusive_ids(self) -> list[int]:
        return [
            item for item in self._slots if item in self._members and not self.has_missed_slot(item)
        ]

    def _is_slot_ending(self, turn_id: int) -> bool:
        """Whether the next members need the rest of it to encode their results."""
        durations, slot_ms = self._durations, self._get_slot_ms(turn_id)
        spacing_ms = _SPACING_SHARE * durations.estimate_handoff_ms(slot_ms)
        elapsed_ms = self._slot_time_ms - self._slots[turn_id].start_ms
        return elapsed_ms >= spacing_ms + durations.compute_extension_ms(slot_ms)

    def _start_slots(self) -> None:
        slots, time_ms = self._slots, self._slot_time_ms
        turn_ids = [
            turn_id
            for turn_id, member in self._members.items()
            if member.is_ready and not member.is_silent and turn_id not in slots
        ]
        turn_ids.sort(key=self.has_missed_slot)
        while turn_ids and all(map(self._is_slot_ending, self._list_exclusive_ids())):
            count = max(len(slots), 1)
            slots |= {item: _Slot(time_ms) for item in turn_ids[:count]}
            del turn_ids[:count]
        for turn_id in filter(self.can_submit, slots):
            slots[turn_id].permission_ms = min(slots[turn_id].permission_ms, time_ms)
