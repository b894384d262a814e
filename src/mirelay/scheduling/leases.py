"""Leases, upload quotas and gate timeouts of the pending turns."""

from collections.abc import Callable
from dataclasses import dataclass, field

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import MAX_WAIT_MS
from mirelay.protocol.commands import MAX_SEGMENT_COUNT, ExpireTurn, RecordDisruption, VoidTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import MAX_PIPELINE_DEPTH
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.acknowledgments import AcknowledgmentVerifier
from mirelay.scheduling.clock import MAX_STEP_MS, LedgerClock
from mirelay.scheduling.partitions import FollowerContacts

# A holder who restarts and trains again uploads a second set of segments.
_UPLOAD_ATTEMPT_COUNT = 2
# A poll that is held for longer would hide the short outages that delay an overdue holder.
SHORT_HOLD_MS = 200
_ROUND_TRIP_TOLERANCE_MS = 300
_SLACK_DIVISOR = 8  # Short outages excuse a turn once they add up to `slack_ms` divided by this.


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
    outage_ms: int = 0  # The total duration of the short outages during the turn.


class LeaseTable:
    def __init__(self, state: LedgerState, clock: LedgerClock) -> None:
        self._state = state
        self._clock = clock
        self._leases: dict[int, _Lease] = {}
        self._acknowledged_ms = 0  # The time of the newest reply that any device has received.
        self._round_trip_ms = clock.time_ms  # When `_acknowledged_ms` last increased.
        self._next_round_trip_ms = clock.time_ms + self.compute_hold_ms()
        self._silence_end_ms = -1
        self._outage_start_ms = -1  # The last round trip before the newest outage of any length.
        self._missing_version_ms = -1  # When the newest version that lost a segment was accepted.
        self._verifier = AcknowledgmentVerifier()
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

    def get_fault_start_ms(self) -> int:
        """Return when the newest network fault began. A device may have exited unnoticed since."""
        return max(self._clock.fault_ms, self._outage_start_ms)

    def has_outage_since(self, time_ms: int) -> bool:
        """Only the replicas' own evidence counts: a group with every call can cause a silence."""
        return self._clock.disrupted_ms >= time_ms

    def compute_hold_ms(self) -> int:
        """Return how long the leader may hold a poll that arrives now."""
        hold_ms = min(self._get_min_lease_ms() // 4, MAX_WAIT_MS)
        for turn in self._state.pending_turns[:1]:
            if turn.state is TurnState.TRAINING and turn.due_ms is not None:
                hold_ms = min(hold_ms, max(turn.due_ms - self._clock.time_ms, SHORT_HOLD_MS))
        return hold_ms

    def record_reply(self, account_id: str) -> None:
        self._verifier.record_reply(account_id, self._clock.time_ms)

    def record_seen_time(self, account_id: str, seen_time_ms: int) -> None:
        """Count `seen_time_ms` as an acknowledgment only if the account got such a reply."""
        time_ms, max_age_ms = self._clock.time_ms, _compute_max_silence_ms(self._get_min_lease_ms())
        if self._verifier.verify_acknowledgment(account_id, seen_time_ms, time_ms, max_age_ms):
            self.record_acknowledgment(seen_time_ms, self._verifier.get_min_latency_ms(account_id))

    def record_acknowledgment(self, seen_time_ms: int, latency_ms: int = 0) -> None:
        """Only a poll that acknowledges a newer reply shows that both directions work."""
        self._detect_silence()
        time_ms = self._clock.time_ms
        if seen_time_ms > self._acknowledged_ms:
            self._acknowledged_ms, self._round_trip_ms = seen_time_ms, time_ms
        elif time_ms - seen_time_ms > latency_ms + _ROUND_TRIP_TOLERANCE_MS:
            return
        # A near device that acknowledges first must not shorten the time that a distant one needs.
        for turn in self._state.pending_turns:
            self._get_lease(turn).outage_ms += self._measure_outage_ms(turn.assigned_ms)
        expected_ms = time_ms + self.compute_hold_ms() + latency_ms
        self._next_round_trip_ms = max(self._next_round_trip_ms, expected_ms)

    def record_follower_reply(self, replica_id: int) -> None:
        self._followers.record_reply(replica_id, self._clock.time_ms)

    def detect_missing_versions(self, is_missing: Callable[[str], bool]) -> None:
        """A member must download each version that is accepted during its turn."""
        state = self._state
        for version in state.versions[max(len(state.versions) - MAX_PIPELINE_DEPTH, 0) :]:
            if version.turn_id and any(is_missing(segment.hash) for segment in version.segments):
                accepted_ms = state.turns[version.turn_id].accepted_ms or 0
                self._missing_version_ms = max(self._missing_version_ms, accepted_ms)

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

    def _measure_outage_ms(self, start_ms: int) -> int:
        """Return the time since `start_ms` for which the next round trip has been overdue."""
        time_ms, expected_ms = self._clock.time_ms, self._next_round_trip_ms
        if time_ms - expected_ms <= _ROUND_TRIP_TOLERANCE_MS:
            return 0
        return time_ms - max(expected_ms, start_ms)

    def _detect_silence(self) -> None:
        """Without round trips, the leader may be cut off from clients although its peers answer."""
        lease_ms = self._get_min_lease_ms()
        max_silence_ms = _compute_max_silence_ms(lease_ms)
        if self._clock.time_ms - self._round_trip_ms > max_silence_ms:
            self._silence_end_ms = self._clock.time_ms
        if self._measure_outage_ms(self._round_trip_ms):
            self._outage_start_ms = self._round_trip_ms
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
        if self._clock.disrupted_ms >= start_ms or self._missing_version_ms > start_ms:
            return Reason("outage")
        if self._silence_end_ms > start_ms:
            return Reason("no_polls")
        outage_ms = self._get_lease(turn).outage_ms + self._measure_outage_ms(start_ms)
        if outage_ms > self._state.get_terms(turn).slack_ms // _SLACK_DIVISOR:
            return Reason("no_polls")
        if self._get_lease(turn).partition_end_ms > start_ms:
            return Reason("replica_lost")
        # The ledger refuses the expiry of a disrupted turn.
        return Reason("network_fault") if turn.is_disrupted else None

    def _check_gate_timeout(self, turn: Turn) -> VoidTurn | None:
        lease, timeout_ms = self._get_lease(turn), self._state.get_terms(turn).gate_timeout_ms
        if lease.gate_started_ms is None:
            lease.gate_started_ms = self._clock.time_ms
        if self._clock.time_ms - lease.gate_started_ms <= timeout_ms:
            return None
        return VoidTurn(turn.turn_id, (Reason("no_verdict", {"timeout_ms": timeout_ms}),))
