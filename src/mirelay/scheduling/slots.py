"""Which members may submit on the head (journal/slots.md).

The senior ready member gets the first slot. When it ends empty, as many members again get theirs.
After recent failures those slots start early, so that their results are encoded in time. A member
may submit once all earlier slots have ended. One that has missed its slot ranks last, and its later
slots delay nobody.

The time by which accepted turns exceed their slots forms a budget. Every slot is longer by that
budget, and one that fails uses it up. So failed slots gain at most what accepted turns have needed.
"""

import math
from dataclasses import dataclass

from mirelay.ledger.rules.turns import find_submission_blocker
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import SlotState
from mirelay.protocol.commands import ExpireTurn
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.presence import PresenceTable

_MAX_OVERTAKING_VERSION_COUNT = 3
_RECENT_VERSION_COUNT = 8
# Slow devices need more time, and so would stallers. Frequent failures therefore end the extension.
_EXTENSION_SHARE, _FREQUENT_FAILURE_COUNT = 1 / 2, 4
_MIN_SUBMISSION_SHARE = 1 / 4  # Of a slot. It remains after the earlier slots have ended.
_MAX_OVERTIME_SHARE = 3 / 2  # Of a slot. It limits the budget.
_MAX_SPACING_DIVISOR = 8  # Each recent failure halves the time between the starts of two slots.


@dataclass(slots=True)
class _Member:
    # When this leader first saw the turn, when it first fell behind, or when it missed its slot.
    timeout_start_ms: int
    is_ready: bool = False
    has_fallen_behind: bool = False
    missed_version: int | None = None  # The head on which it first missed a slot.

    @property
    def is_queued(self) -> bool:
        return self.is_ready and self.missed_version is None


class SlotTable:
    """Its answers are as of the last `update_slots`."""

    def __init__(self, state: LedgerState, clock: LedgerClock, presence: PresenceTable) -> None:
        self._state = state
        self._clock = clock
        self._presence = presence
        self._members: dict[int, _Member] = {}  # The turns in training, the most senior first.
        self._head_version = state.head.version
        # The clock of all slots. It stops while the ledger accepts no submission.
        self._slot_time_ms = 0
        self._update_ms = clock.time_ms
        self._is_open = False
        self._start_times_ms: dict[int, int] = {}  # Of the slots on the head, by turn id.
        self._permission_times_ms: dict[int, int] = {}  # When each of them could first submit.
        self._failure_versions: dict[int, int] = {}  # The heads of recent failures, by turn id.
        self._overtime_budget_ms = 0.0

    @property
    def fingerprint(self) -> object:
        return tuple((item, self.get_slot(item)) for item in self._start_times_ms)

    @property
    def queued_count(self) -> int:
        """The ready members that have not missed a slot."""
        return sum(member.is_queued for member in self._members.values())

    @property
    def failure_count(self) -> int:
        """The members that missed a slot or wasted one, on the recent heads."""
        return len(self._failure_versions)

    def has_missed_slot(self, turn_id: int) -> bool:
        return turn_id in self._members and self._members[turn_id].missed_version is not None

    def get_start_ms(self, turn_id: int) -> float:
        return self._start_times_ms.get(turn_id, math.inf)

    def can_submit(self, turn_id: int) -> bool:
        """A member needs no slot of its own while no other has one."""
        start_ms = self.get_start_ms(turn_id)
        return self._is_open and all(
            item >= start_ms for item in self._get_exclusive_starts().values()
        )

    def get_slot(self, turn_id: int) -> SlotState:
        is_current = self._head_version == self._state.head.version and turn_id in self._members
        if not is_current or turn_id not in self._start_times_ms:
            return SlotState.NONE
        return SlotState.SUBMIT if self.can_submit(turn_id) else SlotState.PREPARE

    def get_position(self, turn_id: int) -> int:
        return sum(member.is_queued for item, member in self._members.items() if item < turn_id)

    def update_slots(self) -> None:
        state, time_ms = self._state, self._clock.time_ms
        was_open, self._is_open = self._is_open, find_submission_blocker(state) is None
        if was_open and self._is_open:
            self._slot_time_ms += time_ms - self._update_ms
        elif not self._is_open and state.submitted_turn is None:
            self._extend_timeouts(time_ms - self._update_ms)
        self._update_ms = time_ms
        if self._head_version != state.head.version:
            self._end_slots()
        previous_members, self._members = self._members, {}
        for turn in state.pending_turns:
            if turn.state is TurnState.TRAINING:
                member = previous_members.get(turn.turn_id) or _Member(time_ms)
                self._members[turn.turn_id] = member
                self._update_member(turn, member)
        self._record_failures()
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
        was_queued, member.is_ready = member.is_queued, self._is_ready(turn)
        if was_queued and not member.is_ready and not member.has_fallen_behind:
            member.has_fallen_behind, member.timeout_start_ms = True, self._clock.time_ms
        if member.missed_version is None and self._has_slot_elapsed(turn.turn_id):
            member.missed_version, member.timeout_start_ms = self._head_version, self._clock.time_ms

    def _get_slot_ms(self, turn_id: int) -> int:
        return self._state.get_terms(self._state.turns[turn_id]).slot_ms

    @property
    def _extension_share(self) -> float:
        return _EXTENSION_SHARE if self.failure_count < _FREQUENT_FAILURE_COUNT else 0

    def _has_slot_elapsed(self, turn_id: int) -> bool:
        return self._compute_overtime_ms(turn_id, self._extension_share) >= self._overtime_budget_ms

    def _compute_overtime_ms(self, turn_id: int, extension_share: float) -> float:
        """Return the time since the slot's end without the budget. It is negative before that."""
        slot_ms = self._get_slot_ms(turn_id)
        return self._slot_time_ms - max(
            self.get_start_ms(turn_id) + (1 + extension_share) * slot_ms,
            self._permission_times_ms.get(turn_id, math.inf) + _MIN_SUBMISSION_SHARE * slot_ms,
        )

    def _end_slots(self) -> None:
        """A miss counts only if a later slot won. Otherwise a slow network demotes everyone."""
        head = self._state.head
        self._record_handoff(head.turn_id or 0)
        for turn_id, start_ms in self._start_times_ms.items():
            if start_ms >= self.get_start_ms(head.turn_id or 0):
                member = self._members.get(turn_id)
                if member is not None and member.missed_version == self._head_version:
                    member.missed_version = None
                    self._failure_versions.pop(turn_id, None)
        self._failure_versions.pop(head.turn_id or 0, None)
        self._head_version, self._start_times_ms, self._permission_times_ms = head.version, {}, {}

    def _record_handoff(self, turn_id: int) -> None:
        """A wait for earlier slots does not count, because stallers cause it."""
        if (permission_ms := self._permission_times_ms.get(turn_id)) is not None:
            slot_ms = self._get_slot_ms(turn_id)
            overtime_ms = max(self._slot_time_ms - permission_ms - slot_ms, 0)
            self._overtime_budget_ms = min(
                self._overtime_budget_ms + overtime_ms, _MAX_OVERTIME_SHARE * slot_ms
            )

    def _record_failures(self) -> None:
        extension_share = self._extension_share
        for turn_id in self._start_times_ms:  # An acceptance would have cleared these.
            if turn_id not in self._failure_versions and (
                self.has_missed_slot(turn_id) or not self._state.turns[turn_id].state.is_pending
            ):
                self._failure_versions[turn_id] = self._head_version
                overtime_ms = max(self._compute_overtime_ms(turn_id, extension_share), 0)
                self._overtime_budget_ms = max(self._overtime_budget_ms - overtime_ms, 0)
        self._failure_versions = {
            turn_id: version
            for turn_id, version in self._failure_versions.items()
            if version > self._head_version - _RECENT_VERSION_COUNT
        }

    def _is_ready(self, turn: Turn) -> bool:
        device = self._presence.find_online_device(turn.account_id, self._clock.time_ms)
        presence = None if device is None else device.presence
        return (
            presence is not None
            and (presence.turn_id, presence.progress) == (turn.turn_id, 1)
            and self._state.is_head_or_parent(presence.weights_hash)
        )

    def _get_exclusive_starts(self) -> dict[int, int]:
        return {
            turn_id: start_ms
            for turn_id, start_ms in self._start_times_ms.items()
            if turn_id in self._members and not self.has_missed_slot(turn_id)
        }

    def _start_slots(self) -> None:
        start_times_ms, time_ms = self._start_times_ms, self._slot_time_ms
        turn_ids = [
            turn_id
            for turn_id, member in self._members.items()
            if member.is_ready and turn_id not in start_times_ms
        ]
        turn_ids.sort(key=self.has_missed_slot)
        divisor = min(2**self.failure_count, _MAX_SPACING_DIVISOR)
        while turn_ids and all(
            start_ms <= time_ms - self._get_slot_ms(turn_id) / divisor
            for turn_id, start_ms in self._get_exclusive_starts().items()
        ):
            count = max(len(start_times_ms), 1)
            start_times_ms |= dict.fromkeys(turn_ids[:count], time_ms)
            del turn_ids[:count]
        for turn_id in filter(self.can_submit, start_times_ms):
            self._permission_times_ms.setdefault(turn_id, time_ms)
