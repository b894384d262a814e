"""The scores that set the scale of a turn's pay (journal/bugs/F63-scale-of-pay.md)."""

from collections import Counter
from collections.abc import Iterator

from mirelay.ledger.rules.pay_scale import PAY_HISTORY_LENGTH, PayScale, derive_pay_scale
from mirelay.ledger.state import LedgerState
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.records import Outcome, Turn

_MIN_QUOTA = 2  # Scores per account.


def compute_reward(state: LedgerState, turn: Turn, score_micros: int) -> int:
    scale = _derive_balanced_scale(state, turn.parent_version)
    return scale.compute_reward(state.get_terms(turn).max_reward, score_micros)


def create_pay_outlook(state: LedgerState) -> PayOutlook | None:
    *_, example_count = next(_iterate_scores(state, state.head.version), ("", 0, 0))
    return _derive_balanced_scale(state, state.head.version).create_outlook(example_count)


def _derive_balanced_scale(state: LedgerState, last_version: int) -> PayScale:
    """Use the newest scores, under the lowest quota per account that yields enough of them."""
    counts, ranked_scores = Counter[str](), []
    for account_id, score_micros, _ in _iterate_scores(state, last_version):
        counts[account_id] += 1
        ranked_scores.append((max(counts[account_id], _MIN_QUOTA), score_micros))
    ranked_scores.sort(key=lambda item: item[0])
    return derive_pay_scale([score for _, score in reversed(ranked_scores)])


def _iterate_scores(state: LedgerState, last_version: int) -> Iterator[tuple[str, int, int]]:
    """Yield each comparable score with its account and its `example_count`, newest first.

    Scores of earlier rules have no `example_count`, and those of a much smaller sample are lower.
    """
    max_count = 0
    for version in reversed(range(last_version + 1)[-PAY_HISTORY_LENGTH:]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        turn = state.turns[turn_id]
        is_overturned = turn.settlement and turn.settlement.outcome is Outcome.OVERTURNED
        if turn.audit and (count := turn.audit.example_count) and not is_overturned:
            if 3 * count <= 2 * (max_count := max(max_count, count)):
                return
            yield turn.account_id, turn.audit.score_micros or 0, count
