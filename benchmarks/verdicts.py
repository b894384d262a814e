"""Verdicts for benchmarks that write a ledger without running a validator."""

from mirelay.protocol.commands import ReportAudit, ReportGate, SubmitTurn
from mirelay.protocol.records import Submission, Turn
from mirelay.protocol.subjects import compute_subject_hash


def create_verdicts(
    account_id: str, request: SubmitTurn, score_micros: int
) -> tuple[ReportGate, ReportAudit]:
    submission = Submission(request.segments, request.weights_hash, 0)
    turn = Turn(
        request.turn_id, account_id, 0, request.parent_hash, 0, 0, 0, 0, submission=submission
    )
    subject_hash = compute_subject_hash(turn)
    return (
        ReportGate(turn.turn_id, subject_hash),
        ReportAudit(turn.turn_id, subject_hash, score_micros),
    )
