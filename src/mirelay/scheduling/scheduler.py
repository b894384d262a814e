"""The leader's soft state, and the commands that follow from it."""

import random
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.ledger.rules.turns import get_own_training_turn, require_head
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import (
    DRAW_SIZE,
    MAX_WAIT_MS,
    NO_TURN_ID,
    Presence,
    PresenceReply,
    QueueState,
    SlotState,
    UploadDeclaration,
    compute_late_reply_ms,
)
from mirelay.protocol.commands import LeaderCommand
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.admission import Admission
from mirelay.scheduling.calls import CallList
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.jobs import JobTable
from mirelay.scheduling.leases import LeaseTable
from mirelay.scheduling.operator_uploads import OperatorUploads
from mirelay.scheduling.outages import OutageDetector
from mirelay.scheduling.presence import PresenceTable
from mirelay.scheduling.slots import SlotTable

_MAX_POLL_INTERVAL_MS = 300_000
_PROBE_DELAY_MS = 500  # After the newest poll.
_MAX_POLL_GAP_MS = MAX_WAIT_MS + 1000  # Of a called device, whose poll the leader holds.
_PREFETCHED_TURN_COUNT = 2
_OVERLOAD_FACTOR = 8  # Refusing a poll would cost as much as answering it, and cause a retry.
UPLOAD_STEP_BYTES = 256 * 1024  # An unfinished upload is forwarded at each multiple of this.


class UploadProgress(NamedTuple):
    turn_id: int = NO_TURN_ID
    received_bytes: int = 0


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
        self.operator_uploads = OperatorUploads(state, clock)
        self.jobs = JobTable(state)
        self.calls = CallList(state, self.presence, random)
        self.slots = SlotTable(state, clock, self.presence, self.leases, self.jobs)
        self._admission = Admission(state, self.slots, clock.time_ms)
        self.is_public_probe_failing = False
        self.is_majority_expired = False  # Old connections then still carry polls.
        self._outages = OutageDetector(state, clock.time_ms)
        self._upload_count = 0
        self._uploads: dict[BlobReference, UploadProgress] = {}
        self._assigning_id: str | None = None  # Its assignment is proposed, and may be uncommitted.
        self._vacancy_start_ms: int | None = None

    @property
    def fingerprint(self) -> object:
        """Differs whenever soft state has changed that a held poll waits for."""
        return (
            self._upload_count,
            self.calls.account_ids,
            self._assigning_id,
            self.slots.fingerprint,
            self.jobs.proposed_turn is None,
        )

    @property
    def reserved_hashes(self) -> set[str]:
        """The blobs and the partials of the uploads."""
        return self.leases.reserved_hashes | self.operator_uploads.reserved_hashes

    @property
    def is_public_probe_due(self) -> bool:
        return self.clock.time_ms - self._outages.last_poll_ms > _PROBE_DELAY_MS

    @property
    def is_unreachable(self) -> bool:
        """Whether a challenge could not arrive, as when no probe and no poll does."""
        has_recent_poll = self.clock.time_ms - self._outages.last_poll_ms <= _MAX_POLL_GAP_MS
        return self.is_majority_expired or (self.is_public_probe_failing and not has_recent_poll)

    def record_presence(self, account_id: str, presence: Presence) -> None:
        time_ms = self.clock.time_ms
        self._state.require_account(account_id)
        turn = self._state.find_pending_turn(account_id)
        is_due = presence.is_available and (turn is not None or account_id in self.calls)
        self._outages.record_poll(account_id, time_ms, is_next_poll_due=is_due)
        self.presence.record_poll(account_id, presence, time_ms)
        if turn is not None:
            self.leases.record_member_poll(turn, presence.turn_id)
            self.slots.update_slots()
        if presence.is_available:
            self.calls.record_poll(account_id, time_ms)

    def create_presence_reply(
        self, account_id: str, *, is_overloaded: bool = False
    ) -> PresenceReply:
        state, time_ms = self._state, self.clock.time_ms
        turn = state.find_pending_turn(account_id)
        rank_number = self.presence.find_rank_number(account_id)
        interval_ms, position, deferral = state.parameters.heartbeat_interval_ms, None, None
        if turn is not None:
            queue_state = QueueState.ASSIGNED
            interval_ms = state.get_terms(turn).heartbeat_interval_ms
            position = self.slots.get_position(turn.turn_id)
        elif account_id == self._assigning_id:  # A device that stops must wait for the outcome.
            queue_state = QueueState.CALLED
        elif rank_number is None:
            queue_state = QueueState.IDLE
        elif account_id in self.calls:
            queue_state = QueueState.CALLED
        else:
            queue_state = QueueState.WAITING
            position = self.presence.get_position(rank_number, time_ms)
            deferral = self.presence.find_deferral(account_id, time_ms)
            interval_ms = self._compute_waiting_interval(position)
            if is_overloaded and position >= DRAW_SIZE:
                interval_ms = min(_OVERLOAD_FACTOR * interval_ms, _MAX_POLL_INTERVAL_MS)
        self.presence.expect_poll(account_id, interval_ms)
        head = state.head
        reply = PresenceReply(
            queue_state,
            interval_ms,
            0,
            head.version,
            head.weights_hash,
            position,
            turn,
            terms_revision=state.parameters_revision
            + state.recipe_revision
            + state.metric_revision,
            slot=SlotState.NONE if turn is None else self.slots.get_slot(turn.turn_id),
            deferral=deferral,
        )
        if queue_state in (QueueState.CALLED, QueueState.ASSIGNED):
            revision = blake3(msgspec.json.encode(reply)).hexdigest(8)
            reply = replace(reply, head=head, revision=revision)
        return replace(reply, time_ms=time_ms)

    def compute_hold_ms(self, account_id: str) -> int:
        """Return how long to hold the account's poll while its reply is unchanged."""
        state = self._state
        turn = state.find_pending_turn(account_id)
        terms = state.parameters if turn is None else state.get_terms(turn)
        hold_ms = min(terms.heartbeat_interval_ms, MAX_WAIT_MS)
        device = self.presence.find_online_device(account_id, self.clock.time_ms)
        if turn is None and not (device and device.presence.weights_hash):
            return hold_ms
        # A later reply would make the device repeat its poll on a new connection to each replica.
        return min(hold_ms, compute_late_reply_ms(state.parameters) // 2)

    def authorize_submission(self, turn_id: int) -> None:
        self.slots.update_slots()
        if not self.slots.can_submit(turn_id):
            raise RequestError(
                ErrorCode.SLOT_UNAVAILABLE,
                f"Another member has an earlier slot than turn {turn_id}.",
            )

    def list_expected_segments(self) -> list[BlobReference]:
        """Return the declared segments of the members that are the most likely to submit."""
        turns = [turn for turn in self._state.pending_turns if self.leases.list_segments(turn)]
        turns.sort(
            key=lambda turn: (
                turn.submission is None,
                self.slots.has_missed_slot(turn.turn_id),
                self.slots.get_start_ms(turn.turn_id),
            )
        )
        first_turns = turns[:_PREFETCHED_TURN_COUNT]
        segments = [segment for turn in first_turns for segment in self.leases.list_segments(turn)]
        return segments + self.operator_uploads.list_blobs()

    def authorize_upload(self, account_id: str, declaration: UploadDeclaration) -> None:
        if declaration.turn_id == NO_TURN_ID and self._state.is_operator_or_validator(account_id):
            self.operator_uploads.reserve_upload(account_id, declaration.segment)
            return
        turn = get_own_training_turn(self._state, account_id, declaration.turn_id)
        require_head(self._state, declaration.parent_version)
        self.leases.reserve_upload(turn, declaration.segment)
        # An upload can saturate a home link and delay the heartbeats behind it.
        self.leases.renew_lease(turn)

    def get_upload_progress(self, segment: BlobReference) -> UploadProgress:
        return self._uploads.get(segment, UploadProgress())

    def record_upload_progress(
        self, segment: BlobReference, turn_id: int, received_bytes: int
    ) -> None:
        if segment not in self._uploads:
            hashes = self.reserved_hashes
            self._uploads = {key: item for key, item in self._uploads.items() if key.hash in hashes}
        step_count = self.get_upload_progress(segment).received_bytes // UPLOAD_STEP_BYTES
        self._uploads[segment] = UploadProgress(turn_id, min(received_bytes, segment.size_bytes))
        if received_bytes >= min(segment.size_bytes, (step_count + 1) * UPLOAD_STEP_BYTES):
            self._upload_count += 1

    def record_stored_segment(self) -> None:
        self._upload_count += 1

    def plan_commands(self) -> list[LeaderCommand]:
        """Return the commands that are due. Call it only when every proposal has been applied."""
        time_ms, self._assigning_id = self.clock.time_ms, None
        self.slots.update_slots()
        self._admission.update_tokens(time_ms)
        expiries = [*self.slots.find_expired_turns(), *self.leases.find_expired_turns()]
        expiries = [self._outages.classify_expiry(command, time_ms) for command in expiries]
        commands: list[LeaderCommand] = [
            *{command.turn_id: command for command in expiries}.values(),
            *self.jobs.find_unattended_turns(time_ms),
            *self.jobs.find_unauditable_turns(time_ms),
            *self.calls.update_calls(time_ms),
        ]
        if not (self._admission.has_vacancy and self.jobs.list_online_validators(time_ms)):
            self._vacancy_start_ms = None
            return commands
        if commands:  # They do not restart the time after which calls are skipped.
            return commands
        if self._vacancy_start_ms is None:
            self._vacancy_start_ms = time_ms
        if (command := self.calls.plan_assignment(time_ms, self._vacancy_start_ms)) is None:
            return []
        self._assigning_id = command.account_id
        return [command]

    def _compute_waiting_interval(self, position: int) -> int:
        parameters = self._state.parameters
        if position < DRAW_SIZE and self.calls.count_missing_calls():
            return parameters.heartbeat_interval_ms  # The next draw is imminent.
        return compute_waiting_interval_ms(parameters, position)
