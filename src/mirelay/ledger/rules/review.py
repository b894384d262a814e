"""What can happen to a version after acceptance: audits and challenges."""

from mirelay.ledger import books
from mirelay.ledger.rules.abandonment import defer_turn
from mirelay.ledger.rules.credits import require_free_balance
from mirelay.ledger.rules.eligibility import require_included_account
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.rules.undoing import compute_remaining_percent, request_undo
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, Reasons
from mirelay.protocol.records import (
    UPHELD_REASON_CODE,
    Challenge,
    Deferral,
    Outcome,
    Turn,
    TurnState,
    UnconfirmedFinding,
    Undo,
)
from mirelay.protocol.subjects import require_subject


def compute_bond(state: LedgerState, turn: Turn | None = None) -> int:
    """The bond doubles with each open challenge. Without `turn`, it has the current terms.

    That bounds the backlog by the logarithm of the funded credits. A fixed number of slots would
    let a cheater fill them cheaply until the challenge window closes.
    """
    terms = state.get_terms(turn) if turn else state.parameters
    turn_ids = [item.turn_id for item in state.open_challenges.values()]
    # An overturn returns a turn's untested bonds, so they must not raise that of another turn.
    own_id = turn.turn_id if turn else 0
    return terms.challenge_bond << (turn_ids.count(own_id) + len(set(turn_ids) - {own_id}))


def open_challenge(
    state: LedgerState, account_id: str, request: commands.OpenChallenge
) -> list[Event]:
    require_included_account(state, account_id)
    turn = state.get_open_turn(request.turn_id, TurnState.ACCEPTED)
    if turn.window_end_ms is None or state.time_ms >= turn.window_end_ms:
        raise RequestError(
            ErrorCode.WINDOW_CLOSED,
            f"Turn {turn.turn_id} had window_end_ms={turn.window_end_ms}; "
            f"it is now {state.time_ms}.",
        )
    bond = compute_bond(state, turn)
    if bond > request.max_bond:
        raise RequestError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"The bond is {bond} with {len(state.open_challenges)} challenges open, "
            f"and max_bond={request.max_bond}.",
        )
    require_free_balance(state, account_id, bond)
    challenge_id = state.last_challenge_id + 1
    return [
        events.ChallengeOpened(
            Challenge(challenge_id, turn.turn_id, account_id, bond, request.evidence)
        ),
        events.Transfer(account_id, books.get_bond_account(challenge_id), bond),
    ]


def report_challenge(
    state: LedgerState, validator_index: int, report: commands.ReportChallenge
) -> list[Event]:
    challenge = state.get_open_challenge(report.challenge_id)
    require_subject(report.subject_hash, state.turns[challenge.turn_id], challenge)
    if challenge.support is not None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT, f"Challenge {report.challenge_id} awaits its confirmation."
        )
    if not report.is_supported:
        return close_challenge(challenge, False, (report.finding,))
    suspicion = UnconfirmedFinding(validator_index, report.finding, state.time_ms)
    return [events.ChallengeSupported(challenge.challenge_id, challenge.turn_id, suspicion)]


def uphold_challenge(state: LedgerState, winner: Challenge, findings: Reasons) -> list[Event]:
    """Overturn the turn, which undoes it and cancels its reward."""
    turn, challenges = state.turns[winner.turn_id], state.get_challenges(winner.turn_id)
    reasons = (Reason(UPHELD_REASON_CODE, {"challenge_id": winner.challenge_id}), *findings)
    result: list[Event] = []
    for challenge in challenges:
        result += close_challenge(challenge, True if challenge is winner else None, reasons)
    if can_forfeit(turn, winner):
        result += close_turn(
            state, turn, Outcome.OVERTURNED, UPHELD_REASON_CODE, reasons, forfeited=turn.deposit
        )
        result += create_award(state, winner)
    else:
        release_ms = max(state.time_ms, turn.window_end_ms or 0) + state.get_terms(turn).window_ms
        end_ms = state.get_deferral_end_ms(turn.account_id)
        result += defer_turn(state, turn, Deferral(UPHELD_REASON_CODE, reasons, release_ms, end_ms))
    if turn.version is not None and compute_remaining_percent(state, turn.version):
        reason = Reason("turn_overturned", {"turn_id": turn.turn_id})
        # Later turns repair harm, but not a backdoor, which evidence of any challenge may show.
        has_evidence = any(item.evidence for item in challenges)
        result += request_undo(state, Undo(turn.version, has_evidence, reason))
    return result


def can_forfeit(turn: Turn, challenge: Challenge) -> bool:
    """Return whether upholding `challenge` proves that the author of `turn` cheated.

    An accomplice can make an honest turn activate a trigger (journal/evidence-without-forfeit.md).
    The limit on harm follows from the gate of rules 6, which an earlier turn has not passed.
    It holds only on the secret dataset that the gate read (F2232).
    """
    return not challenge.evidence and turn.rules_version >= 6 and not turn.precedes_rotation


def create_award(state: LedgerState, challenge: Challenge) -> list[Event]:
    turn = state.turns[challenge.turn_id]
    # The award is sponsored as far as the deposit was, or a self-challenge would make sponsored
    # credits withdrawable.
    award = state.get_terms(turn).challenge_award
    sponsored_award = min(award, turn.sponsored_deposit)
    sponsored_account = books.get_sponsored_account(challenge.account_id)
    return books.create_transfers(
        (books.FORFEITED_POOL, sponsored_account, sponsored_award),
        (books.FORFEITED_POOL, challenge.account_id, award - sponsored_award),
    )


def close_challenge(challenge: Challenge, is_upheld: bool | None, reasons: Reasons) -> list[Event]:
    destination = books.FORFEITED_POOL if is_upheld is False else challenge.account_id
    return [
        events.ChallengeClosed(
            challenge.challenge_id, challenge.turn_id, is_upheld, reasons=reasons
        ),
        events.Transfer(
            books.get_bond_account(challenge.challenge_id), destination, challenge.bond
        ),
    ]
