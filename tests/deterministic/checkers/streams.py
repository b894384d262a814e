"""Nobody can read work in flight, or work that was superseded."""

from mirelay.protocol.api import QueueState
from mirelay.protocol.records import TurnRole
from tests.deterministic.checkers.violation import ViolationError


def check_released_keys(state, reply):
    """A key opens an accepted turn or, for a provisional device, the holder's submission."""
    for stream in reply.streams:
        turn = state.turns[stream.turn_id]
        is_provisional_parent = (
            reply.state is QueueState.PROVISIONAL
            and stream.stream_id == reply.provisional_stream_id
            and stream.weights_hash is not None
            and (turn.role, turn.settlement) == (TurnRole.HOLDER, None)
        )
        is_submitted = turn.submission is not None and turn.submission.segments == stream.segments
        is_readable = is_submitted and (turn.version is not None or is_provisional_parent)
        if stream.key is not None and not is_readable:
            raise ViolationError("leaked_key", f"a {reply.state} device got the key of {turn}")
