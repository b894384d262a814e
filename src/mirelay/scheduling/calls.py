"""Calls: the contributors who obtain the head, to fill the pipeline's next vacancies.

Nothing waits for a call. One that is not ready for its vacancy is skipped, continues, and makes
room for two others (journal/overlapped-relay.md).
"""

import random
from dataclasses import dataclass

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import DRAW_SIZE, Presence
from mirelay.protocol.commands import AssignTurn, RequeueTicket
from mirelay.scheduling.presence import PresenceTable

_DRAW_INTERVAL_MS = 100
_MAX_CALL_COUNT = 128  # Beyond it, a skipped call is replaced by one other call instead of two.
_FROZEN_LAYERS_TIMEOUT_MS = 1_800_000  # Extends a call, whose device computes them first.
# A device that stays online until its call times out is deferred at once.
_TIMEOUT_FAILURE_COUNT = 2
# While skipped calls block the pipeline, recent authors come first, except for every eighth turn.
_OPEN_TURN_PERIOD = 8


def is_near_head(state: LedgerState, weights_hash: str | None, time_ms: int) -> bool:
    """Whether these weights are the head's, its parent's, or were the head's a slot ago.

    If only the head made a device ready, the fastest downlink would always be first.
    """
    versions, min_ms = state.versions, time_ms - state.parameters.slot_ms
    for version in range(state.head.version, -1, -1):
        if (record := versions[version]).weights_hash == weights_hash:
            return True
        accepted_ms = state.turns[record.turn_id].accepted_ms if record.turn_id else None
        if version < state.head.version and (accepted_ms or -1) < min_ms:
            break
    return False


@dataclass(slots=True)
class _Call:
    called_ms: int
    skipped_ms: int | None = None  # When it first missed a vacancy.
    is_preferred: bool = False
    is_assigned: bool = False


class CallList:
    def __init__(self, state: LedgerState, presence: PresenceTable, random: random.Random) -> None:
        self._state = state
        self._presence = presence
        self._random = random
        self._calls: dict[str, _Call] = {}  # In the order of the calls.
        # These two are as of the last update.
        self._skipped_count = self._preferred_count = 0
        self._was_call_sponsored = False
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
        """With a short queue, the reply to this poll already has the call."""
        if account_id in self._calls or account_id not in self._state.tickets:
            return
        if len(self._state.tickets) <= self._state.parameters.call_count:
            self._draw_calls(time_ms)

    def update_calls(self, time_ms: int) -> list[RequeueTicket]:
        """End the calls that are over, and draw new ones. Return the tickets to requeue."""
        state = self._state
        commands = []
        expired_ms = time_ms - state.parameters.call_timeout_ms
        if state.genesis.frozen_blobs:
            expired_ms -= _FROZEN_LAYERS_TIMEOUT_MS
        for account_id, call in list(self._calls.items()):
            device = self._presence.find_online_device(account_id, time_ms)
            if account_id not in state.tickets:
                del self._calls[account_id]
                if call.is_assigned:
                    self._presence.record_success(account_id)
                else:
                    self._presence.record_failures(account_id, 1)
            elif device is None:
                del self._calls[account_id]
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
            if self._skipped_count >= _MAX_CALL_COUNT // 2 and not state.pending_turns:
                self._call_recent_authors(time_ms)
            self._draw_calls(time_ms)
        return commands

    def plan_assignment(self, time_ms: int, vacancy_start_ms: int) -> AssignTurn | None:
        """Assign the first called account that is ready, and skip the calls before it."""
        interval_ms = self._state.parameters.interval_ms
        account_ids = [item for item in self._calls if item in self._state.tickets]
        command, earlier_calls = None, []
        for account_id in sorted(account_ids, key=self._compute_precedence):
            if (command := self._create_assignment(account_id, time_ms)) is not None:
                self._calls[account_id].is_assigned = True
                break
            earlier_calls.append(self._calls[account_id])
        if command is not None or time_ms - vacancy_start_ms >= interval_ms:
            for call in earlier_calls:
                if call.skipped_ms is None and time_ms - call.called_ms >= interval_ms:
                    call.skipped_ms = time_ms
        return command

    def holds_head(self, account_id: str, time_ms: int) -> bool:
        presence = self._find_recent_presence(account_id, time_ms)
        return presence is not None and is_near_head(self._state, presence.weights_hash, time_ms)

    def _create_assignment(self, account_id: str, time_ms: int) -> AssignTurn | None:
        """Return None unless the device holds the head, and agrees to the deposit."""
        head, presence = self._state.head, self._find_recent_presence(account_id, time_ms)
        # A poll with a `turn_id` announces its weights only for that turn, which may be voided.
        if presence is None or presence.turn_id or not self.holds_head(account_id, time_ms):
            return None
        deposit = self._state.parameters.deposit
        if deposit > (presence.max_deposit or deposit):
            return None
        return AssignTurn(account_id, head.version, presence.max_deposit)

    def _compute_precedence(self, account_id: str) -> tuple[bool, bool]:
        is_open = len(self._state.turns) % _OPEN_TURN_PERIOD == 0
        return (
            self._calls[account_id].is_preferred == is_open,
            self._presence.is_deferred(account_id),
        )

    def _call_recent_authors(self, time_ms: int) -> None:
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
        count = DRAW_SIZE // 2 + self._skipped_count
        sponsored_ids = self._presence.list_sponsored_accounts(count, time_ms)
        if not (candidates or self._state.pending_turns or len(self._calls) > self._skipped_count):
            candidates = uncalled_ids
            sponsored_ids = [item for item in sponsored_ids if item not in self._calls]
        if sponsored_ids:
            candidates = [item for item in candidates if not self._state.is_sponsored(item)]
        funded, sponsored = (
            self._random.sample(items, min(missing_count, len(items)))
            for items in (candidates, [item for item in sponsored_ids if item not in self._calls])
        )
        # Anyone can create sponsored accounts, so they get only every other call.
        for _ in range(min(missing_count, len(funded) + len(sponsored))):
            is_sponsored = bool(sponsored) and not (funded and self._was_call_sponsored)
            self._calls[(sponsored if is_sponsored else funded).pop(0)] = _Call(time_ms)
            self._was_call_sponsored = is_sponsored
