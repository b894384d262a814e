"""Leases, upload quotas and gate timeouts of the pending turns."""

from dataclasses import dataclass, field

from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import MAX_SEGMENT_COUNT, ExpireTurn, RecordDisruption, VoidTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.clock import MAX_STEP_MS, LedgerClock
from mirelay.scheduling.partitions import FollowerContacts

# A holder who restarts and trains again uploads a second set of segments.
_UPLOAD_ATTEMPT_COUNT = 2


def get_partial_name(turn_id: int, segment_hash: str) -> str:
    """Each turn uploads to its own file, because followers know the hashes of segments in flight.

    The name has the form of a hash, and starts like the segment's, as the blob store requires.
    """
    return f"{segment_hash[:48]}{turn_id:016x}"


def _compute_max_silence_ms(lease_ms: int) -> int:
    """An outage of half a lease can cost three heartbeats, and the clock advances in steps."""
    return lease_ms // 2 - min(MAX_STEP_MS, lease_ms // 8)


@dataclass(slots=True)
class _Lease:
    renewed_ms: int
    is_acknowledged: bool = False  # Whether a poll of the member has named the turn.
    segments: list[BlobReference] = field(default_factory=list)
    gate_started_ms: int | None = None
    partition_end_ms: int = -1  # The end of the last silence that began with a follower's outage.


class LeaseTable:
    def __init__(self, state: LedgerState, clock: LedgerClock) -> None:
        self._state = state
        self._clock = clock
        self._leases: dict[int, _Lease] = {}
        self._acknowledged_ms = 0  # The time of the newest reply that any device has received.
        self._round_trip_ms = clock.time_ms  # When `_acknowledged_ms` last increased.
        self._silence_end_ms = -1
        self._followers = FollowerContacts()

    @property
    def reserved_hashes(self) -> set[str]:
        """The blobs and the partials of the uploads."""
        return {
            name
            for turn_id, lease in self._leases.items()
            for segment in lease.segments
            for name in (segment.hash, get_partial_name(turn_id, segment.hash))
        }

    def list_segments(self) -> list[BlobReference]:
        """Return the segments that the pending turns have declared, the holder's first."""
        turns = self._state.pending_turns
        return [segment for turn in turns for segment in self._get_lease(turn).segments]

    def record_acknowledgment(self, seen_time_ms: int) -> None:
        """Only a poll that acknowledges a newer reply shows that both directions work."""
        self._detect_silence()
        if seen_time_ms > self._acknowledged_ms:
            self._acknowledged_ms = min(seen_time_ms, self._clock.time_ms)
            self._round_trip_ms = self._clock.time_ms

    def record_follower_reply(self, replica_id: int) -> None:
        self._followers.record_reply(replica_id, self._clock.time_ms)

    def record_member_poll(self, turn: Turn, reported_turn_id: int | None) -> None:
        """Until the member has learned of the turn, its polls count without the turn's id."""
        lease = self._get_lease(turn)
        is_named = reported_turn_id == turn.turn_id
        if is_named or not lease.is_acknowledged:
            self.renew_lease(turn)
        lease.is_acknowledged |= is_named

    def renew_lease(self, turn: Turn) -> None:
        self._get_lease(turn).renewed_ms = self._clock.time_ms

    def reserve_upload(self, turn: Turn, segment: BlobReference) -> None:
        """Count a segment against the turn's quota, which bounds the disk that uploads use."""
        segments = self._get_lease(turn).segments
        if segment in segments:
            return
        max_count = _UPLOAD_ATTEMPT_COUNT * MAX_SEGMENT_COUNT
        max_bytes = self._state.get_terms(turn).max_upload_bytes
        total_bytes = segment.size_bytes + sum(item.size_bytes for item in segments)
        if (
            len(segments) >= max_count
            or segment.size_bytes > max_bytes
            or total_bytes > _UPLOAD_ATTEMPT_COUNT * max_bytes
        ):
            raise RequestError(
                ErrorCode.REQUEST_TOO_LARGE,
                f"Turn {turn.turn_id} would have uploaded {len(segments) + 1} segments of "
                f"{total_bytes} bytes. A submission may have {MAX_SEGMENT_COUNT} segments of "
                f"{max_bytes} bytes, and a turn may upload {_UPLOAD_ATTEMPT_COUNT} times that.",
            )
        segments.append(segment)

    def find_disrupted_turns(self) -> list[RecordDisruption]:
        """Return a command for each turn in training whose disruption the ledger lacks."""
        self._detect_silence()
        return [
            RecordDisruption(turn.turn_id)
            for turn in self._state.pending_turns
            if turn.state is TurnState.TRAINING
            and not turn.is_disrupted
            and self._find_disruption(turn) is not None
        ]

    def find_expired_turns(self) -> list[ExpireTurn | VoidTurn]:
        self._detect_silence()
        turns = self._state.pending_turns
        self._leases = {turn.turn_id: self._get_lease(turn) for turn in turns}
        commands = [
            self._check_lease(turn)
            if turn.state is TurnState.TRAINING
            else self._check_gate_timeout(turn)
            for turn in turns
        ]
        return [command for command in commands if command is not None]

    def find_silent_turn_id(self) -> int | None:
        """Return the holder's turn if half of its lease has passed without a heartbeat."""
        for turn in self._state.pending_turns[:1]:
            silence_ms = self._clock.time_ms - self._get_lease(turn).renewed_ms
            is_training = turn.state is TurnState.TRAINING
            if is_training and silence_ms > self._state.get_terms(turn).lease_ms // 2:
                return turn.turn_id
        return None

    def _get_lease(self, turn: Turn) -> _Lease:
        # A turn that this leader has not seen yet starts with a full lease.
        return self._leases.setdefault(turn.turn_id, _Lease(self._clock.time_ms))

    def _get_min_lease_ms(self) -> int:
        state = self._state
        leases_ms = [state.get_terms(turn).lease_ms for turn in state.pending_turns]
        return min(leases_ms, default=state.parameters.lease_ms)

    def _detect_silence(self) -> None:
        """Without round trips, the leader may be cut off from clients although its peers answer."""
        lease_ms = self._get_min_lease_ms()
        max_silence_ms = _compute_max_silence_ms(lease_ms)
        if self._clock.time_ms - self._round_trip_ms > max_silence_ms:
            self._silence_end_ms = self._clock.time_ms
        self._detect_partitions(lease_ms, max_silence_ms)

    def _detect_partitions(self, lease_ms: int, max_silence_ms: int) -> None:
        """A turn that went silent with a follower may be on the minority side of a partition.

        Only the start of the outage counts, so a dead replica excuses no later dropout.
        """
        time_ms = self._clock.time_ms
        self._followers.detect_outages(time_ms, max_silence_ms)
        for lease in self._leases.values():
            is_silent = time_ms - lease.renewed_ms > max_silence_ms
            if is_silent and self._followers.has_outage_start(lease.renewed_ms, lease_ms):
                lease.partition_end_ms = time_ms

    def _check_lease(self, turn: Turn) -> ExpireTurn | VoidTurn | None:
        time_ms, lease_ms = self._clock.time_ms, self._state.get_terms(turn).lease_ms
        silence_ms = time_ms - self._get_lease(turn).renewed_ms
        if turn.deadline_ms is not None and time_ms > turn.deadline_ms:
            cause = Reason("no_submission", {"timeout_ms": turn.deadline_ms - turn.assigned_ms})
        elif silence_ms > lease_ms:
            cause = Reason("no_heartbeat", {"timeout_ms": lease_ms})
        else:
            return None
        if disruption := self._find_disruption(turn):
            return VoidTurn(turn.turn_id, (cause, disruption))
        return ExpireTurn(turn.turn_id, (cause,))

    def _find_disruption(self, turn: Turn) -> Reason | None:
        start_ms = turn.assigned_ms
        if self._clock.disrupted_ms >= start_ms:
            return Reason("outage")
        if self._silence_end_ms > start_ms:
            return Reason("no_polls")
        if self._get_lease(turn).partition_end_ms > start_ms:
            return Reason("replica_lost")
        return None

    def _check_gate_timeout(self, turn: Turn) -> VoidTurn | None:
        lease, timeout_ms = self._get_lease(turn), self._state.get_terms(turn).gate_timeout_ms
        if lease.gate_started_ms is None:
            lease.gate_started_ms = self._clock.time_ms
        if self._clock.time_ms - lease.gate_started_ms <= timeout_ms:
            return None
        return VoidTurn(turn.turn_id, (Reason("no_verdict", {"timeout_ms": timeout_ms}),))
