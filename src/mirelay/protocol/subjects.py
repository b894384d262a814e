"""What a verdict is about. Ids do not identify that, because a restored ledger reissues them."""

from blake3 import blake3

from mirelay.protocol.api import UndoTerms
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Challenge, Turn


def compute_subject_hash(turn: Turn, job_terms: Challenge | UndoTerms | None = None) -> str:
    """Hash a turn's author, parent and submission, and the terms of a challenge or an undo."""
    lines = [turn.account_id, turn.parent_hash]
    if turn.submission is not None:
        segment_hashes = ",".join(segment.hash for segment in turn.submission.segments)
        lines += [turn.submission.weights_hash, segment_hashes]
    if isinstance(job_terms, Challenge):
        lines += [job_terms.account_id, job_terms.evidence]
    elif job_terms is not None:
        lines.append(f"{job_terms.min_percent},{job_terms.max_percent},{job_terms.can_restore:d}")
    return blake3("\n".join(lines).encode()).hexdigest()


def require_subject(
    subject_hash: str, turn: Turn, job_terms: Challenge | UndoTerms | None = None
) -> None:
    if subject_hash != (expected_hash := compute_subject_hash(turn, job_terms)):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The verdict on turn {turn.turn_id} judged other content: it has "
            f"subject_hash={subject_hash}, expected {expected_hash}.",
        )
