"""Detects a gate that refuses honest turns (journal/bugs/F281-gate-charges-honest-turns.md)."""

from collections import Counter
from itertools import takewhile

from mirelay.ledger.state import LedgerState

_MIN_CONSECUTIVE_COUNT = 12
_MIN_CONSECUTIVE_ACCOUNT_COUNT = 2
_MIN_REFUSAL_COUNT, _VERDICT_COUNT = 32, 128  # That many refusals among the latest verdicts.
_MIN_ACCOUNT_COUNT = 3
_MAX_REFUSALS_PER_ACCEPTANCE = 3
_SEARCHED_TURN_COUNT = 512


def has_excess_refusals(state: LedgerState) -> bool:
    """Return whether the gate refuses too many of the latest turns under the current recipe."""
    turns = map(state.turns.__getitem__, range(len(state.turns), 0, -1)[:_SEARCHED_TURN_COUNT])
    current_turns = takewhile(lambda turn: turn.recipe_revision == state.recipe_revision, turns)
    gated_turns = [turn for turn in current_turns if turn.version or turn.refusal][:_VERDICT_COUNT]
    streak = Counter(turn.account_id for turn in takewhile(lambda turn: turn.refusal, gated_turns))
    if streak.total() >= _MIN_CONSECUTIVE_COUNT and len(streak) >= _MIN_CONSECUTIVE_ACCOUNT_COUNT:
        return True
    acceptance_counts = Counter(turn.account_id for turn in gated_turns if turn.version)
    refusal_counts = Counter(turn.account_id for turn in gated_turns if turn.refusal)
    # An account that never passes the gate cannot sustain the report.
    refusal_count = sum(
        min(count, _MAX_REFUSALS_PER_ACCEPTANCE * (acceptance_counts[account_id] + 1))
        for account_id, count in refusal_counts.items()
    )
    return refusal_count >= _MIN_REFUSAL_COUNT and len(refusal_counts) >= _MIN_ACCOUNT_COUNT
