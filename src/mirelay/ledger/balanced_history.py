"""Selects recent turns so that a few accounts cannot dominate a statistic of them."""

from collections import Counter
from collections.abc import Iterable

from mirelay.protocol.records import Turn

_MIN_QUOTA = 2  # Turns per account.


def select_balanced_turns(turns: Iterable[Turn], count: int) -> list[Turn]:
    """Return the first `count` of `turns`, under the lowest quota per account that yields them."""
    counts: Counter[str] = Counter()
    ranked_turns = []
    for turn in turns:
        counts[turn.account_id] += 1
        ranked_turns.append((max(counts[turn.account_id], _MIN_QUOTA), turn))
    return [turn for _, turn in sorted(ranked_turns, key=lambda item: item[0])[:count]]
