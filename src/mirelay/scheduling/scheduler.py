"""The leader's soft state, and the commands that follow from it."""

import random

from mirelay.ledger.state import LedgerState
from mirelay.ledger.turns import find_assignment_obstacle, get_own_training_turn
from mirelay.protocol.api import Presence, PresenceReply, QueueState, UploadDeclaration
from mirelay.protocol.commands import AssignTurn, LeaderCommand
from mirelay.scheduling.calls import DRAW_SIZE, CallList
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.jobs import JobBoard
from mirelay.scheduling.leases import LeaseTable
from mirelay.scheduling.presence import PresenceTable

_MAX_POLL_INTERVAL_MS = 300_000


class Scheduler:
    """Lives for one term of leadership. It reads the ledger's state and never changes it."""

    def __init__(self, state: LedgerState, clock: LedgerClock, random: random.Random) -> None:
        self._state = state
        self.clock = clock
        self.presence = PresenceTable(state)
        self.leases = LeaseTable(state, clock)
        self.jobs = JobBoard(state)
        self._calls = CallList(state, self.presence, random)

    def record_presence(self, account_id: str, presence: Presence) -> None:
        time_ms = self.clock.time_ms
        self._state.require_account(account_id)
        self.presence.record_poll(account_id, presence, time_ms)
        self.leases.record_poll()
        if turn := self._state.find_pending_turn(account_id):
            self.leases.record_holder_poll(turn, presence.turn_id)
        self._calls.call_priority_ticket(account_id, time_ms)

    def create_presence_reply(self, account_id: str) -> PresenceReply:
        state, time_ms = self._state, self.clock.time_ms
        turn, ticket = state.find_pending_turn(account_id), state.tickets.get(account_id)
        interval_ms, position = state.parameters.heartbeat_interval_ms, None
        if turn is not None:
            queue_state = QueueState.ASSIGNED
        elif ticket is None:
            queue_state = QueueState.IDLE
        elif account_id in self._calls:
            queue_state = QueueState.CALLED
        else:
            queue_state = QueueState.WAITING
            position = self.presence.get_position(ticket.number, time_ms)
            interval_ms = self._compute_waiting_interval(position)
        self.presence.expect_poll(account_id, interval_ms)
        head = state.head
        return PresenceReply(
            queue_state, interval_ms, time_ms, head.version, head.weights_hash, position, turn
        )

    def authorize_upload(self, account_id: str, declaration: UploadDeclaration) -> None:
        turn = get_own_training_turn(self._state, account_id, declaration.turn_id)
        self.leases.reserve_upload(turn, declaration.segment)
        # An upload can saturate a home link and delay the heartbeats behind it.
        self.leases.renew_lease(turn)

    def plan_commands(self) -> list[LeaderCommand]:
        """Return the commands that are due. Call it only when every proposal has been applied."""
        state, time_ms = self._state, self.clock.time_ms
        commands: list[LeaderCommand] = [
            *self.leases.find_expired_turns(),
            *self._calls.update_calls(time_ms),
        ]
        can_assign = (
            not commands
            and find_assignment_obstacle(state) is None
            and self.jobs.list_online_validators(time_ms)
        )
        if can_assign and (account_id := self._calls.select_holder(time_ms)):
            commands.append(AssignTurn(account_id, state.head.version))
        return commands

    def _compute_waiting_interval(self, position: int) -> int:
        """Poll often enough to notice a call in the draw, and ever less often behind it."""
        parameters = self._state.parameters
        if position < DRAW_SIZE and self._calls.vacancy_count:
            return parameters.heartbeat_interval_ms  # The next draw is imminent.
        base_ms = min(parameters.turn_duration_ms, parameters.call_timeout_ms) // 4
        interval_ms = base_ms * (1 + max(position - DRAW_SIZE, 0) // 32)
        return max(parameters.heartbeat_interval_ms, min(interval_ms, _MAX_POLL_INTERVAL_MS))
