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
    Presence,
    PresenceReply,
    QueueState,
    Stream,
    UploadDeclaration,
)
from mirelay.protocol.commands import AssignTurn, LeaderCommand
from mirelay.protocol.network import Parameters
from mirelay.scheduling.calls import CallList
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.jobs import JobTable
from mirelay.scheduling.leases import LeaseTable
from mirelay.scheduling.presence import PresenceTable
from mirelay.scheduling.standbys import StandbyPlanner
from mirelay.scheduling.streams import StreamTable
from mirelay.scheduling.successors import SuccessorList

_MAX_POLL_INTERVAL_MS = 300_000
_OVERLOAD_FACTOR = 8  # Refusing a poll would cost as much as answering it, and cause a retry.


def compute_waiting_interval_ms(parameters: Parameters, position: int) -> int:
    """Poll often enough to notice a call in the draw, and ever less often behind it."""
    base_ms = min(parameters.turn_duration_ms, parameters.call_timeout_ms) // 4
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
        self.streams = StreamTable(state, clock, random)
        self.calls = CallList(state, self.presence, random)
        self._standbys = StandbyPlanner(state, clock, self.presence, random)
        self._successors = SuccessorList(state, self.calls, self._standbys.get_standby_count)
        self._upload_count = 0

    @property
    def fingerprint(self) -> object:
        """Differs whenever soft state has changed that a held poll or download waits for."""
        return self._upload_count, self.calls.account_ids, self._successors.account_ids

    def record_presence(self, account_id: str, presence: Presence) -> None:
        time_ms = self.clock.time_ms
        self._state.require_account(account_id)
        self.presence.record_poll(account_id, presence, time_ms)
        self.leases.record_poll()
        if turn := self._state.find_unfinished_turn(account_id):
            self.leases.record_holder_poll(turn, presence.turn_id)
        if presence.is_available:
            self.calls.call_priority_ticket(account_id, time_ms)

    def create_presence_reply(
        self, account_id: str, *, is_overloaded: bool = False
    ) -> PresenceReply:
        state, time_ms = self._state, self.clock.time_ms
        turn = state.find_unfinished_turn(account_id)
        rank_number = self.presence.find_rank_number(account_id)
        interval_ms, position = state.parameters.heartbeat_interval_ms, None
        if turn is not None:
            queue_state = QueueState.ASSIGNED
            interval_ms = state.get_terms(turn).heartbeat_interval_ms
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
        head = state.head
        reply = PresenceReply(
            queue_state, interval_ms, 0, head.version, head.weights_hash, position, turn
        )
        if queue_state is QueueState.CALLED:
            reply = self._add_streams(reply, account_id)
        is_active = queue_state in (QueueState.CALLED, QueueState.ASSIGNED)
        revision = blake3(msgspec.json.encode(reply)).hexdigest(8) if is_active else None
        return replace(reply, time_ms=time_ms, revision=revision)

    def authorize_upload(self, account_id: str, declaration: UploadDeclaration) -> None:
        turn = get_own_training_turn(self._state, account_id, declaration.turn_id)
        self.leases.reserve_upload(turn, declaration.segment)
        # An upload can saturate a home link and delay the heartbeats behind it.
        self.leases.renew_lease(turn)
        self.streams.declare_segment(turn, declaration)
        self._upload_count += 1

    def record_upload(self, declaration: UploadDeclaration, received_bytes: int) -> None:
        """The last chunk of a stream selects its successors, even while a proposal commits."""
        self._upload_count += 1
        if received_bytes == declaration.segment.size_bytes:
            self.streams.record_stored_segment(declaration.turn_id, declaration.segment)
            self._update_successors()

    def plan_commands(self) -> list[LeaderCommand]:
        """Return the commands that are due. Call it only when every proposal has been applied."""
        state, time_ms = self._state, self.clock.time_ms
        self._update_successors()
        offered_stream = self.streams.offered_stream
        offered_hash = offered_stream.weights_hash if offered_stream else None
        commands: list[LeaderCommand] = [
            *self.leases.find_expired_turns(),
            *self.calls.update_calls(time_ms, offered_hash),
        ]
        can_assign = (
            not commands
            and offered_stream is None  # A standby would start after the holder has finished.
            and find_assignment_blocker(state) is None
            and all(
                self._standbys.get_standby_count(turn.account_id) for turn in state.pending_turns
            )
            and self.jobs.list_online_validators(time_ms)
        )
        if can_assign and (account_id := self._successors.select_account(time_ms)):
            commands.append(AssignTurn(account_id, state.head.version))
        return [*self._standbys.draw_spot_checks(), *commands]

    def _update_successors(self) -> None:
        self.streams.update_streams()
        self._successors.update_successors(self.streams.offered_stream, self.clock.time_ms)

    def _add_streams(self, reply: PresenceReply, account_id: str) -> PresenceReply:
        """Only a successor gets the key of a submission that is not yet a version."""
        self.streams.update_streams()
        is_following = self._state.parameters.is_following_enabled
        streams: list[Stream] = []
        if is_following and (accepted_stream := self.streams.accepted_stream):
            streams.append(accepted_stream.describe_for(account_id, has_key=True))
        is_successor = self._successors.is_current(account_id)
        parent = self.streams.provisional_stream if is_successor else None
        streams += [
            stream.describe_for(account_id, has_key=stream is parent)
            for stream in self.streams.pending_streams
            if is_following or stream is parent
        ]
        return replace(
            reply,
            state=QueueState.CALLED if parent is None else QueueState.PROVISIONAL,
            streams=tuple(streams),
            provisional_stream_id=None if parent is None else parent.compute_id(account_id),
        )

    def _compute_waiting_interval(self, position: int) -> int:
        parameters = self._state.parameters
        if position < DRAW_SIZE and self.calls.count_vacancies(self.clock.time_ms):
            return parameters.heartbeat_interval_ms  # The next draw is imminent.
        return compute_waiting_interval_ms(parameters, position)
