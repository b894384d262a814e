"""The leader's soft state, and the commands that follow from it."""

import random

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.ledger.rules.turns import get_own_training_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import (
    DRAW_SIZE,
    MAX_WAIT_MS,
    Presence,
    PresenceReply,
    QueueState,
    UploadDeclaration,
)
from mirelay.protocol.commands import LeaderCommand
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Turn
from mirelay.scheduling.calls import CallList
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.jobs import JobTable
from mirelay.scheduling.leases import SHORT_HOLD_MS, LeaseTable
from mirelay.scheduling.presence import PresenceTable

_MAX_POLL_INTERVAL_MS = 300_000
_PROBE_DELAY_MS = 500  # After the newest poll, or after a promotion.
_MAX_POLL_GAP_MS = MAX_WAIT_MS + 1000  # Of a called device, whose poll the leader holds.
_OVERLOAD_FACTOR = 8  # Refusing a poll would cost as much as answering it, and cause a retry.


def compute_waiting_interval_ms(parameters: Parameters, position: int) -> int:
    """Poll often enough to notice a call in the draw, and ever less often behind it."""
    base_ms = parameters.turn_duration_ms // 4
    interval_ms = base_ms * (1 + max(position - DRAW_SIZE, 0) // 32)
    return max(parameters.heartbeat_interval_ms, min(interval_ms, _MAX_POLL_INTERVAL_MS))


class Scheduler:
    """Lives for one term of leadership. It reads the ledger's state and never changes it."""

    def __init__(self, state: LedgerState, clock: LedgerClock, random: random.Random) -> None:
        self._state = state
        self.clock = clock
        self.presence = PresenceTable(state)
        self.leases = LeaseTable(state, clock)
        self.jobs = JobTable(state)
        self.calls = CallList(state, self.presence, self.leases, random)
        self.is_public_probe_failing = False
        self._last_poll_ms = clock.time_ms
        self._upload_count = 0
        self._assigning_id: str | None = None  # Its assignment is proposed, and may be uncommitted.
        self._free_slot_start_ms: int | None = None

    @property
    def fingerprint(self) -> object:
        """Differs whenever soft state has changed that a held poll waits for."""
        return self._upload_count, self.calls.account_ids, self._assigning_id

    @property
    def is_public_probe_due(self) -> bool:
        return self.clock.time_ms - self._last_poll_ms > _PROBE_DELAY_MS

    @property
    def is_unreachable(self) -> bool:
        """Whether no probe and no poll arrives, so that a challenge could not arrive either."""
        has_recent_poll = self.clock.time_ms - self._last_poll_ms <= _MAX_POLL_GAP_MS
        return self.is_public_probe_failing and not has_recent_poll

    def find_late_holder(self) -> Turn | None:
        """Return the holder's turn if it is overdue or still lacks the head, without an excuse."""
        time_ms = self.clock.time_ms
        for turn in self._state.pending_turns[:1]:
            if turn.submission is not None or turn.is_disrupted:
                return None
            is_new = time_ms - (turn.promoted_ms or 0) <= _PROBE_DELAY_MS
            is_behind = not (is_new or self.calls.holds_head(turn.account_id, time_ms))
            if is_behind or time_ms > (turn.due_ms or 0):
                return turn
        return None

    def record_presence(self, account_id: str, presence: Presence) -> None:
        time_ms = self.clock.time_ms
        self._state.require_account(account_id)
        self._last_poll_ms = time_ms
        self.presence.record_poll(account_id, presence, time_ms)
        if self._can_refute_outage(account_id):
            self.leases.record_seen_time(account_id, presence.seen_time_ms)
        if turn := self._state.find_pending_turn(account_id):
            self.leases.record_member_poll(turn, presence.turn_id)
        if presence.is_available:
            self.calls.record_poll(account_id, time_ms)

    def create_presence_reply(
        self, account_id: str, *, is_overloaded: bool = False
    ) -> PresenceReply:
        state, time_ms = self._state, self.clock.time_ms
        turn = state.find_pending_turn(account_id)
        rank_number = self.presence.find_rank_number(account_id)
        interval_ms, position = state.parameters.heartbeat_interval_ms, None
        if turn is not None:
            queue_state = QueueState.ASSIGNED
            interval_ms = state.get_terms(turn).heartbeat_interval_ms
            position = state.pending_turns.index(turn)
        elif account_id == self._assigning_id:  # A device that stops must wait for the outcome.
            queue_state = QueueState.CALLED
        elif rank_number is None:
            queue_state = QueueState.IDLE
        elif account_id in self.calls:
            queue_state = QueueState.CALLED
        else:
            queue_state = QueueState.WAITING
            position = self.presence.get_position(rank_number, time_ms)
            interval_ms = self._compute_waiting_interval(position)
            if is_overloaded and position >= DRAW_SIZE:
                interval_ms = min(_OVERLOAD_FACTOR * interval_ms, _MAX_POLL_INTERVAL_MS)
        self.presence.expect_poll(account_id, interval_ms)
        self.leases.record_reply(account_id)
        head = state.head
        reply = PresenceReply(
            queue_state,
            interval_ms,
            0,
            head.version,
            head.weights_hash,
            position,
            turn,
            terms_revision=state.parameters_revision + state.recipe_revision,
        )
        if queue_state in (QueueState.CALLED, QueueState.ASSIGNED):
            revision = blake3(msgspec.json.encode(reply)).hexdigest(8)
            reply = replace(reply, head=head, revision=revision)
        is_assigning = turn is None and account_id == self._assigning_id  # It ends no held poll.
        return replace(reply, time_ms=time_ms, is_assigning=is_assigning)

    def compute_hold_ms(self, account_id: str) -> int:
        """Return how long to hold the account's poll while its reply is unchanged."""
        time_ms = self.clock.time_ms
        hold_ms = self.leases.compute_hold_ms()
        if not self.calls.has_polled_after_fault(account_id, time_ms):
            hold_ms = min(hold_ms, SHORT_HOLD_MS)  # An assignment may be waiting for its next poll.
        return min(hold_ms, self._state.parameters.heartbeat_interval_ms)

    def authorize_upload(self, account_id: str, declaration: UploadDeclaration) -> None:
        turn = get_own_training_turn(self._state, account_id, declaration.turn_id)
        self.leases.reserve_upload(turn, declaration.segment)
        # An upload can saturate a home link and delay the heartbeats behind it.
        self.leases.renew_lease(turn)

    def record_stored_segment(self) -> None:
        self._upload_count += 1

    def plan_commands(self) -> list[LeaderCommand]:
        """Return the commands that are due. Call it only when every proposal has been applied."""
        time_ms, self._assigning_id = self.clock.time_ms, None
        commands: list[LeaderCommand] = [
            *self.leases.find_expired_turns(),
            *self.calls.update_calls(time_ms),
        ]
        if not self._has_free_slot():
            self._free_slot_start_ms = None
            return commands
        if commands:  # They do not restart the time after which calls are skipped.
            return commands
        if self._free_slot_start_ms is None:
            self._free_slot_start_ms = time_ms
        if (command := self.calls.plan_assignment(time_ms, self._free_slot_start_ms)) is None:
            return []
        self._assigning_id = command.account_id
        return [command]

    def _can_refute_outage(self, account_id: str) -> bool:
        """An idle account needs no deposit, so it counts only if no second device is called."""
        state = self._state
        if account_id in state.tickets or state.find_pending_turn(account_id):
            return True
        return len(state.pending_turns) + len(self.calls.account_ids) <= 1

    def _has_free_slot(self) -> bool:
        state = self._state
        return (
            sum(map(self._is_training, state.pending_turns)) < state.parameters.pipeline_depth
            and find_assignment_blocker(state) is None
            and bool(self.jobs.list_online_validators(self.clock.time_ms))
        )

    def _is_training(self, turn: Turn) -> bool:
        """A holder who only uploads, or awaits a verdict, does not count toward the depth."""
        time_ms = self.clock.time_ms
        if turn.due_ms is None:
            return True
        if turn.submission is not None or time_ms >= turn.due_ms:
            return False
        device = self.presence.find_online_device(turn.account_id, time_ms)
        return device is None or (device.presence.turn_id, device.presence.progress) != (
            turn.turn_id,
            1,
        )

    def _compute_waiting_interval(self, position: int) -> int:
        parameters = self._state.parameters
        if position < DRAW_SIZE and self.calls.count_missing_calls():
            return parameters.heartbeat_interval_ms  # The next draw is imminent.
        return compute_waiting_interval_ms(parameters, position)
