"""What a verdict is about. Ids do not identify that, because a restored ledger reissues them."""

from blake3 import blake3

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Challenge, Turn


def compute_subject_hash(turn: Turn, challenge: Challenge | None = None) -> str:
    """Hash a turn's author, parent and submission, and a challenge's author and evidence."""
    lines = [turn.account_id, turn.parent_hash]
    if turn.submission is not None:
        segment_hashes = ",".join(segment.hash for segment in turn.submission.segments)
        lines += [turn.submission.weights_hash, segment_hashes]
    if challenge is not None:
        lines += [challenge.account_id, challenge.evidence]
    return blake3("\n".join(lines).encode()).hexdigest()


def require_subject(subject_hash: str, turn: Turn, challenge: Challenge | None = None) -> None:
    if subject_hash != (expected_hash := compute_subject_hash(turn, challenge)):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The verdict on turn {turn.turn_id} judged other content: it has "
            f"subject_hash={subject_hash}, expected {expected_hash}.",
        )
