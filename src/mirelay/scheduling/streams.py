"""The segments that turns upload while they train, and who may download or decrypt them."""

import hmac
import random
from dataclasses import dataclass, field

from blake3 import blake3

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import Stream, UploadDeclaration
from mirelay.protocol.cipher import KEY_BYTES
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import StandbyPolicy
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.clock import LedgerClock

_ACCOUNT_ID_LENGTH = 64
_TOKEN_BYTES = 16


@dataclass(slots=True)
class TurnStream:
    turn_id: int
    parent_hash: str
    key: bytes
    segments: list[BlobReference]
    final_hash: str | None = None  # The weights hash that the final segment declared.
    stored_segments: set[BlobReference] = field(default_factory=set)
    completed_ms: int | None = None  # When the first attempt of the turn was complete.

    @property
    def weights_hash(self) -> str | None:
        """None until the stream is complete."""
        return self.final_hash if self.stored_segments.issuperset(self.segments) else None

    def compute_id(self, account_id: str) -> str:
        """Each account has its own id, so that a download has an owner without a signature."""
        return account_id + blake3(account_id.encode(), key=self.key).hexdigest(_TOKEN_BYTES)

    def describe_for(self, account_id: str, *, has_key: bool) -> Stream:
        return Stream(
            self.compute_id(account_id),
            self.turn_id,
            self.parent_hash,
            tuple(self.segments),
            self.weights_hash,
            self.key.hex() if has_key else None,
        )


class StreamTable:
    """Soft state. After a leader change, holders upload again and followers download again."""

    def __init__(self, state: LedgerState, clock: LedgerClock, random: random.Random) -> None:
        self._state = state
        self._clock = clock
        self._random = random
        self._streams: dict[int, TurnStream] = {}  # By turn id.

    @property
    def accepted_stream(self) -> TurnStream | None:
        """The stream that produced the head."""
        turn_id = self._state.head.turn_id
        return None if turn_id is None else self._filter_submitted(self._streams.get(turn_id))

    @property
    def pending_streams(self) -> list[TurnStream]:
        """In priority order."""
        streams = (self._streams.get(turn.turn_id) for turn in self._state.pending_turns)
        return [stream for stream in streams if stream is not None]

    @property
    def offered_stream(self) -> TurnStream | None:
        """The complete stream of the turn that has priority: the probable next version.

        An offer keeps the successors from becoming standbys. So a holder without a standby loses
        it when her submission is overdue, or she could avoid one by completing a stream early.
        """
        turns = self._state.pending_turns
        stream = self._streams.get(turns[0].turn_id) if turns else None
        if stream is None or stream.weights_hash is None:
            return None
        has_standbys = self._state.parameters.standby_policy is not StandbyPolicy.NEVER
        lacks_standby = has_standbys and len(turns) == 1
        return None if lacks_standby and self._is_overdue(turns[0], stream) else stream

    @property
    def provisional_stream(self) -> TurnStream | None:
        """The offered stream, once its author can no longer withdraw or replace it."""
        return self._filter_submitted(self.offered_stream)

    def find_stream(self, turn_id: int) -> TurnStream | None:
        return self._streams.get(turn_id)

    def declare_segment(self, turn: Turn, declaration: UploadDeclaration) -> None:
        segment, index = declaration.segment, declaration.segment_index
        stream = self._streams.get(turn.turn_id) or self._create_stream(turn, [])
        if index > len(stream.segments):
            raise RequestError(
                ErrorCode.SEGMENT_MISSING,
                f"segment_index={index} follows only {len(stream.segments)} declared segments. "
                "Upload from segment_index=0.",
            )
        if stream.segments[index : index + 1] != [segment]:
            if index < len(stream.segments) or stream.final_hash is not None:
                # The key of the new attempt must not decrypt what followers have of the old one.
                previous = stream
                stream = self._create_stream(turn, previous.segments[:index])
                stream.stored_segments = previous.stored_segments
                stream.completed_ms = previous.completed_ms
            stream.segments.append(segment)
        if index == len(stream.segments) - 1 and stream.final_hash is None:
            stream.final_hash = declaration.weights_hash

    def record_stored_segment(self, turn_id: int, segment: BlobReference) -> None:
        if stream := self._streams.get(turn_id):
            stream.stored_segments.add(segment)

    def update_streams(self) -> None:
        """Follow the ledger: a submission overrides its stream, and a closed turn loses it."""
        state = self._state
        turn_ids = {turn.turn_id for turn in state.unfinished_turns}
        self._streams = {
            turn_id: stream
            for turn_id, stream in self._streams.items()
            if turn_id in turn_ids or turn_id == state.head.turn_id
        }
        for item in self._streams.values():
            if item.completed_ms is None and item.weights_hash is not None:
                item.completed_ms = self._clock.time_ms
        for turn in state.pending_turns:
            if (submission := turn.submission) is None:
                continue
            stream = self._streams.get(turn.turn_id)
            if stream is None or tuple(stream.segments) != submission.segments:
                stream = self._create_stream(turn, list(submission.segments))
            stream.final_hash = submission.weights_hash
            stream.stored_segments.update(submission.segments)

    def resolve_stream_id(self, stream_id: str, segment_hash: str) -> tuple[str, TurnStream]:
        """Return the account that was given `stream_id`, and the stream."""
        account_id = stream_id[:_ACCOUNT_ID_LENGTH]
        for stream in self._streams.values():
            is_match = hmac.compare_digest(stream.compute_id(account_id), stream_id)
            if is_match and segment_hash in _list_hashes(stream):
                return account_id, stream
        raise RequestError(
            ErrorCode.NOT_FOUND, f"No current stream has this id and the segment {segment_hash}."
        )

    def _filter_submitted(self, stream: TurnStream | None) -> TurnStream | None:
        """Return `stream` only if the ledger has a submission of exactly its segments."""
        if stream is None or (submission := self._state.turns[stream.turn_id].submission) is None:
            return None
        return stream if tuple(stream.segments) == submission.segments else None

    def _is_overdue(self, turn: Turn, stream: TurnStream) -> bool:
        if turn.state is not TurnState.TRAINING or stream.completed_ms is None:
            return False
        delay_ms = self._clock.time_ms - max(stream.completed_ms, turn.role_started_ms)
        return delay_ms > self._state.get_terms(turn).self_check_ms

    def _create_stream(self, turn: Turn, segments: list[BlobReference]) -> TurnStream:
        key = self._random.randbytes(KEY_BYTES)
        self._streams[turn.turn_id] = TurnStream(turn.turn_id, turn.parent_hash, key, segments)
        return self._streams[turn.turn_id]


def _list_hashes(stream: TurnStream) -> list[str]:
    return [segment.hash for segment in stream.segments]
