"""Leases, upload quotas and gate timeouts of the pending turns."""

from dataclasses import dataclass, field

from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import MAX_SEGMENT_COUNT, ExpireTurn, VoidTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.clock import LedgerClock

# On one parent. A self-check can shrink the result, and a restart can repeat the training.
_UPLOAD_ATTEMPT_COUNT = 2


def get_partial_name(turn_id: int, segment_hash: str) -> str:
    """Each turn uploads to its own file, because followers know the hashes of segments in flight.

    The name has the form of a hash, and starts like the segment's, as the blob store requires.
    """
    return f"{segment_hash[:48]}{turn_id:016x}"


@dataclass(slots=True)
class _Lease:
    renewed_ms: int
    is_acknowledged: bool = False  # Whether a poll of the member has named the turn.
    segments: list[BlobReference] = field(default_factory=list)
    parent_version: int = 0  # Of `segments`.
    gate_started_ms: int | None = None
    is_inherited: bool = False  # From an earlier leader, and not renewed since.


class LeaseTable:
    def __init__(self, state: LedgerState, clock: LedgerClock) -> None:
        self._state = state
        self._clock = clock
        # After an election, members may first wait for the failed leader, so they get two leases.
        self._leases = {
            turn.turn_id: _Lease(clock.time_ms + state.get_terms(turn).lease_ms, is_inherited=True)
            for turn in state.pending_turns
        }

    @property
    def reserved_hashes(self) -> set[str]:
        """The blobs and the partials of the uploads."""
        return {
            name
            for turn_id, lease in self._leases.items()
            for segment in lease.segments
            for name in (segment.hash, get_partial_name(turn_id, segment.hash))
        }

    def list_segments(self, turn: Turn) -> list[BlobReference]:
        """Return the segments that `turn` has declared on the head."""
        return self._get_lease(turn).segments

    def get_contact_ms(self, turn: Turn) -> int:
        """Return the time of the member's newest poll or uploaded chunk."""
        return self._get_lease(turn).renewed_ms

    def record_member_poll(self, turn: Turn, reported_turn_id: int | None) -> None:
        """Until the member has learned of the turn, its polls count without the turn's id."""
        lease = self._get_lease(turn)
        is_named = reported_turn_id == turn.turn_id
        if is_named or not lease.is_acknowledged:
            self.renew_lease(turn)
        lease.is_acknowledged |= is_named

    def renew_lease(self, turn: Turn) -> None:
        lease = self._get_lease(turn)
        lease.renewed_ms, lease.is_inherited = self._clock.time_ms, False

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
                f"{max_bytes} bytes, and a turn may upload {_UPLOAD_ATTEMPT_COUNT} times that "
                "on one parent.",
            )
        segments.append(segment)

    def find_expired_turns(self) -> list[ExpireTurn | VoidTurn]:
        turns = self._state.pending_turns
        self._leases = {turn.turn_id: self._get_lease(turn) for turn in turns}
        commands = [
            self._check_lease(turn)
            if turn.state is TurnState.TRAINING
            else self._check_gate_timeout(turn)
            for turn in turns
        ]
        return [command for command in commands if command is not None]

    def _get_lease(self, turn: Turn) -> _Lease:
        lease = self._leases.setdefault(turn.turn_id, _Lease(self._clock.time_ms))
        if lease.parent_version != self._state.head.version:
            lease.parent_version, lease.segments = self._state.head.version, []
        return lease

    def _check_lease(self, turn: Turn) -> ExpireTurn | VoidTurn | None:
        lease, lease_ms = self._get_lease(turn), self._state.get_terms(turn).lease_ms
        if self._clock.time_ms - lease.renewed_ms <= lease_ms:
            return None
        reason = Reason("no_heartbeat", {"timeout_ms": lease_ms})
        # The member may have been cut off with the earlier leader, and cannot cause an election.
        if lease.is_inherited:
            return VoidTurn(turn.turn_id, (reason, Reason("outage")))
        return ExpireTurn(turn.turn_id, (reason,))

    def _check_gate_timeout(self, turn: Turn) -> VoidTurn | None:
        lease, timeout_ms = self._get_lease(turn), self._state.get_terms(turn).gate_timeout_ms
        if lease.gate_started_ms is None:
            lease.gate_started_ms = self._clock.time_ms
        if self._clock.time_ms - lease.gate_started_ms <= timeout_ms:
            return None
        return VoidTurn(turn.turn_id, (Reason("no_verdict", {"timeout_ms": timeout_ms}),))
