"""The scores that set the scale of a turn's pay (journal/bug-F63-scale-of-pay.md)."""

from collections.abc import Iterator

from mirelay.ledger.balanced_history import select_balanced_turns
from mirelay.ledger.rules.rewards import PAY_HISTORY_LENGTH
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Outcome, Turn

_SEARCHED_VERSION_COUNT = 256


def list_score_samples(state: LedgerState, turn: Turn) -> list[list[int]]:
    """Return the balanced, the latest and all scores of the versions before `turn`."""
    turns, count = list(_iterate_scored_turns(state, turn)), PAY_HISTORY_LENGTH
    samples = select_balanced_turns(turns, count), turns[:count], turns
    return [[item.audit.score_micros or 0 for item in sample if item.audit] for sample in samples]


def _iterate_scored_turns(state: LedgerState, turn: Turn) -> Iterator[Turn]:
    """Yield earlier turns with the calibration of `turn`, newest first, except overturned ones."""
    recipes = state.recipe_history
    calibration_json = recipes[turn.recipe_revision].calibration_json
    for version in reversed(range(turn.parent_version + 1)[-_SEARCHED_VERSION_COUNT:]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        item = state.turns[turn_id]
        if recipes[item.recipe_revision].calibration_json != calibration_json:
            continue
        is_overturned = item.settlement and item.settlement.outcome is Outcome.OVERTURNED
        if item.audit and item.audit.score_micros is not None and not is_overturned:
            yield item
