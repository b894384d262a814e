"""Calls: the contributors who obtain the head, to fill the pipeline's next free slots.

Nothing waits for a call. One that is not ready for its slot is skipped, continues, and makes
room for two others (journal/overlapped-relay.md).
"""

import math
import random
from collections import deque
from dataclasses import dataclass

from mirelay.ledger.rules.timing import compute_max_latency_ms
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import DRAW_SIZE, Presence
from mirelay.protocol.commands import AssignTurn, RequeueTicket
from mirelay.protocol.records import Outcome, Turn
from mirelay.scheduling.leases import LeaseTable
from mirelay.scheduling.presence import PresenceTable

_DRAW_INTERVAL_MS = 100
_MAX_CALL_COUNT = 128  # Beyond it, a skipped call is replaced by one other call instead of two.
_MAX_VOIDED_COUNT = 2
# Otherwise a group could collect priority tickets offline, and use them for consecutive turns.
_PRIORITY_TURN_COUNT = 16
# A device that stays online until its call or turn times out is deferred at once.
_TIMEOUT_FAILURE_COUNT = 2
# While unproven holders fail frequently, proven accounts come first, except for every eighth
# slot. An account is proven if its last turn was accepted.
_FREQUENT_FAILURE_SHARE = 1 / 4
_FAILURE_COUNT_MARGIN = 2
_UNPROVEN_HISTORY_LENGTH = 32
_OPEN_SLOT_PERIOD = 8


@dataclass(slots=True)
class _Call:
    called_ms: int
    skipped_ms: int | None = None  # When it first missed a slot.
    is_preferred: bool = False
    is_assigned: bool = False


class CallList:
    def __init__(
        self, state: LedgerState, presence: PresenceTable, leases: LeaseTable, random: random.Random
    ) -> None:
        self._state = state
        self._presence = presence
        self._leases = leases
        self._random = random
        self._calls: dict[str, _Call] = {}  # In the order of the calls.
        # These four are as of the last update.
        self._skipped_count = self._preferred_count = 0
        self._max_latency_ms = math.inf
        self._pending_ids: list[int] = []
        self._unproven_failures: deque[bool] = deque(maxlen=_UNPROVEN_HISTORY_LENGTH)
        self._has_uncalled_tickets = False  # The last draw left eligible accounts uncalled.
        self._drawn_ms = -_DRAW_INTERVAL_MS

    def __contains__(self, account_id: str) -> bool:
        return account_id in self._calls

    @property
    def account_ids(self) -> tuple[str, ...]:
        return tuple(self._calls)

    def count_missing_calls(self) -> int:
        min_count = self._state.parameters.call_count + self._skipped_count
        target_count = max(min(min_count + self._skipped_count, _MAX_CALL_COUNT), min_count)
        return max(target_count + self._preferred_count - len(self._calls), 0)

    def record_poll(self, account_id: str, time_ms: int) -> None:
        """With a priority ticket or a short queue, the reply to this poll already has the call."""
        if account_id in self._calls or account_id not in self._state.tickets:
            return
        if self._has_priority(account_id):
            self._calls[account_id] = _Call(time_ms)
        elif len(self._state.tickets) <= self._state.parameters.call_count:
            self._draw_calls(time_ms)

    def update_calls(self, time_ms: int) -> list[RequeueTicket]:
        """End the calls that are over, and draw new ones. Return the tickets to requeue."""
        state = self._state
        previous_ids, self._pending_ids = (
            self._pending_ids,
            [turn.turn_id for turn in state.pending_turns],
        )
        for turn_id in previous_ids:
            if turn_id not in self._pending_ids:
                self._record_result(state.turns[turn_id], time_ms)
        if self._pending_ids != previous_ids:
            self._max_latency_ms = compute_max_latency_ms(
                state, has_uncalled_tickets=self._has_uncalled_tickets
            )
        commands = []
        expired_ms = time_ms - state.parameters.call_timeout_ms
        for account_id, call in list(self._calls.items()):
            device = self._presence.find_online_device(account_id, time_ms)
            if account_id not in state.tickets:
                del self._calls[account_id]
                if not call.is_assigned:
                    self._presence.record_failures(account_id, 1)
            elif device is None or device.presence.latency_ms > self._max_latency_ms:
                del self._calls[account_id]
                last_poll_ms = self._presence.get_last_poll_ms(account_id)
                if device is not None or not self._leases.has_outage_since(last_poll_ms):
                    self._presence.record_failures(account_id, 1)
            elif (
                call.skipped_ms is not None
                and call.skipped_ms < expired_ms
                and not self.holds_head(account_id, time_ms)
            ):
                del self._calls[account_id]
                self._presence.record_failures(account_id, _TIMEOUT_FAILURE_COUNT)
                commands.append(RequeueTicket(account_id))
        self._skipped_count = sum(call.skipped_ms is not None for call in self._calls.values())
        self._preferred_count = sum(call.is_preferred for call in self._calls.values())
        # A ticket that is about to be requeued must not be drawn with its old seniority.
        if not commands and time_ms - self._drawn_ms >= _DRAW_INTERVAL_MS:
            self._drawn_ms = time_ms
            failures = self._unproven_failures
            max_failure_count = _FREQUENT_FAILURE_SHARE * len(failures) + _FAILURE_COUNT_MARGIN
            is_blocked = self._skipped_count >= _MAX_CALL_COUNT // 2 and not state.pending_turns
            if is_blocked or sum(failures) >= max_failure_count:
                self._call_proven_accounts(time_ms)
            self._draw_calls(time_ms)
        return commands

    def plan_assignment(self, time_ms: int, free_slot_start_ms: int) -> AssignTurn | None:
        """Assign the first called account that is ready, and skip the calls before it."""
        interval_ms = self._state.parameters.interval_ms
        account_ids = [item for item in self._calls if item in self._state.tickets]
        command, earlier_calls = None, []
        for account_id in sorted(account_ids, key=self._compute_precedence):
            if (command := self._create_assignment(account_id, time_ms)) is not None:
                self._calls[account_id].is_assigned = True
                break
            if self._is_catching_up(account_id, time_ms):
                return None
            earlier_calls.append(self._calls[account_id])
        if command is not None or time_ms - free_slot_start_ms >= interval_ms:
            for call in earlier_calls:
                if call.skipped_ms is None and time_ms - call.called_ms >= interval_ms:
                    call.skipped_ms = time_ms
        return command

    def holds_head(self, account_id: str, time_ms: int) -> bool:
        return self._find_weights_hash(account_id, time_ms) == self._state.head.weights_hash

    def has_polled_after_fault(self, account_id: str, time_ms: int) -> bool:
        """A device that stops during a network fault cannot announce it."""
        device = self._presence.find_online_device(account_id, time_ms)
        return device is not None and device.has_polled_after(self._leases.get_fault_start_ms())

    def _create_assignment(self, account_id: str, time_ms: int) -> AssignTurn | None:
        """Return None unless the device holds the head, and is fast enough for its deadline."""
        head, presence = self._state.head, self._find_recent_presence(account_id, time_ms)
        if presence is None or presence.weights_hash != head.weights_hash:
            return None
        if presence.latency_ms > self._max_latency_ms:
            return None
        if not self.has_polled_after_fault(account_id, time_ms):
            return None
        return AssignTurn(account_id, head.version, presence.latency_ms)

    def _record_result(self, turn: Turn, time_ms: int) -> None:
        """`turn` has left the pipeline. Only a holder's failure has delayed the chain."""
        account_id = turn.account_id
        if turn.promoted_ms is not None and not _is_voided(turn) and not self._was_proven(turn):
            self._unproven_failures.append(turn.version is None)
        if turn.version is not None:
            self._presence.record_success(account_id)
        elif _is_voided(turn):
            # The slot must not go to another account before this device polls.
            if self._presence.find_online_device(account_id, time_ms):
                self.record_poll(account_id, time_ms)
        elif turn.deadline_ms is not None and turn.due_ms is not None:
            end_ms = time_ms if turn.submission is None else turn.submission.time_ms
            is_stall = 2 * end_ms > turn.due_ms + turn.deadline_ms
            self._presence.record_failures(account_id, _TIMEOUT_FAILURE_COUNT if is_stall else 1)

    def _compute_precedence(self, account_id: str) -> tuple[bool, bool, bool]:
        is_open = len(self._state.turns) % _OPEN_SLOT_PERIOD == 0
        return (
            not self._has_priority(account_id),
            self._calls[account_id].is_preferred == is_open,
            self._presence.is_deferred(account_id),
        )

    def _call_proven_accounts(self, time_ms: int) -> None:
        """Call the authors of recent versions, beside the draw and in the order of their turns."""
        state = self._state
        for version in state.versions[max(len(state.versions) - DRAW_SIZE, 0) :]:
            if self._preferred_count >= state.parameters.call_count:
                return
            if version.turn_id is None:
                continue
            account_id = state.turns[version.turn_id].account_id
            if (
                account_id not in self._calls
                and account_id in state.tickets
                and state.account_turn_ids[account_id][-1] == version.turn_id
                and self._presence.find_online_device(account_id, time_ms)
            ):
                self._calls[account_id] = _Call(time_ms, is_preferred=True)
                self._preferred_count += 1

    def _was_proven(self, turn: Turn) -> bool:
        turns = self._state.list_recent_turns(turn.account_id, 2)
        return turns[0].turn_id < turn.turn_id and turns[0].version is not None

    def _is_catching_up(self, account_id: str, time_ms: int) -> bool:
        """Without a grace period after each version, the fastest link would get every slot."""
        state, parameters = self._state, self._state.parameters
        if state.head.turn_id is None:
            return False
        turn = state.turns[state.head.turn_id]
        grace_ms = min(parameters.turn_duration_ms // 10, parameters.interval_ms // 2)
        is_recent = time_ms - (turn.accepted_ms or 0) < grace_ms
        return is_recent and self._find_weights_hash(account_id, time_ms) == turn.parent_hash

    def _has_priority(self, account_id: str) -> bool:
        """A member can cause a void, so a second one in a row must not earn it the next turn."""
        ticket = self._state.tickets.get(account_id)
        if ticket is None or not ticket.has_priority:
            return False
        recent_turns = self._state.list_recent_turns(account_id, _MAX_VOIDED_COUNT)
        if len(self._state.turns) - recent_turns[-1].turn_id > _PRIORITY_TURN_COUNT:
            return False
        return sum(map(_is_voided, recent_turns)) < _MAX_VOIDED_COUNT

    def _find_weights_hash(self, account_id: str, time_ms: int) -> str | None:
        presence = self._find_recent_presence(account_id, time_ms)
        return None if presence is None else presence.weights_hash

    def _find_recent_presence(self, account_id: str, time_ms: int) -> Presence | None:
        device = self._presence.find_online_device(account_id, time_ms)
        # An assignment locks a deposit, so it needs recent evidence that the device is there.
        max_age_ms = 2 * self._state.parameters.heartbeat_interval_ms
        is_recent = device is not None and time_ms - device.last_poll_ms <= max_age_ms
        return device.presence if device is not None and is_recent else None

    def _draw_calls(self, time_ms: int) -> None:
        """Deferred accounts are drawn only if the chain would otherwise be idle."""
        if not (missing_count := self.count_missing_calls()):
            return
        # Skipped calls may have all of the senior tickets.
        for count in sorted({DRAW_SIZE, DRAW_SIZE + self._skipped_count}):
            senior_ids = self._presence.list_senior_accounts(count, time_ms)
            uncalled_ids = [item for item in senior_ids if item not in self._calls]
            candidates = [item for item in uncalled_ids if not self._presence.is_deferred(item)]
            if candidates:
                break
        self._has_uncalled_tickets = len(candidates) > missing_count
        if not (candidates or self._state.pending_turns or len(self._calls) > self._skipped_count):
            candidates = uncalled_ids
        for account_id in self._random.sample(candidates, min(missing_count, len(candidates))):
            self._calls[account_id] = _Call(time_ms)


def _is_voided(turn: Turn) -> bool:
    return turn.settlement is not None and turn.settlement.outcome is Outcome.VOIDED
