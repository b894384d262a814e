"""A turn's receipt: its record, explained to the contributor."""

from collections.abc import Iterator

from mirelay.protocol.reasons import describe_reasons
from mirelay.protocol.records import NETWORK_CLOSED_REASON_CODE, Outcome, Turn, TurnState
from mirelay.protocol.summaries import summarize_turn
from mirelay.protocol.types import MICROS_PER_UNIT, Message


class TurnReceipt(Message, frozen=True):
    """Until `is_final`, the amounts and the time are those that apply if every check passes."""

    turn_id: int
    status: str  # The outcome of a closed turn, and otherwise its state.
    is_final: bool
    summary: str  # What happened, in one plain sentence.
    advice: str  # What the contributor can do next.
    reason: str
    evidence: tuple[str, ...]
    deposit: int
    reward: int | None  # None until the audit has set it.
    refunded: int
    forfeited: int
    # Ledger time. Before acceptance it is unknown. An open audit or challenge postpones it.
    release_ms: int | None


class Statement(Message, frozen=True):
    """The first three amounts, less the next four, always equal `balance`."""

    account_id: str
    vouchers: int
    rewards: int
    challenge_awards: int
    forfeited_deposits: int
    forfeited_bonds: int
    withdrawn: int
    locked: int  # Deposits of open turns, and bonds of open challenges.
    balance: int  # With sponsored credits.
    withdrawable: int
    recent_receipts: tuple[TurnReceipt, ...]  # Newest first.


def create_turn_receipt(turn: Turn) -> TurnReceipt:
    settlement, evidence = turn.settlement, tuple(_describe_evidence(turn))
    summary, advice = summarize_turn(turn)
    if settlement is None:
        return TurnReceipt(
            turn_id=turn.turn_id,
            status=turn.state.value,
            is_final=False,
            summary=summary,
            advice=advice,
            reason=_describe_open_turn(turn),
            evidence=evidence,
            deposit=turn.deposit,
            reward=0 if turn.refusal or turn.deferral else turn.reward,
            refunded=turn.deposit,
            forfeited=0,
            release_ms=turn.release_ms,
        )
    return TurnReceipt(
        turn_id=turn.turn_id,
        status=settlement.outcome.value,
        is_final=True,
        summary=summary,
        advice=advice,
        reason=settlement.explanation,
        evidence=evidence,
        deposit=turn.deposit,
        reward=settlement.reward,
        refunded=settlement.refunded,
        forfeited=settlement.forfeited,
        release_ms=settlement.time_ms,
    )


def _describe_open_turn(turn: Turn) -> str:
    if turn.state is TurnState.TRAINING:
        return "The turn trains, and then submits in its slot."
    if turn.state is TurnState.SUBMITTED:
        return "The submission awaits the gate."
    if turn.deferral is not None:
        return describe_reasons(turn.deferral.reasons)
    if turn.refusal is not None:
        return describe_reasons([turn.refusal.finding])
    conditions = ["the challenge window"]
    if turn.audit is None:
        conditions.append("the audit")
    if turn.open_challenge_count:
        conditions.append(f"{turn.open_challenge_count} open challenges")
    return f"It is version {turn.version}. Payment awaits the end of {' and '.join(conditions)}."


def _describe_evidence(turn: Turn) -> Iterator[str]:
    if (submission := turn.submission) is not None:
        held_s = (submission.time_ms - turn.assigned_ms) / 1000
        yield (
            f"Submitted weights {submission.weights_hash[:16]} on version {turn.parent_version}, "
            f"{held_s:.1f} s after assignment."
        )
    if (refusal := turn.refusal) is not None:
        finding = describe_reasons([refusal.finding])
        yield f"Refused by validator {refusal.validator_index}: {finding}"
    if turn.version is not None:
        yield f"Accepted as version {turn.version} by validator {turn.gate_validator_index}."
    if turn.scale_percent < 100:
        yield f"The gate scaled the change to {turn.scale_percent}%, which costs no deposit."
    if (audit := turn.audit) is not None and audit.score_micros is not None:
        score = audit.score_micros / MICROS_PER_UNIT
        yield f"Scored {score:.2g} by validator {audit.validator_index}, which sets the reward."
    if turn.dismissed_challenge_count:
        yield f"Dismissed challenges: {turn.dismissed_challenge_count}."
    if (settlement := turn.settlement) is not None:
        held_s = (settlement.time_ms - turn.assigned_ms) / 1000
        yield f"Closed by ledger entry {settlement.ledger_index}, {held_s:.1f} s after assignment."
        if (
            settlement.outcome is Outcome.VOIDED
            and settlement.reason_code != NETWORK_CLOSED_REASON_CODE
            and turn.refusal is None
            and turn.version is None
        ):
            yield "Unless the account was excluded, that entry returned its ticket."
