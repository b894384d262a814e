"""Detects a gate that refuses honest turns (journal/bug-F281-gate-charges-honest-turns.md)."""

import bisect
from collections import Counter
from collections.abc import Iterator
from itertools import islice, takewhile

from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Turn

_MIN_CONSECUTIVE_COUNT = 12
_MIN_REFUSAL_COUNT, _VERDICT_COUNT = 32, 128  # That many refusals among the latest verdicts.
_SEARCHED_TURN_COUNT = 512
_MIN_ACCOUNT_COUNT = 3
_MIN_CONSECUTIVE_ACCOUNT_COUNT = 2  # Suffices while no turn passes.
_MAX_CONSECUTIVE_REFUSAL_COUNT = 3  # Of one account. The stock client then stops.


def is_refusal_fee_waived(state: LedgerState, turn: Turn) -> bool:
    """Verdicts follow the order of turn ids, so the result is final from the refusal of `turn`."""
    if turn.rules_version < 3 or turn.refusal is None:
        return False
    if _is_counted_refusal(state, turn):
        # The limit on copies follows the submissions, so no calibration explains a copy. Free
        # refusals therefore neither waive the fee of a copy, nor count if they are copies.
        refusals = [
            item
            for item in _list_counted_refusals(state, turn.turn_id, 0)
            if not (item.is_inconclusive and (_is_copy(item) or _is_copy(turn)))
        ]
        if _exceeds_refusal_rate(refusals):
            return True
    # While no turn passes, an account that tries again is no more at fault than before.
    refusals = _list_consecutive_refusals(state, turn.turn_id, 0)
    counts = Counter(item.account_id for item in refusals if not item.is_inconclusive)
    quota = _MIN_CONSECUTIVE_COUNT // _MIN_CONSECUTIVE_ACCOUNT_COUNT
    return sum(min(count, quota) for count in counts.values()) >= _MIN_CONSECUTIVE_COUNT


def has_excess_refusals(state: LedgerState, last_turn_id: int, min_recipe_revision: int) -> bool:
    """Return whether the gate refused too many of the turns up to `last_turn_id`."""
    turns = map(state.turns.__getitem__, range(last_turn_id, 0, -1)[:_SEARCHED_TURN_COUNT])
    unaccepted_turns = takewhile(
        lambda turn: turn.version is None and turn.recipe_revision >= min_recipe_revision, turns
    )
    refusals = [turn for turn in unaccepted_turns if turn.refusal]  # Inconclusive ones too.
    account_count = len({turn.account_id for turn in refusals})
    is_shared = account_count >= _MIN_CONSECUTIVE_ACCOUNT_COUNT
    if len(refusals) >= _MIN_CONSECUTIVE_COUNT and is_shared:
        return True
    return _exceeds_refusal_rate(_list_counted_refusals(state, last_turn_id, min_recipe_revision))


def _iterate_latest_turns(
    state: LedgerState, last_turn_id: int, min_recipe_revision: int
) -> Iterator[Turn]:
    turns = map(state.turns.__getitem__, range(last_turn_id, 0, -1)[:_SEARCHED_TURN_COUNT])
    return _select_judged_turns(
        takewhile(lambda turn: turn.recipe_revision >= min_recipe_revision, turns)
    )


def _list_consecutive_refusals(
    state: LedgerState, last_turn_id: int, min_recipe_revision: int
) -> list[Turn]:
    turns = _iterate_latest_turns(state, last_turn_id, min_recipe_revision)
    return list(takewhile(lambda turn: turn.refusal is not None, turns))


def _list_counted_refusals(
    state: LedgerState, last_turn_id: int, min_recipe_revision: int
) -> list[Turn]:
    turns = _iterate_latest_turns(state, last_turn_id, min_recipe_revision)
    return [turn for turn in islice(turns, _VERDICT_COUNT) if _is_counted_refusal(state, turn)]


def _exceeds_refusal_rate(refusals: list[Turn]) -> bool:
    account_count = len({turn.account_id for turn in refusals})
    return len(refusals) >= _MIN_REFUSAL_COUNT and account_count >= _MIN_ACCOUNT_COUNT


def _is_copy(turn: Turn) -> bool:
    return turn.refusal is not None and turn.refusal.finding.code == "copied_delta"


def _is_counted_refusal(state: LedgerState, turn: Turn) -> bool:
    """An account that never passes the gate can neither sustain a waiver nor keep using one."""
    if turn.refusal is None:
        return False
    turn_ids = state.account_turn_ids[turn.account_id]
    indices = reversed(range(bisect.bisect_left(turn_ids, turn.turn_id)))
    earlier_turns = _select_judged_turns(state.turns[turn_ids[index]] for index in indices)
    max_count = _MAX_CONSECUTIVE_REFUSAL_COUNT
    return sum(item.refusal is not None for item in islice(earlier_turns, max_count)) < max_count


def _select_judged_turns(turns: Iterator[Turn]) -> Iterator[Turn]:
    """Omit inconclusive refusals, except those near a limit, which a wrong calibration causes."""
    for turn in turns:
        is_near_limit = turn.refusal is not None and "is_near_limit" in turn.refusal.finding.values
        if turn.version or is_near_limit or (turn.refusal and not turn.is_inconclusive):
            yield turn
